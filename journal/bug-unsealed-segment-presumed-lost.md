# With nearly full disks, a clean restart left an intact node `recovering`

- **Found by** an independent tester of storage. Two of three disks were below the reserve, so a segment had one copy and stayed in all WALs.
  A restarted node presumed that it had lost the segment, and waited for free space.
- **Cause.** The survey and the restorer counted only segment files.
- **Fix.** `Stat` also reports the segment's root if the node's WAL has all of its entries. A presumed loss ends once f+1 hosts report that,
  since each keeps the entries until f+1 copies exist. The node is now `ready` after 1 s in the tester's script.
- **Rejected.** Ignoring segments above the sealed size. An import has no WAL and a sealed size of zero, and the size is that of one member, while others may have trimmed.
- **Elsewhere.** The count that decides on `serving` includes WALs too. A file and a WAL on one host count once.
- **Cost.** One more field in `CopyStatus`. An older node omits it, and its WAL is then not counted.
- **Tests.** `TestSegmentInEnoughWALsIsNotPresumedLost`, and `TestCopyAndWALOnOneHostCountOnce` for the limit.
