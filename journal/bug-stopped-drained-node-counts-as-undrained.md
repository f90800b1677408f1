# `apply` called the drain of a stopped node incomplete

- **Found by:** An independent tester of [the guard of a stopped node's directory](bug-apply-changes-data-directory.md).
- **Symptom:** After a complete drain and a stop, a new `data_directory` was refused: "11 index partitions remain on the node". Taking the `storage` role had the same refusal before that guard.
- **Cause:** A node that does not answer is assumed to hold its usual partitions.
- **Fix:** For such a node, `apply` checks only the write sets and segments, as `node remove` does. Partitions are rebuilt from the segments.
- **Cost:** A node that was stopped before its partitions had moved passes too.
- **Test:** `TestDrainedAndStoppedNodeMayGetAnEmptyDirectory`.
