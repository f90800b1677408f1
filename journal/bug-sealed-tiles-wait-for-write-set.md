# Sealed tiles were refused while the write set was silent

**Found by.** An independent tester of storage.

**How it showed.** A node outside the write set answered 503 for up to 20 s, although a running node held the segment.

**Cause.** The write set was asked first and used the whole deadline.

**Fix.** The two sources are hedged. The segments join after 150 ms, or after 1 s for a tile of the last, incomplete segment, so that slow
reads of new tiles cause few searches.

**Elsewhere.** The write set likewise joins silent segments after 1 s.

**Test.** `TestSealedTileIsReadWhileTheWriteSetIsSilent`.
