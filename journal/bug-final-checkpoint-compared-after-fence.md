# `--final-checkpoint` was compared after the fence

Found by a review of the code; the test below then reproduced it.

**Symptom.** A checkpoint that the source did not extend failed the cutover only after the fence.

**Cause.** Only the fenced tree was compared.

**Fix.** The published tree is compared first. With `--source-key`, whose checkpoint may be unpublished, its tree is opened before the key is renamed.

**Related code, cost and limits.** The comparison after the fence remains.

**Test.** `TestCutoverComparesFinalCheckpointBeforeFence`.
