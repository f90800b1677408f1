# Admission by queue delay

This replaces the windows of [flow-control.md](flow-control.md) and the queue's overload mode of [overload.md](overload.md).

**Problem.** Each shard's window held the commits of the last 750 ms, plus 8. It took latency for queueing, so it needed credits for distance,
for the local disk and for the number of nodes, and still closed when every commit took 1 s. It also started closed: a cold start at 30,000/s lost
4 s. In a failover, requests waited in the window's queue, whose limits were tuned to hold exactly one second.

## The rules

1. **One queue**, [for each shard](bug-shard-blocks-admission.md). A submission waits once, for a processor and a credit together (`admission.Controller`), by priority and then by client.
2. **The window is infinite until the commit path reports a backlog.** The sequencer's client returns the time that a batch waited for other
   work. Above 250 ms, the size follows Little's law. The limit ends 2 s after it last mattered. A failover therefore uses no queue at all:
   entries are verified, and wait for the successor.
3. **A flow that has waited half of its limit keeps 100 ms of work** until it is empty. The service rate comes from the oldest waiter's initial
   position, so the rule has no length constant and no state but one flag.
4. **A job that cannot finish by its deadline does not start.**
5. **While a peer's handshakes wait, its open connections are a budget** (`admission.ConnectionUse`).

| Before | After |
|---|---|
| Window, with credits for distance, disks and cluster size | Rule 2 |
| The window's queue, the pipeline's queue, their overload mode, and a timer for each | Rules 1, 3 and 4 |
| Duplicate delay with its exemptions | A class of the [scheduler](scheduler.md) |
| Processor queue, memory shares, reputation, client limits, outage refusal | Unchanged; the memory budget holds 16,384 requests instead of 8,192 |

## Options for the signal

| Option | Why not |
|---|---|
| Latency above its recent minimum | A standing queue hides the minimum, which then drifts up by the target in each period. It was also [tried](flow-control.md): steal raises latency but not its minimum. |
| Latency minus the measured service times | Everything unmeasured counts as queueing, so a starved host closes the window. Errors of the chosen sum point the other way, toward a longer queue, which the deadline bounds. |
| No window; refuse while the reported delay is high | The report lags by a commit, so at six times the capacity it admits six times the target, and then nothing. Reasoned, not built. |

## The load model

`submit/load_model_test.go` runs the real controller in simulated time: 1 ms ticks, a CPU budget for each node, a commit path with a capacity, and
100 CA instances with Go's connection pool. All scenarios take 8 s. Its costs per request are a handshake of 300 µs, and 160 µs for a receipt, of which 15 are also paid
by a refusal. It has no disks or links of its own; the protocol's simulation has those. It found four faults in the first version of these rules before any process ran.

| Finding | Figure | Change |
|---|---|---|
| A failover of 0.9 s on four nodes exceeded the memory budget. | 887 refusals | Twice as many requests |
| With commits of 900 ms, jobs expired before their flow counted as overloaded, so all survivors were just too late. | 137 of 5,000/s | An expiry marks the flow; 4,800/s together with the next row |
| The limit ended after 2 s without a report, although it was binding, and the flood returned. | 1,365 of 5,000/s | A full window renews the limit; 4,650/s |
| With TLS, twice the capacity collapsed **and stayed collapsed** at half the capacity. | See below | Rule 5, and handshakes at the lowest priority |

### The backlog hides in the client

I expected the backlog of an overload in the node's queue. Real nodes showed otherwise: at 16,000/s on three cores, they refused 3 requests a
second and answered in 64 ms, while 22,000 requests timed out. Go's client opens a connection for each request that finds none idle, and then gives that request
whichever connection is free first. So the backlog waits in the client's pool, in order of arrival and without priority. Once it is 2 s
long, each request that reaches the node is abandoned during its commit, which closes its connection. Nearly every handshake is wasted.

Three 1-core nodes with a capacity of 18,750/s receive twice that for 18 s. A quarter of it is precertificates.

| Guaranteed share of handshakes | Rule | Receipts/s | Precertificates served | Normal 5 s later |
|---|---|---|---|---|
| 75%; 50%; 25% | None, oldest handshake first | 125; 3,869; 9,547 | 0; 10; 41% | Not checked |
| 25%; 10% | None, stale handshakes closed | 7,236; 10,822 | 27; 30% | **No** |
| 10% | Refuse everything while handshakes wait | 5,126 | 27% | Yes |
| 10% | Refuse only certificates while handshakes wait | 10,838 | 99% | Only if precertificates alone fit |
| 5%; 25%; 50% | One refusal for each waiting handshake | 7,343; 5,108; 681 | 66; 50; 4% | Yes |
| 5% | Refuse above 70% busy connections, precertificates above 90% | 12,869 | 99% | Only if precertificates alone fit |
| **5%**; 10%; 25% | **Refuse above 50% and 70%** | **13,586**; 12,036; 7,126 | 100; 99; 62% | Yes |

I had guessed that more CPU time for handshakes would move the backlog to the node, where it can be shed. It only starves the receipts.
A failover needs no guaranteed share, because the processors are idle while requests wait.

### Tried and not kept

| Change | Result |
|---|---|
| Overload from a fifth or a tenth of the delay limit | 255 and 1,576 refusals in a failover, and 1,974 and 5,539 on hosts that pause for 190 ms |
| The overload mode lasts 1 s after each refusal, as before | Its own refusals renewed it: 74% of the precertificates were served, against 99.6% |
| The wait for a signature counts as queue delay, above 100, 50 or 20 ms, to end the cycle below | A burst causes that wait itself, and the window shrinks too far: 7,277, 4,966 and 2,768/s against 14,467, and from 50 ms on a failover has refusals |
| A standing delay of 50 or 25 ms | With commits of 900 ms, 4,670 and 4,442 of 5,000/s, against 4,880 |

### What remains

- Verification is a fifth of a receipt's cost, so an overloaded node admits in bursts, and then signs in bursts. The cycle takes two commits.
- If no node reports a queue, and six times the capacity enters it at once, the first 1.5 s admit so much that the next 20 s serve under half of the capacity.
  Twice the capacity is served at 90%.
- Commits above 1.25 s count as queue delay, so the window is then small.

A review then found that one window for the node let a shard whose calls time out close it for all others: 248 of a healthy shard's 320 submissions were late or refused.
I had reasoned that this would end with the shard's outage. Each shard has its own controller again.

## All mechanisms, before and after

The kinds and the first counts are those of the review of f6fdc95. The aim was 20, with fewer lines.

| Kind | Before | After | What remains |
|---|---|---|---|
| Admission | 17 | 13 | Window; overloaded flows; processor queue; memory shares; reputation; outage refusal; client limits; read slots; [handshake queue, loss rule, SYN filter, eviction](connections.md); busy connections (new) |
| Background pacing | 9 | 3 | [The scheduler](scheduler.md); the mirror's upload limit; [the limit while sealing lags](sealing-back-pressure.md) (new) |
| Commit and runtime | 6 | 5 | Round interval; forward interval; byte limits; `GOMAXPROCS`; memory limit |
| Failure and slowness | 13 | 9 | [The monitor](peer-monitor.md); heartbeat timeouts; seven detectors of outages that are no delay |
| | **45** | **30** | |

Both aims are missed. Together with the work on large shards and reads, the product grew from 70,700 to about 78,000 lines, without tests, the test kit and generated code.
