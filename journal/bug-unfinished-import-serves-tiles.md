# Tiles of an unfinished import were served

Found by a review of the code; the test below then reproduced it.

**Symptom.** After `import copy`, nodes served tiles of a shard without a checkpoint.

**Cause.** Any failure to read the checkpoint counted as a missing majority, during which sealed tiles are served.

**Fix.** A shard that is not created answers `shard_not_created`.

**Related code, cost and limits.** A node that cannot tell whether the shard exists still serves its segments, which match a signed checkpoint of the source.

**Test.** `TestUnfinishedImportServesNoTile`.
