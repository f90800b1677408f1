# A hundred one-core machines with default roles

**Problem.** With every role on small machines, writes [had collapsed](large-clusters.md#three-attempts-to-measure-reads). The plan was peak load, a failure every 10 s
and a cold start, with 100 nodes and then 1,500. **Only the rehearsals below were run**, once each and on intermediate builds. The final run was cancelled, because 1,500 nodes did not start.

The network's tunnel and the hypervisor took about two thirds of a busy machine's core. So a node that all others call had about 0.3 cores.

## 100 nodes

Five nodes have the lock role, and write sets have five members. The load jumps from idle, with 40 tailing monitors.

| Build | Offered/s | Result |
|---|---|---|
| With the links and announcements of [sixty-nodes.md](sixty-nodes.md) | 3,000 | 572 receipts/s; 20 of 20 s lost; 16 epochs in a minute, with two kills |
| Those, separate hosts, and a forwarding interval of 80 ms | 3,000 | Almost nothing for 3 s, with a takeover. From second 7, 3,000/s with p99 of 0.3 to 0.6 s. The schedule stopped the nodes at second 16, so the receipts are unverified. |
| The same | 1,500 | 0.12 s lost at the start, with a gap of 2.6 s. Killing the sequencer lost 0.12 s, with a gap of 1.4 s. All 44,936 receipts were verified. |

In the first row, the first five machines had the lock, the standbys and the write set together. They were saturated, while the median machine was 25% busy.
Now each job gets its own hosts. The threshold counts sequencer hosts, so that a few large signing machines among many small storage machines keep the write set.
The two changes were measured only together, and with a new admission window.

Three changes followed, and were not measured on these machines:

- Rounds are at least half of the forwarding interval apart, since the sequencer's machine was still saturated at 1,500/s.
- The window's minimum is shared.
- Only links to members are kept warm. `shard create` polls every storage node, and each then received up to 4 MiB of padding. The sequencer reached 859 MiB and lost its shard.

An ordinary node used 4 to 6% of a core, 72 MiB and 164 descriptors at 1,500/s. No small cluster ran on such machines for comparison.

## 1,500 nodes

Each machine ran 15 nodes. After 70 s no node was ready, whether the added ones had default roles or only `storage` and `read`. Handshakes and reads of the lock records
saturated the lock nodes before they had formed the lock. **So a cost does grow with the cluster: that of a lock node during a start.** Each starting node opens a connection to
every lock node, and makes about fifty calls, by a count in the code. While the table changes, all nodes together also polled it up to 4,000 times a second.

| Attempt | Layout | Ready nodes |
|---|---|---|
| None | 1,500 nodes on 100 machines | 0 after 74 s |
| A: a node calls the lock only once it has the table, and announces itself to one lock node. A relay sends 8 tables a second per core. | Five one-core lock machines; most other nodes on three 8-core machines | 189 of 1,500 after 73 s |
| A | Three one-core lock machines; the other nodes on 13 cores | 357 of 810 after 80 s |
| **B: A, but tables follow the lock's latency, and one-core relays answer about 330 polls a second in all** | The same | 640 of 810 after 78 s, and rising |

With B, two of the three lock machines were mostly 45 to 75% busy, instead of over 85%. The machines of the other nodes were nearly saturated too, and no run lasted until all nodes were ready.
A layout with all five lock nodes behind one machine's tunnel started with neither variant that was tried, none and A.

## What remains

- The goal of 60 s for 1,500 nodes on one-core machines is missed. B extrapolates to about 100 s.
- The check for missing shards still connects each node to every lock node, and each shard's lock record is read by its own call.
- Every submit node reads the roots' digest once a second, and retries its connections every 100 ms. With 1,500 submit nodes, that alone exceeds a one-core lock.
- Beyond about 300 submit nodes at peak, each message to the sequencer holds one entry, so no interval reduces their number.
