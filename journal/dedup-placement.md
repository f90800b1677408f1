# Placing and moving deduplication partitions

## Problem

The index is 47 GB per billion keys and is read by every submission. It must spread over 3 to 3,000 nodes, move while
writes continue, and never give a false miss, whatever disk a node returns with.

## Placement needs no consensus

The first plan kept a placement table in etcd. It became unnecessary once a miss carried its watermark: a node that
does not hold a partition answers "absent below 0", which is true. Disagreement about placement can only cost time.

| Option | Outcome |
|---|---|
| Table in etcd, with a coordinator | Not built. It needs an election, a watch on every node, and recovery after the lock is wiped or rolled back. |
| Plain rendezvous hashing | Not built. 48 replicas on 60 nodes is a Poisson load of mean 0.8, so some node gets 3 or 4 partitions of 2.9 GB. |
| Rendezvous hashing, load at most the mean plus one | Chosen. At most 2 partitions per node at 60 nodes. |

`BenchmarkCompute`, mean of 100 log IDs, shared machine:

| Nodes | 4 | 9 | 60 | 3,000 |
|---|---|---|---|---|
| Replicas moved by adding the last node | 12.1 | 6.6 | 0.84 | 0.01 |
| Even share (48 / nodes) | 12 | 5.3 | 0.8 | 0.016 |
| Time per shard | 23 µs | 28 µs | 89 µs | 2.8 ms |

A load bound can cascade, so the assignment is first computed with node states ignored, and down or draining nodes are
then substituted. A failure moves only the failed node's replicas. The result is cached until a relevant field changes.

Without a table, a client cannot find the data when all three targets are new, as when 3 nodes become 60. The former
holder already polls the new targets to learn when it may delete its copy. That poll now also announces it, and the
targets pass its name to clients.

## 16 partitions

More partitions spread better, but every replica follows the write set and every lookup batch fans out to every
partition. With 256, a batch at 3,000 submissions/s is one call per key, and 768 nodes poll three write set members.
With 16, at most 48 nodes follow a shard, however large the cluster. At first each read all keys every 40 ms: by
calculation 1,200 reads/s and 5.8 MB/s at 3,000 entries/s. The calls cost more than the bytes, and the sequencer's window
makes a lag of 1,000 entries harmless, so the period now adapts up to 250 ms: 192 reads/s. The member also sends one byte
for a key of another partition, which keeps positions as indexes: 0.5 MB/s.

## Rebuilding instead of copying

Only rebuilding from segments was built. With Pebble it ran at about 750,000 keys per CPU-second (now 1.7 million). It reads from many nodes, cannot
propagate one replica's damage, and also serves import and restart. Copying tables from a peer would use less CPU
and needs a second protocol. The cost: by extrapolation a wiped node with 8 × 10^9 keys needs about 3 hours of one core.
It is `ready` meanwhile if f+1 other replicas are current.

## Lookups

`hedge.Read` does not fit: a batch spans partitions with different replicas, calls are merged per node, and a lagging
answer is partly usable. Two rules came from reasoning through failures:

- Lag is judged by tree size, not by the time since the replica last reached the write set. During a takeover every
  replica loses the write set at once, and each lookup would have waited for the frozen node.
- A slow replica is demoted only when one asked later has answered. Under CPU saturation all are slow, and moving
  lookups from the local replica (14 to 44 µs) to a remote one (130 to 170 µs) would add load.

## Faults found in review

- A cold lookup takes 0.3 ms, so a batch of 100 keys outlasted the 25 ms hedge delay and would have run on all three
  replicas. A batch is now split over up to 16 concurrent readers.
- Pending lookups were bounded in the client. A canceled call leaves the server's thread blocked on a stalled disk, so
  the bound moved into the store.
- An abandoned import leaves watermarks for a tree that was never created. A shard later created with that key would
  get false misses. A replica now checks one early entry of the real tree against its store. Comparing the watermark
  with the checkpoint size was rejected: a member can be ahead of a majority read, and a false alarm could discard all
  three replicas together.
