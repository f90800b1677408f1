# Responses were truncated although the client kept reading

**Found by.** An independent tester of the public API.

**How it showed.** Bodies of 1 MB ended early for `get-roots` at 20 KB/s, for `get-entries` at 3 KB/s, and for both at 100 KB/s after
SIGTERM.

**Cause.** `get-roots` reported no progress. Other reads saw progress only when a write returned, which needs 128 KiB to drain. A stop
waited 2 s.

**Fix.** Every large body counts as a download. Before a download times out or loses its protection, the node asks the kernel when it last
sent data. A stop waits 10 s more while reads progress.

**Rejected and failed attempts.** With the longer wait alone, the reproduction still failed: a separate timer ended the process after 5 s.

**Elsewhere.** Documents and HTTP/2 use the same writers.

**Cost and limits.** A stop can take 14 s, and still ends longer downloads. An HTTP/2 stream must still complete a write of 16 KiB every 30
s.

**Test.** `TestWriteOutlastsItsDeadlineWhileTheClientReads`, `TestLargeDocumentCountsAsADownload`, `TestDownloadFinishesAfterSIGTERM`.
