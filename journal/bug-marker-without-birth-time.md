# Without birth times, a copy with a reused inode number was an original

**Found by** a review of assumptions, by reading.

**Cause.** The marker did not check that `statx` had returned a birth time.

**Fix.** Without one, the marker also records the file handle, which contains the inode's generation. Existing markers stay valid.

**Elsewhere.** Nothing else uses birth times.

**Cost and limits.** A storage node refuses a file system that has neither. On one with only file handles, the previous release treats the new marker
as a copy, so revert one node at a time and wait for `ready`.

**Test.** `TestCopyIsDetectedWithoutBirthTimes`, which replaces `statx`.
