# With more than nine storage nodes, a segment that was damaged everywhere was not rebuilt

- **Found by** an independent tester of storage. After growth from 3 to 20 nodes, a tile that was intact in two damaged copies got 503.
- **Cause.** A damaged copy is cataloged as lost, and `Locate` returned only held copies. A read then asked only the nine highest-ranked nodes.
- **Fix.** `Locate` also returns the lost copies, and the last stage of a read asks those nodes. They never count as holders.
- **Elsewhere.** Tile reads, key reads and rebuilding share that search. `FindCopies` counts intact copies, and rightly omits damaged ones.
- **Cost.** A read that no cataloged holder answers in time also asks the nodes that lost the segment.
- **Test.** `TestIntactTilesAreReadFromDamagedCopiesOnLowRankedNodes`.
