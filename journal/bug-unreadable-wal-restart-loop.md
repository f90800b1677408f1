# Open: one unreadable file restarts a node endlessly

**Found by** independent testers of the commit path and of storage, with EIO from a journal file and from the issuer file.

**Cause.** Only a wrong checksum makes a node replace a shard's copy. The disk probe writes a new file, and passes.

**Tried and undone.** A read error that recurred at the next start, on a disk that accepted writes, counted as damage, also for the copy marker. Both testers' cases passed.
The wrong guess was that a transient fault would not span two starts: a node restarts at once. An independent tester of the core then gave every member 3 s of read errors.
Each discarded its intact WAL, and the shard halted permanently. That is far worse than one failed node.

**Left to try.** Start without the shard's files, and discard them only after a recovered majority of the other members has supplied the tail.

**Tests.** `TestReadErrorsDiscardNothing` and `TestReadErrorsLeaveMarkerIntact` failed with the undone rule. The first also has this bug as an expected failure.
