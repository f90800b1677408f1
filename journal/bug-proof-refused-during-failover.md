# A proof request got 400 during a failover

**Symptom.** A client read a tile, and asked for a proof at that tile's tree size. The answer was 400, which clients treat as final.

**Cause.** A node serves entries as soon as it knows of their commit, for example from the lock's record. If the sequencer then fails before it
publishes, the majority's checkpoint is smaller until the takeover ends. Tiles and `get-entries` already waited for that case, through
`ReadCheckpointForSize`. Proofs compared the size with a plain checkpoint read.

**Fix.** `OpenTree` confirms a size beyond the tree with `ReadCheckpointForSize`, which waits while a majority has accepted a tree of that size, and then gives 503.
The wait is not part of the shared fetch of the tree's edge. There, one such request would have failed the proofs of published entries, and so duplicates' receipts.
A request that really exceeds the tree now costs two checkpoint reads.

**Test.** `TestProofForAnUnpublishedTreeIsRetryable`.
