# Small causes that stopped issuance or reading: the check against the first release

Each input below stopped the first release (7b3c1ef). This entry lists the test on real processes for each, and what it gave on both
releases. The designs are in [read-memory.md](read-memory.md), [issuer-store.md](issuer-store.md), [connection-limits.md](connection-limits.md),
[balancer-stalls.md](balancer-stalls.md), [degraded-reads.md](degraded-reads.md) and [lock-membership.md](lock-membership.md).

## Method

`stress` and `stall` are commands of `tilelog-harness`, run at 300 and 450 submissions a second. CI runs the Go tests, but not these commands.
`stress` caps each node at 1 GiB with `RLIMIT_DATA`, which does not cover socket buffers, and fails if any issuance is lost or a response is aborted.

For the first release, the tests ran with `-binary` and `-node-binary`, that release's `haproxy.cfg`, and three temporary changes to the harness: no
`revision` in the configuration, `shard create` through the binary, and the peer protocol `h2`. A control, `TestSchedule12SecondMemberFailsDuringRejoin`, passed that way.
Each failure was read, and is the fault that the test is about.

"Ten times" is `-scale 10` or the named flag. Figures are single runs unless a count is given, on 8 cores that other programs kept at a load average
of 10 to 45. Those marked † are from 32 cores without other programs. Memory is the highest resident peak of any node.

## Resources

| Input | Test | First release | Now | Ten times |
|---|---|---|---|---|
| 1,800 connections of unread streams | `stress unread-streams` | Out of memory after 289 connections | 407 MiB, p99 70 ms | 18,000: 751 MiB, p99 266 ms |
| Readers of a tile of 98 MB | `stress large-tile --nodes 4` | Out of memory | Run only at ten times | 640 per node: 588 MiB, p99 783 ms |
| 45 large precertificates, read outside the write set | `TestTileLargerThanAMessageIsReadOutsideTheWriteSet` | 503, message too large | Passes, with `fsck` | A tile has at most 256 entries, 5.7 times as many: the row above |
| 400 issuers of 180 KB | `TestDistinctIssuersAreStoredOnceAndCopied/large` | 20 appends write 1.7 GB | 189 MiB | An emptied member is ready in 4.2 to 4.7 s, 227 MiB (9 copies†) |
| 53,000 ordinary issuers | The same, `/ordinary`, with `-scale 10` | 20 appends write 1.4 GB | Run at 5,300 and at ten times | 528,000: ready in 26, 55 and 56 s, 283 MiB |
| A wiped node and continuous takeovers | `TestCatchUpResumesAfterEachTakeover` | Not ready after 113 takeovers | 146 MiB copied once, 163 MiB | 1,464 MiB in 25 s and 146 takeovers, 152 MiB |
| 1,024 descriptors, 1,500 pollers per node | `stress descriptor-limit` | Restart loop, 20.7 s of issuance lost | Nothing lost, 131 MiB | 5,000, the client's limit: p99 708 ms, 130 MiB |
| No free descriptor for 2.5 s | `TestDescriptorShortageRestartsNoNode` | The nodes exit | Passes | |
| Idle connections to the internal ports | `TestIdleConnectionsToInternalPortsLeaveDescriptorsFree` | EMFILE, and the node's ports close | Passes | |
| 640 readers of 1 MB tiles at 1 Gbit/s | `stress saturated-link` | 1,345 of 2,524 responses aborted | Run only at ten times | 6,400: none aborted, 126 MB/s, 482 MiB |
| 160 readers of `get-entries` | Its second phase | **None aborted**: loopback hides the fault | Run only at ten times | 1,600: none aborted, 566 MiB |
| An import with 400 issuers of 180 KB | `TestImportKeepsIssuersOutOfTheLock` | The lock has 155 MB | Under 32 MiB; node 185 MiB | Cutover in 32 s; node 139 MiB |
| Streams, large tile, readers, stalled uploads and large issuers at once | `stress combined` | Not run; its parts fail | 823 to 826 MiB and p99 92 to 222 ms (6 runs†); later 859 MiB | Not run |

