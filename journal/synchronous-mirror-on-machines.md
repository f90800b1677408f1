# The synchronous mirror on separate machines

**Questions.** On one 32-core machine, the clients of a synchronous worst day fell behind: a receipt takes 0.4 s, so a failover needs over 20,000 new TLS connections, and their handshakes compete with the nodes.

1. With clients on their own machines, what are the p99 and the cost of a failover at 24,000/s, in both modes?
2. Do the three drills of a power cut, copied disks and a total loss pass when power really fails, so that unsynced writes are lost and no connection is closed?

**Method.** Five 8-core virtual machines in sites of 2, 2 and 1, 30 ms apart, with `write_set_size: 5` and TLS, at 64cd89b. The bucket was the harness's in-memory server on another machine, with a simulated
latency of 100 ms (p99 400 ms). Six 8-core clients offered 24,000/s from P-384 issuers, as 100 CA instances without a load balancer, beside 40 tailing monitors. Each process had 20,000 descriptors.
Every cell is one run, and every receipt was verified: 3.1 million synchronous and 1.5 million asynchronous ones. **The hosts withheld 4 to 32% of each node's time,** and 30% of that of the first synchronous sequencer.

## The worst day

| | Synchronous | Asynchronous |
|---|---|---|
| No fault: p50, p99 in ms | 359, 667 in the 10 s before the crash. **One of two longer periods lost 2 s,** see below. | 132, 193 |
| The sequencer is paused: lost s; write gap | 1.6; 1.15. The overload below had begun 5 s earlier, and lost most of that. | Not run |
| The sequencer is killed | 1.7, and 0.7 at its return; 1.74 | 0; 0.69 |
| A slow sequencer hands over | 2.3; 1.82 | |
| Longest lag of the bucket's checkpoint | 8 s | 4 s |
| Peak memory | 801 MiB | 794 MiB |

**The synchronous goals are missed on these machines.** The same code lost 0.1 s for a pause and 1.5 s for a crash on one 32-core machine whose clients were short of CPU time.

| Where a synchronous receipt's time goes | Mean ms | Least possible |
|---|---|---|
| Waiting for a batch, verifying, signing and answering, on the submit node | 29 | 0.1 |
| To the sequencer and back, and its queue | 18 | 0 to 30 |
| Append, on a majority | 66 | 30 |
| The bucket, with the wait for the next object | 253 | 100 |
| The lock's swap, beside the members' confirmation | 43 | 30 |
| Publication | 24 | 0 to 30 |
| **Whole, over the run with its faults** | **435** | **160** |

The median, 90% and last machines had means of 434, 444 and 444 ms, so no machine was an outlier. They computed for 16 to 26% of the time, spent 18 to 21% in the kernel and the tunnel, and idled for 32 to 46%.

What stands in the way:

1. **Connections.** At 0.4 s a receipt, 10,000 are always busy, and each second of delay needs 24,000 more. The run opened 424,000. Their handshakes took nodes from 2 to between 4 and 7 cores just when a takeover needed them, and nodes reached their descriptor limit.
2. **A delay of 1.25 s closes the admission window,** and the retries then prolong it. One such episode began without a fault, on the sequencer with 30% withheld, when its receipts' median rose from 0.5 to 1.3 s. The asynchronous mode is 1.1 s below that limit, and this one 0.85 s.
3. **The load generator sent all of a dead node's share to the next address.** That node refused a fifth of the load for as long as the other was down, which counts in the crash's figure only for its own share. It now spreads those retries.

The longer [hold](synchronous-latency.md#how-long-a-node-holds-a-submission) and the generator's change followed this run.

One more bug showed only here. A standby began a cold start before the creator's first fence, searched the ring for a second, and then superseded the creator, in asynchronous mode.
It now yields to heartbeats that have begun meanwhile, and completes a creation synchronously.

## The drills

One run at 3,000/s on the same five machines, whose clients retried until they had a receipt. A power loss killed the processes without closing their connections, and dropped their unsynced writes.
All 518,662 receipts were verified at the end, and `fsck` found no problem. The times are from the logs, to a second.

| Drill | From the start of the nodes to the first commit |
|---|---|
| Power loss everywhere, and one machine stays off | 6 s, without a command |
| A clean stop, and a start on file copies | 2 s |
| Power loss, and a start on copies that lack the last 100,000 entries | 9 s |
| Power loss, and every directory is erased | 18 s, of which `recover --from-mirror` took 14 s for 390,782 entries |

## Twenty small machines

One run of three steps of 15 s at 911232f, on twenty 4-core machines with default roles, `write_set_size: 3`, the default key mix over plain HTTP, and the same simulated bucket. All 4.5 million receipts were verified.
The results of one of the five clients were lost, and with them the nodes' metrics, so the steal and the tiles' exact lag are unknown. No node logged a lag of over 10 s. The rows are those of the other four clients.

| Offered per second | 50,000 | 75,000 | 90,000 |
|---|---|---|---|
| Receipt p50, p99 in ms | 288, 641 | 438, 798 | 405, 737 |
| Lost issuance seconds | 0 | 0 | 0 |

100,000/s was not tried in this mode, because it had [overloaded these machines](write-path-on-machines.md) without a mirror.
