# Rebuilding from the bucket

**Problem.** With [commits that wait for the mirror](mirror-commits.md), the bucket has every signed entry. Two rules needed a way to get them back: T6, when no member
holds the ring's head, and O1, when no member holds anything. The cost must not grow with the tree, and the members must not have to trust the bucket.

## The bucket is one more source of a copy

A member already catches up through `ReadTail`, and verifies the result against the next head. Package `mirrortail` answers that request from the bucket, and the sequencer forwards each chunk.
The member's code did not change. An empty, old or divergent member is the same case, because a copy starts at the member's committed size.

| Question | Choice | Rejected |
|---|---|---|
| Who reads the bucket? | The sequencer. Members that ask for the same chunk share one read. | Each member: it has no key to authenticate the ring, and five would download the same tiles. |
| Where does the tail begin? | At the last segment boundary that is committed and covered by tiles. Storage rebuilds the segments below it. | At the member's own size, which takes as long as the backup is old. |
| The log's checksum at that boundary | It is computed backward from the head's. CRC-32C is affine, so `Checksum.Rewind` needs only the suffix's own checksum and length. | A checksum in each segment's object: a segment that was never sealed has none, and neither does an existing shard. |
| Segment roots | Full tiles of level 2, and up to 255 full tiles of level 1. | The partial tile of level 2, which exists only at the size of a checkpoint. |
| Issuers | A listing of all of them, if the copy starts below the covered size. | Those that the copied entries name. Nobody would then serve the issuers of sealed entries. |
| A read fails. | The term ends, and the error names the object. | Retries within the term, which would hide a missing tile behind a timeout. |

The backward checksum has two costs. The suffix is read twice. And the member's comparison of checksums cannot detect damage in it, so its unhashed bytes rely on gzip's CRC-32 in a tile, and on the MAC in the ring.

The first version made the extra pass 16 tiles at a time. With four such reads at once, two shards with about 30,000 and 35,000 entries after the base took over in 7.0 and 4.9 s instead of 8.2 and 9.3 s.
That is one run each, on five nodes with a bucket of 100 ms. The copy itself still reads one chunk at a time, which is now most of that duration.

## `recover --from-mirror`

It is a takeover whose first head names a new write set. Each member must answer both fences, because no head defines a quorum yet.

- **It judges before it claims,** and again on the fences' reports. The claim is a compare-and-swap on what was judged, so this order fences as well as the opposite one, and a refusal writes nothing.
- **It writes no lock record before the first commit.** A record would make `import cutover --read-only` refuse, which is the remedy for a failed rebuild. The ring's claim makes the epoch unique.
- **It reads the witnesses before the ring.** In the other order, a cluster that still runs would make the bucket seem restored. A silent witness blocks the command, because nothing else can reveal a restored volume.
- **Surviving members stay in the write set,** and a later tail of theirs is adopted, as in T6. A review found that the first version could replace a running majority of drained members, which then served a stale checkpoint.

| What the lock held | After the rebuild |
|---|---|
| Each shard's record, with its lifecycle, settings and suspension | From the ring's head |
| The node table, the catalog and the index assignment | The new nodes write them. Drains are forgotten. |
| The accepted roots | From the backup's files, so later additions must be repeated |
| The record of a shard with `retired: true` | Not rebuilt, because no node has its key. The cluster file and the bucket still prevent its creation. |

### Old machines that return

The first version relied on the ring's head naming other members. With the same names, the old machines would have passed T6, claimed the ring, and deposed their replacements, which would have done the same.
That cannot fork, but each side serves checkpoints that lack the other's receipts. The first remedy was a step in the runbook, to revoke the credentials.

Now a head records the epoch counter of the last rebuild, and a takeover whose members are all from before it claims nothing. This extends T8: such a disk counts as empty. The cost is that a backup
from before a rebuild needs the command again. The rule only refuses, so it cannot cause a fork. It is simulated, not modelled, and a shard forgets the counter when it leaves the mode.

## The drills

`tilelog-harness drills` at 3,000 submissions/s, with two shards of three sealed segments, a witness and versitygw. The load runs for 20 s before the disaster, through it, and for 20 s afterwards.
All processes, the load included, shared seven cores of a busy host, which withheld 3 to 19 CPU seconds of each run of 60 to 85 s. Each run verified every receipt, 131,000 to 195,000 of them, resubmitted
500 earlier certificates and one of each segment, and ran `fsck`. No run failed, and no submission stayed unanswered. The figures are the seconds from the nodes' start until reads and until writes resumed, one run each.

| Disaster | 3 nodes, local bucket | 5 nodes, local bucket | 3 nodes, 100 ms (p99 400 ms) | 5 nodes, 100 ms |
|---|---|---|---|---|
| Power cut, with f machines dead | 5.5, 6.9 | 5.8, 7.6 | 6.1, 7.8 | 6.7, 9.2 |
| Current copies | 0.7, 1.7 | 1.1, 2.5 | not run | not run |
| Copies that lack a sealed segment | 1.4, 2.1 | 2.0, 3.4 | 6.3, 8.5 | 7.0, 10.9 |
| Every machine lost, with the command | 1.8, 2.5 | passed; figures not kept | 10.4, 13.0 | 12.9, **22.8** |

- A power cut's 5 s are T3's wait for the absent members.
- In the worst run, the load's retries exhausted the harness's file descriptors, which the bucket's proxy shares. The run before the concurrent checksum took 13.8 and 16.4 s.
- **On three cores, the total loss on three nodes took 19.7 and 29.1 s, and 16.3 and 25.0 s,** with a local bucket. The load retried about 145,000 refused submissions on the cores that the rebuild needed.

At 300/s on three cores, with the slow bucket and one shard:

| Entries | Takeover | Reads | Writes |
|---|---|---|---|
| 132,000 | 2.6 s | 5.8 s | 7.1 s |
| 1,574,000 | 3.4 s | 7.2 s | 13.7 s |

Only the index grows with the tree. The drills have nine issuers, and their imported entries are small. A shard with thousands of issuers copies about 32 per round trip before its first commit, which was not measured.
