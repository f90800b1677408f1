# Monitors that fetched get-roots displaced a CA's idle connections

**Found by.** An independent tester of the public API.

**How it showed.** At the connection limit, all 20 idle connections of a CA were closed.

**Cause.** Every request to a submission endpoint marked its connection as a submitter's, and the most numerous kind is evicted first.

**Fix.** Only a POST marks a submitter. `get-roots` is a read.

**Elsewhere.** Health checks had the same effect, and are now a kind of their own, outside the limits of reads.

**Cost and limits.** A node with a full disk still answers `get-roots` with 503, because it no longer follows the roots.

**Test.** `TestNoGetRequestDisplacesAnIdleSubmitter`.
