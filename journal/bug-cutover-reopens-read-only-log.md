# A cutover reopened a read-only log

Found by a review of the code; the test below then reproduced it.

**Symptom.** A source whose metadata announced `readonly` became an active shard.

**Cause.** The comparison of the metadata omitted the status.

**Fix.** Such a source needs `--read-only` or `--allow-metadata-change`.

**Related code, cost and limits.** The same holds for the status `inactive` and for a final tree head.

**Test.** `TestCutoverKeepsReadOnlySourceReadOnly`.