The 1.5 GB tail of the original report is the tenfold run; 15 GB was not tried.

**Failed runs.** At a load average of 38 to 50, four `stress` runs stayed within the memory cap but lost issuance: `unread-streams` 0.04 s, and 0.22 s at ten times;
`descriptor-limit` 0.39 s at ten times; and `combined` 17 s. The table has their repetitions at a load average below 15.

## Balancer, reads and lock

| Fault | Test | First release | Now | Ten times |
|---|---|---|---|---|
| All nodes pause behind HAProxy | `TestHAProxyKeepsHandshakesThroughStall`; `stall` | 503 | Passes; normal 0.2 to 0.4 s after 2 s (10 runs†), and 1.0 and 1.9 s while the host withheld CPU time | 20 s: normal after **4.3 s** |
| Two balancers, unprivileged, with request logs | `TestLossOfMachineWithBalancerAndSequencerIsNoOutage` | No request log | Passes | |
| No majority, through HAProxy | `TestHAProxyServesCommittedTilesWithoutAMajority` | 503 | Passes | |
| Full disks | `TestNodesWithFullDisksServeReads` | Connection refused | 65 MiB | 2,570 entries: 85 MiB |
| Power cut with a machine absent; `OPTIONS /health` | `TestCommittedTilesAreServedAfterAPowerCutWithOneMachineAbsent` | 503 for tiles | Served after 16 s, 59 MiB | 2,570 entries: 17 s, 65 MiB |
| Its alert | `TestStatusNamesCauseEffectAndNextStep`, `TestAlertRules` | Not run: it has neither the metric nor the rule | The metric names the node after 0.7 s | |
| Removal of a silent lock member | `TestRemovalOfSilentMemberDoesNotStopWrites` | Writes stop for 8.0 to 8.3 s in 3 of 4 runs | 31 ms | |
| Raft connections stall for 15 s | `TestWritesResumeAfterRaftConnectionsStall` | Writes after 12.0 s | 1.0 s, 79 MiB | 150 s: 2.9 and 3.2 s, 215 MiB |
| A clone's second lock | `TestSecondLockOfCloneDoesNotFenceSequencer` | Fenced in **1 of 5** runs; it is a race | Passes, 92 MiB | About 250 s apart: passes, 179 MiB |

An empty cell means that the test has no size parameter.

The goal of 2 s after any stall holds for a stall of 2 s on 4 shared cores. After 8 s, service was normal in 1.2, 1.7, 1.9, 2.1, 2.3 and 3.0 s†. The clients
retry everything that they sent during the stall, so the recovery probably grows with that backlog. At a load average of 42, the stall of 20 s took 15 s.

Of the 16 s after a power cut, 10 s are the starting nodes' check for a clone. The test's absent machine accepts connections without answering, which is the slowest case.

## Faults that this check found

| Fault | Options | Result |
|---|---|---|
| With all inputs at once, about 600 MiB is live. A heap limit of 1.5 times that gave a peak of 988 MiB, still rising. | Smaller budgets cost throughput all the time, and were not built. | The factor is 1.25, and `get-entries` no longer leaves 42 MB in the JSON encoder's pool. Together: 825 MiB. They were not measured apart. |
| The first run of `combined` died under the cap. | **Partly the test's fault**: `RLIMIT_DATA` counted 8 MiB for each thread of a build with cgo, which a release does not have. | The harness limits thread stacks. |
| etcd's TLS listener ends at its first failed `accept`, so one EMFILE closed the Raft port until a restart. | | net/http does the handshakes, and retries. |
| A cold start took a lock WAL that it could not open for a stale disk. | | It waits for a descriptor. This was found by reading, and has no test. |
| The admin, peer and lock ports accepted without limit, and so could take the descriptors that etcd needs. | Refusing new connections would let idle ones exclude peers. | The oldest unauthenticated connection is closed. |
| etcd cannot continue after it fails to create a WAL file or a snapshot. | Restarting only etcd: its apply loop waits forever for the failed write, and resuming would acknowledge that write. Not built. | The process still restarts. No port can cause the shortage any more. |
| An import kept every issuer in its memory and in the lock. | One key per fingerprint would still cost each lock node memory per issuer. | Keys hold up to 256 fingerprints, and the cutover reads the certificates again before the fence. The importer's memory is proportional to the number of issuers, and was not measured. |
| `fsck` asked each member for one issuer at a time. | | It asks concurrently. Not measured. |

