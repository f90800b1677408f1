# Importing a live log

## Problem

A shard of 10^9 entries must move in with its key, within seconds of write outage. It forks if the cluster signs any
tree that the source's last commit is not a prefix of, or if the source commits again afterwards.

## How the tree enters the cluster

Full segments go straight to storage. The question was how to get the rest, up to 65,535 entries, into the write set.

| Option | Result |
|---|---|
| Replay every entry through the commit path | Not built. One sequencer and its WALs would carry 1.5 TB, and the work cannot be spread. |
| Commit unsigned batches in an Importing state, then activate | Not built. Publication, batch release, the takeover's completion and the window load all wait for a signed checkpoint, so each needs a second mode. Its gain is resuming within the last 130 MB. |
| Stage the entries without a head, then commit the final tree as the first head | Chosen. Members already stage chunks for catch-up, and `commit.go` is unchanged. A failure resends the tail. |

Only the genesis head in the lock is Importing. It is written when the copy starts, not at the cutover: during a copy of
days, one `shard create` would otherwise sign an empty tree with the live key. The write set is chosen again at the
first cutover attempt, because nodes may have left since, and is fixed after it: two attempts on disjoint write sets
could each leave a head that the other's fence never sees.

The sequencer recomputes the root from the chunks, and requires a checkpoint by the log's own key among the prefixes.
It cannot require one for the final tree, because TesseraCT commits without signing. The ordinary rollback check then
compares the final tree with outside evidence.

That check treated only an empty first head as new. An imported first head on one member, with two empty members,
would have looked like two wiped disks and halted the shard. It now counts as new while the lock holds the genesis head
and the head itself says that nothing was committed. The simulation injects each of six faults after each of about 140
events of a cutover.

## What the sources commit

| | Commit point | Ahead of the published checkpoint when |
|---|---|---|
| Sunlight v0.9.0 | Compare-and-swap of the signed checkpoint in its lock database | It stops before publishing. The tiles may then exist only in `staging/SIZE-ROOT`. |
| TesseraCT v0.1.1, POSIX | Replacement of `.state/treeState` | Always under load. Without its publication awaiter, receipts are ahead too. |

Moving the key is the obvious fence and the weakest: a running process keeps it in memory, and it says nothing about
unpublished commits. Deleting the commit record is worse, since TesseraCT then starts a new empty log. Prepending one
line to the record stops running and restarted processes, loses nothing, and reads the final tree in the same atomic
step. A running Sunlight still signs one checkpoint in memory before its swap fails; it never releases it. The key
fence remains for other sources, with a refused connection and 5 s without a checkpoint as its evidence.

The Sunlight fence runs `sqlite3`, which its operators need to create the lock database, instead of linking a SQLite
implementation into every node for two statements.

## Progress

The sealed entries' issuers must reach the write set, so a resumed import has to know them without reading the skipped
segments. A local state file would have to be merged when several machines copy. The state is in etcd instead: one key
per issuer and segment, deleted after the cutover. Each write is conditional on the last issuer's key, so a rolled-back
etcd cannot keep a segment's mark and lose its issuers.

The copy reads no level 0 or 1 tiles: it builds the segment and compares one root. Only a mismatch reads them, to name
the tile. That halves the requests.

## Trials with the real programs

Three nodes on loopback; the 8 cores were shared, at a load average of 40 to 100.

| Source | Unpublished entries | Fence to checkpoint | Result |
|---|---|---|---|
| Sunlight, 76,055 entries, fenced while running at 300/s, read through Skylight | 0 | 1.7 s | 154,707 receipts and 6,017 checkpoints from both logs match the final tree. 70,000 resubmitted certificates got identical receipts. It exited, and failed to restart. The checker's only findings were Sunlight's 892 answers of 500 as it exited. |
| Sunlight, killed between commit and publication | 196 | 0.3 s | All 6,547 receipts match. |
| TesseraCT without the awaiter, fenced while running at 300/s | 184, with receipts | 4.2 s, including the wait for its locks | All 9,127 receipts match, and 2,999 resubmissions got their index. It answered 500, published nothing more, and failed to restart. The checker also reported its trailing checkpoints, and that its randomized signatures differ from ours. |

Importing TesseraCT's published checkpoint would have given those 184 receipts' indexes to other entries.

Wrong guess: that a URL is always enough. Skylight answers 404 for staging bundles, so the second trial failed at first,
safely, and passed with the directory. The error now says so.

## Cost

CPU microseconds per entry, from single runs on the same shared machine. Wall times mean little at that load: the 10^7
copy took 115 s.

| Entries | Importer | Nodes, 3 copies and index | `fsck` | Nodes during `fsck` |
|---|---|---|---|---|
| 10^6 of 33 bytes | 3.8 | 9.5 | 2.7 | 6.1 |
| 4 × 10^6 | 3.1 | 8.0 | 2.8 | 6.7 |
| 10^7 (4 nodes) | 3.0 | 11.2 | 2.7 | 7.4 |
| 327,679 of 2 KB | 22 | 42 | 29 | 39 |

Both commands exceed 100,000 entries per CPU-second. With the nodes included, import reaches only 70,000 to 91,000. A
node spends 43% of its time recomputing the hashes and keys of the copies that it receives. That stays: it keeps a bit
flip in the importer from reaching all three copies.

The synthetic source hashes the whole log once at start, at 0.44 µs per entry on all cores, and keeps 32 bytes per
segment. Leaf hashes include the index, so no subtree can be reused.

## An idle source is not a stopped source

A read-only cutover first took 5 s without a new checkpoint as proof of a stopped source. That was wrong: an idle
TesseraCT republishes every 30 s, and would later grow while the cluster signs the old size with newer timestamps. A
fixed 2-minute observation would delay every rebuild. The command instead waits until the checkpoint's own timestamp is
2 minutes old, so a log that stopped long ago still costs 5 s.

## A dry run precedes the fence

The cluster's preconditions were first checked after the irreversible fence, so a witness without the key, wrong mirror
credentials or a stopped storage node left neither log serving. `CheckImport` now runs the creation's own code up to the
epoch claim, and then checks the clocks and the outside evidence. It is not part of the reservation, because a copy
should not wait for a witness's registration. A node can still fail between the dry run and the first commit.
