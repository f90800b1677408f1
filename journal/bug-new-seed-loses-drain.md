# A power cut cancelled the drain of a new or edited seed

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A node was added, drained and stopped. After a power cut it counted in the lock's majority again, and with one host lost, `recover` failed.
- **Cause:** A seed that differs from those of the process's start overrides its cached row, and had no draining flag.
- **Fix:** It keeps the cached flag.
- **Elsewhere:** Such a seed also overrides a cached tombstone, until the lock has started. That stays: the seed may be a node that was added again, and counting too few lock nodes could found a second lock. The `apply` that follows `node remove` deletes the seed.
- **Cost:** None.
- **Test:** `TestNewSeedKeepsItsCachedDrain`.
