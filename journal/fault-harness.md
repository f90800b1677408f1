# The real-process fault harness

**Problem.** The simulation covers the protocol, but not etcd, gRPC, TLS, files, signals or the wiring between them. The
promises must also hold on real processes, in `go test`, without root, with several runs on one machine.

All figures come from an 8-core AMD EPYC VM that was shared with other builds and load tests.

## Partitions

| Option | Outcome |
|---|---|
| Network namespaces with netem or nftables | Not built: needs root or user namespaces |
| A dialer hook in the node | Not built: it puts a switch in the product, and etcd's peer transport dials by itself |
| One proxy per pair of nodes | Not possible: etcd and the membership table hold one address per node |
| One proxy per listener, which finds the caller in `/proc/net/tcp` | 9.8 ms per lookup (`BenchmarkSocketLookup`) |
| **The same with sock_diag** | 21 µs per lookup, plus a scan of each node's descriptors |

The lookup happens once per connection, and only while a link is unhealthy. A blocked link holds bytes and closes back,
and delivers them on healing, so old messages arrive late as they do after TCP retransmission. Two differences from a real
network remain: the handshake with the proxy always succeeds, and kernel timeouts such as `TCP_USER_TIMEOUT` never fire.

## Disk faults

The first version wrapped only the node's injectable file system. That spares etcd, the segments and the copy marker, so
"the etcd leader's disk is slow" could not be tested. Three mechanisms are now combined:

| Mechanism | Reaches | Gives |
|---|---|---|
| File system wrapper | WAL, index | ENOSPC and EIO on reads and writes, torn writes |
| seccomp notification on fsync | Every file | Failed, slow and stalled fsync |
| `RLIMIT_FSIZE` of 0, set from outside | Every file | Failed writes |

FUSE and device-mapper would cover everything, but need privileges. The seccomp listener is inherited when the node
re-executes itself. Logs go through a pipe, or the size limit would silence them.

A block-level rollback must keep inode numbers and birth times, or the copy marker detects it and the harder case goes
untested. A snapshot therefore holds a hard link to each file as well as a copy; the restore writes the old content into
the old inodes and links them back.

## Processes and ports

The parent-death signal belongs to a thread, and does not reach the children of `tilelog dev`. Instead, a shell leads each
cluster's process group and kills it when a pipe from the harness closes. Port 0 is unusable for nodes that restart, so a
run locks a block of 100 fixed ports by listening on its first.

## Benchmark

It uses only the interface of `tilelog dev`, so one harness binary can time an old and a new server alternately. Sealing
happens once per 65,536 entries: each phase covers whole segments, and a warmup of half a segment keeps the sealing away
from the phase boundaries.

## First findings

The first run with the embedded lock violated no safety check, and hit two liveness bugs there, both since fixed:

- Cold starts took 30 s or more: etcd canceled the founder's first transaction, and the transaction was not repeated.
- A five-node lock did not form in 30 s: learners joined at once, and failed etcd's check of the member list.

## Wrong guesses

- Schedule 15 first required a sequencer with a wrong clock to hand its shard over. It keeps the shard and bounds its
  timestamps by the write set's median clock. The test now leaves it sequencing for 8 s and checks every timestamp.
- Schedule 10 first expected a node to discard another log's WAL. It exits and names both log IDs, which loses no data.
- Twelve clusters in parallel, at a load average of 160, failed by timeout: even `status.json` took over 3 s. The limits
  were left unchanged. With five in parallel, at a load average of about 90, each of the 25 fault kinds passed.

## Two failures that were the tests' own

- Schedule 2 failed once in about ten runs. Healing the network delivered a heartbeat that the proxy had held from the
  killed external etcd member, and the restored member panicked (`tocommit out of range`), so the lock had no quorum. The dead
  member's links now stay cut. The assertions and timeouts are unchanged.
- `cold-starts --count 50 --seed 85` left 75, and later 13, submissions unanswered. The next section has the cause.

## Unanswered submissions in consecutive cold starts

Of three more runs, two passed with rounds of 6 to 7 s. The third had rounds of 3.3 s and left 14 of 496,805 submissions unanswered, so a faster
recovery makes the failure likelier. Every attempt for those 14 entries ended in a transport error, at a time when no submission got a receipt. No node refused one.
They were sent at about 15.8, 16.9, 18.9, 23.0, 31.2 and 47.3 s: the client's backoff of 1, 2, 4, 8 and 16 s met six intervals in which the
harness had killed every node. The next backoff of 32 s exceeds the client's limit of 60 s. A node already binds its port before it reads its data, so the test was wrong.

| Option | Verdict |
|---|---|
| Limit the backoff, or retry for longer | Changes the workload, which follows certificate-transparency-go |
| Accept unanswered submissions whose attempts all failed in transport | Weakens the check |
| Wait for all pending submissions between rounds | No cold start would directly follow another |
| **Wait only for submissions over 20 s old** | Keeps a last attempt out of an outage |

With that, at `2e115da`, seed 85 passed with rounds of 3.2 s: all 476,789 submissions had receipts, 868 of them after more than 28 s. Two of the 50 rounds were
delayed, by about 11 s each, which left sequences of 13, 10 and 27 consecutive cold starts.

One limit did change. A run could end during a backoff of 16 s, which exceeds the drain timeout of 10 s. After a cold start, the run now waits up to
30 s for such submissions. One that has a failed attempt after the last round must still complete within 10 s.

## The fixed schedules

Each schedule is a fixed sequence of faults that a simpler design would not survive. Its test is named `TestScheduleNN…`.
A, B and C are the members of a write set. Where a test cannot force the order of messages from outside, the last column
says how it approximates the schedule.

| NN | Schedule | Expected | Nearest form |
|---|---|---|---|
| 01 | B is restored and joins a lagging C, without A | Refusals until A is back | |
| 02 | A replaced sequencer resumes and reaches a rolled-back member and lock | It signs nothing | |
| 03 | A restarted B receives old batches | B stays unrecovered | The sequencer resends what it chooses |
| 04 | An entry of an adopted tail is retried before publication | No receipt beyond the checkpoint | Slow links widen the interval |
| 05 | A checkpoint request follows a receipt while a query is in flight | It covers the receipt | Slow links and pollers |
| 06 | C holds an uncommitted full tile of an old epoch | C never serves it | An isolated sequencer completes a tile |
| 07 | After sealing, all nodes are restored in turn | The segment survives | |
| 08 | The lock loses an epoch and repeats its counter | The takeover moves higher | Only the outcome is checked |
| 09 | A clone of B joins an isolated A | One history | |
| 10 | A node reports data that no sequencer wrote | No signature | The node refuses another log's files; no forged message |
| 11 | B and C restart while A runs | Writes resume | |
| 12 | B returns empty or with a removed ID while C rejoins | Writes resume | |
| 13 | Cold start attempts overlap | The freshest state wins | Restarts at 12 intervals over slow links |
| 14 | B restarts when C has been dead for a minute | Writes resume without C | |
| 15 | The sequencer's clock is a year ahead | No future timestamp | |
| 16 | Candidates cannot reach each other, or one cannot reach the lock | One stable sequencer | |
| 17 | The sequencer dies during a write set change | Takeover completes | A set grows from two to three; three delays |
| 18 | A learner dies, then the others restart | The quorum survives | |
| 19 | All nodes are restored by rsync, cp or tar | Nothing is signed, even after `recover` | |
