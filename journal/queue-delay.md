# Queue delay along the commit path

**Problem.** Admission by total latency confused distance and slow disks with overload, and needed a credit for each. It needs the time that an entry waited for *other* work.

| Where | Measured as | Left out |
|---|---|---|
| The submit link, in both directions and all buffers | The call's time outside the sequencer, above its minimum of the last 5 to 10 s | Distance |
| The sequencer's mutex | Its wait | Parsing |
| The sequencer's queue | The time beyond the first round that could have taken the request, and beyond the term's first batch | The round interval, a takeover, a renewal |
| Toward and on the member that completed the majority | The append's duration above the last poll's round trip and the member's own service time | Distance, verification, the fsync in progress and the next one |

The swap and the publication never count. A slow minority does not count either, because it completes no majority.

| Option for the links | Verdict |
|---|---|
| The age of the socket's backlog in user space | Not built. It misses the megabytes in both kernels, which is where [the entries waited at 90,000/s](write-path-on-machines.md). |
| The excess over the kernel's minimum round trip | Not built. Behind a TCP proxy the kernel sees no distance. |
| **The excess over a second link, or over the recent minimum** | Chosen. Polls have their own link to each member. A submit node has no idle link to the sequencer, so it uses the minimum. |

**Limits.** A queue on the submit link that never drains for 10 s becomes part of the minimum. A retransmission counts as a delay. A disk whose bandwidth is the limit first
shows as longer fsyncs, and as queue delay only once 8 appends or 64 MiB are in flight.

`TestQueueDelayIsOnlyTheWaitForOtherWork` adds 150 ms in three ways. Distance and fsyncs give under 15 ms of queue delay, and a backlog of the links over 135 ms.