The budgets still add up to more than 1 GiB on paper. `combined` fills those of the public port, but not the sequencer's queues and the WAL's at the same time.

## The remaining runs

These ran at 83405f7, and supersede the corresponding rows above. [outage-recovery.md](outage-recovery.md) has the longer stalls.

| Input | First release | Now |
|---|---|---|
| `get-entries`, with `stress saturated-link --megabits 100` | 117 of 241 responses aborted | None of 162 |
| `TestCloneThatOutlivesThePartitionStartsNoTakeover` | Fails in 4 of 5 runs: three fences and one attempt | Passes in 5 of 5 |
| `TestMetricNamesTheAbsentNodeAfterAPowerCut` | No metric within 30 s | Passes |
| A tail of 15 GB on three 3-core machines, a wiped node and 24 requested moves | Not run | Ready in 288 s and 109 MiB. It wrote the tail once, in files of at most 18 MB. |
| `stress combined --scale 10` | Not run | **Fails in 3 of 3 runs** |

**`get-entries`.** Loopback was only half of the reason for the earlier pass. The first release converted only 31 MB/s, so it never filled 1 Gbit/s. The readers now have receive buffers of 8 KiB, and the run needs both changes.

**The clone** exited as soon as it reached its original, usually within the takeover that it had begun. The new test reconnects the original 3 s later, and also counts attempts. It is still a race.

**The large tail** had 39,521 precertificates of 190 KB. The sequencer reached 429 MiB, and one member fell 5.7 GB behind while the log was filled. At least two `shard move` commands timed out, which was not investigated.
A restart with that tail, and the verification of its receipts, were not run.

**`combined` at ten times** has 18,000 HTTP/2 connections, 7,040 readers, 3,000 stalled uploads and 200 large chains a second, all on the nodes' 8 cores. In two runs a node exceeded `RLIMIT_DATA` and exited.
The two runs that gave figures had 860 MiB resident, and lost 11.2 and 8.9 s of issuance, with a client that lagged by 5.2 and 1.4 s; one aborted two responses. In the run without an exit, the runtime had mapped 932 MiB,
and stacks took 110 MiB. The soft limit of 832 MiB therefore leaves too little for fragmentation under this cap, which also counts returned pages. A cap on resident memory was not tried.

### A shortage of descriptors in etcd

**Wrong guess.** Restarting only etcd was thought impossible, because resuming would acknowledge the failed write. The fatal hook now stops Raft and drops its messages before it returns. etcd then stops normally, and the member joins again.
etcd also lists its files every 30 s, and a failure of that was fatal too, so any shortage of that length restarted the process. `TestDescriptorShortageInEtcdRestartsNoNode` covers that case and the lock's cold start after it,
and `TestShortageAtWALRotationNeedsNoProcessRestart` covers the WAL. The process still restarts if a shortage begins just as etcd opens its database, at its start or for a received snapshot.

The cold start's fix was incomplete: it retried opening a WAL file, but not listing the directory. `TestColdStartReadsEveryRecordDuringIntermittentShortage` covers both.

### The silent peer timeout in two storage tests

Two tests set `SilentPeerTimeout` to 24 h. That is stricter: a node can now become ready only through its late peer's report, where the timeout of 10 s could hide a fault.
They no longer covered the default, which `TestNodePresumesLossOnceDefaultSilentPeerTimeoutHasPassed` now does.
