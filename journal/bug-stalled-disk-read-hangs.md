# get-entries hung on a member with a stalled disk

**Found by.** An independent tester of storage.

**How it showed.** The request had no answer after 25 s, and kept the node's conversion slot.

**Cause.** The local WAL was read on the handler's goroutine, before the hedge, and while holding the only compressor.

**Fix.** The members join the local read after 200 ms. At most 32 reads of the WAL run at once, and the compressor is taken after the read.

**Rejected and failed attempts.** With the hedge alone the test still failed: a member that had never queried the write set knew only
itself. It now also lists the members of its own head.

**Elsewhere.** All readers of unsealed tiles use this function.

**Cost and limits.** One more goroutine per uncached read.

**Test.** `TestMemberWithAStalledDiskReadsFromOthers`.
