# Retirement deleted entries that the mirror lacked

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `shard retire` succeeded while the mirror lagged.
- **Cause:** Nothing compared the mirror with the final tree.
- **Fix:** Before the tombstone, the command has the sequencer read the mirror's checkpoint until it has the final size.
- **Elsewhere:** Deletion needs the tombstone. One that an earlier release wrote was not checked.
- **Cost:** Retirement waits for the mirror, and for a sequencer of this release.
- **Test:** `TestRetirementWaitsForTheMirror`.
