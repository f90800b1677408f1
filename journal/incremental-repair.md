# Repair at the hardware's speed

## Problem

Repair had a fixed rate, a stop of 40 s started all of it, and each change of the catalog built a map of every segment: 600 ms and 266 MB at 10^10 entries.

## Plans

Copies are counted with bitmaps: `atLeast[k] |= atLeast[k−1] & held`, once for each host. A task is made only when it starts. That alone was enough for five nodes, whose
bitmaps are dense, but not for many. So while the nodes' states are unchanged, the coordinator examines only the segments whose holders differ from its last read.
A seeded test compares the result with the full computation.

`BenchmarkPlan`, after the loss of one node, in ms and allocated MB:

| Entries, nodes | After a node's change | After a change of the catalog |
|---|---|---|
| 10^10, 5 | 0.5; 0.9 | 0.07; 0.07 |
| 10^11, 5 | 3.2; 7 | 0.2; 0.4 |
| 10^11, 100 | 223; 113 | 14; 20 |
| 10^11, 3,000 | 827; 187 | 79; 34 |

**It still grows with the tree**, because the coordinator reads and compares whole records: a bit for each segment and node, or 2 bytes for each copy. That is 190 KB for each of five nodes at 10^11.
A survey costs about as much as the first column. Records for ranges of segments would end that, but need a new stored format.

## Reboots

The node that marks a peer down stores the time in its record, so all nodes, and a new coordinator, agree on when the 10 minutes end. A timer in each process would disagree
after a restart, and the index's placement needs agreement. A wrong clock moves the end by at most 10 minutes. A record of an earlier release has no time, and is repaired at once.

I had overlooked that `node remove` waits for f+1 other copies, and `node add` for full redundancy. Both would have waited for the allowance, so they now end it.

A node that returned after its replacement lost a third of its copies, because surplus copies were chosen by rank. They are now taken from the fullest holder. Removing the newest
copy would need the files' ages, and remembering who returned fails when the returning node becomes the coordinator. With real processes, f6fdc95 kept 6 of 9 copies; now 12 of 12, 13 of 13 and 14 of 14.

## Speed

Five nodes on one disk, which wrote 360 to 1,500 MB/s depending on its other users. A node's share was 570 to 900 MB, so the runs last seconds. The fixed limit of f6fdc95 was 67 MB/s.

| Refilling an emptied node, idle, on 3 cores | MB/s |
|---|---|
| No limit | 152 |
| And the three changes below | 598; 679 to replace a lost node |

The three were measured only together. The profile gave the first 57% of the processor time.

1. **Entries are not verified again if two hosts have the same header**, which has every block's checksum. One of them verified the entries when it received the file, or both built it.
   Sealing's third copy already relies on that. A single source may be a builder's unverified file, so its entries are still verified.
2. **A lost copy returns to the node that lost it.** Placement chose other nodes for 6 of 13, and rebalancing then copied them again.
3. **Moves wait for pending repairs**, not only for running ones. That is probably what had filled the empty node to 20 copies, where its share was 14.

On 8 cores, beside 3,000 submissions/s. The p99 is the range over single seconds, in ms. f6fdc95 had a smaller log.

| Refilling an emptied node | MB/s | p99 before | p99 during |
|---|---|---|---|
| f6fdc95 | 73 | 51 to 77 | 39 to 53 |
| Now, three runs | 176 | 44 to 68 | 46 to 63 |
| | 443 | 26 to 37 | 27 to 45 |
| | 241 | 27 to 47 | 25 to 41 |
| With a target of 4 ms, two runs | 277 | 28 to 45 | 26 to 83 |
| | 173 | 25 to 60 | 27 to 64 |
| Without submissions | 625 | | |

Most of each loaded run is the scheduler's ramp from its floor. The best half seconds of the two runs that recorded them had 720 and 580 MB/s.
The disk wrote 1,500 MB/s just after those runs and the idle one, so **half of the disk's rate was not shown**. Here one disk also serves the two holders, which read their whole copies first.
A run of minutes on separate disks is missing. On 3 cores at 1,000/s, where receipts alone queued for about the target, refilling reached only 57 MB/s.

A stop of 40 s changed no segment file on any node.

The transfer priorities are gone. Within a shard, the segments with the fewest copies still come first. Between shards, repairs and moves share the rate equally.
Repair and the scrub evict what they read from the page cache, which keeps the index's filters there.
