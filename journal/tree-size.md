# What grew with the tree

## Problem

An import of 530,000 segments failed after the fence, although its dry run passed: all segment roots travelled in one message
of at most 16 MiB. A tree of 10^11 entries has 1,525,878 segments, whose roots take 49 MB. This audit followed roots, catalogs and inventories.
The earlier sizes are calculated from the code, and the times are measured.

| Step | Before, at 10^11 entries | Now |
|---|---|---|
| The cutover's base | One message, refused | 24 chunks of 2 MiB |
| Reading the roots from the source | 5,961 requests in series, after the fence | In parallel, before the fence |
| A new member's base | One message, refused | The same pages. A lagging member gets only those from its own size on. |
| The journal record that accepts a base | 49 MB, above the 8 MiB that a torn append may have | The last page, and the positions of the others |
| A whole snapshot, and so every start | Read, hashed and wrote 49 MB | 190 KB; a member opens in 5.6 ms |
| A tile of level 3; of level 4 | 65,536; 1.5 million hashes for each request | Copied from memory |
| The import's progress in etcd | One key per segment, all deleted in one request after the cutover | 24 bitmaps for each run |
| A new copy's catalog write | 190 KB read and written. Ten such shards exceeded a transaction, so a node could never have written its first records. | One page of 8 KB, and no value read; 2.5 ms |
| Reading the catalog | One response | Responses of 1,000 pages; 3.9 ms for five nodes |
| Listing 900,000 segment files at a start | 2.7 s and 115 MB, mostly for sorting | 0.46 s and 7 MB for the same calls in isolation |
| Roots confirmed during an import | A map without a limit | 65,536 |
| The mirror's check for lost tiles | A list of 780,000 directories | An iterator |

The takeover, the mirror's start, proofs and the status already used only the tree's right edge.

`TestTreeOf100BillionEntries` creates a shard from synthetic roots on three nodes. On two cores, in one run, the creation took 1.6 s, a takeover 0.24 s,
and an emptied member served the roots 1.1 s after its start. No node used more than 182 MiB.

## Where a member keeps the roots

| Option | Result |
|---|---|
| Page only the messages | Not built. It leaves 49 MB in one journal record and in every start. |
| Keep only the frontier, and read roots from the segments | Not built. The roots are what verifies the segments. |
| A file of whole level 2 tiles, with their roots in the snapshot | Chosen. It needs no checksum of its own, and the snapshot's part is at most 2 MiB at 2^40 entries. |

Pages are aligned, so a tree of up to 2^32 entries still travels as one base from segment 0, which the previous release understands. The same holds for
the catalog, whose page 0 keeps the old key. A page is written to the journal only when the next one arrives, so such a tree writes the same records as before.

Every page carries the checksum of the whole base. If a copy changes to a source whose base is before the end of the pages received, the next head is
refused and the copy starts again.

## What still grows

- The cutover sends 32 bytes per segment through the sequencer after the fence, and an empty member copies them before it counts.
- A start lists the segment files, and `ready` follows the verification of all of them.
- An emptied storage node asks for the holders of each segment that it lost before it is `serving`.
- A resumed copy, and so each cutover before its fence, asks the holders of every segment for its root.
- The coordinator reads its shard's whole catalog, about 1 MB on five nodes. A node's inventory is one message of up to 380 KB.
- A member keeps the roots that it has received or computed in memory until it restarts.
