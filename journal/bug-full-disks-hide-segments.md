# A segment was not served after all its holders restarted with full disks

**Found by** the developers, by reading.

**Cause.** A boot that cannot write its data directory opened only the components of the read role, and read every segment from its peers. Those were in the same state.

**Fix.** If the disk is full, that boot also opens its segment directory. It does not hold the directory's lock, so it changes no file: it neither renames a damaged copy nor records a verification.
As in any boot, it reads only a copy that has a verification record or the published root. After any other disk fault it still reads only from its peers.

**Limits.** Such a node is down for its peers, so a node without a copy answers 503 until one holder has space. `TestNodeWithoutACopyReadsFromHoldersWithFullDisks` is an expected failure.

**Test.** `TestSegmentIsServedWhileAllItsHoldersHaveFullDisks`.
