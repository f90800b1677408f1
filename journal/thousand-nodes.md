# A thousand nodes with default roles

**Question.** Are 1,000 nodes with default roles `ready` within 60 s, do they carry 24,000 submissions/s on one shard, and do they lose under 0.5 s of issuance when the sequencer fails?
One machine cannot answer: [700 nodes did not start on 14 cores](mass-start.md#failures), and 1,000 idle nodes alone need 10 cores and 61 GB.

**Size.** At an estimated 2 ms per receipt, as in [sixty-nodes.md](sixty-nodes.md), the load needs 48 cores, and the network's tunnels as many again. Twenty 8-core machines with 50 nodes each
are the fewest that keep a third idle, and that give the lock nodes, the standbys and the members a machine each.

## `init` refused default roles

The first attempt failed before any node ran. Every node without `roles` got the lock role, of which at most seven may exist, so with the embedded lock no file of over seven hosts could have default roles.
Following the error's advice, to set roles on the others, failed too from 69 nodes on: those used up [the 64 hosts with log keys](generated-deployment.md#at-most-64-hosts-with-log-keys), and the five remaining nodes lost the lock role with their keys.
The lock's hosts are now chosen like those with keys, and independently of them. So 1,000 nodes with default roles are 5 with every role, 59 without the lock, and 936 with `storage` and `read`.
