# `node drain` and `node remove` trusted an outdated `write_set_size`

- **Found by:** A review of the operator's tools, and confirmed by a unit test.
- **Symptom:** With a directory from before the growth to five, the guards permitted a drain that left four storage hosts. A removal also took its number of required copies from that directory.
- **Cause:** Only `node add` compared the directory's size with the nodes'.
- **Fix:** Both refuse if another running node has a larger size. A smaller one is harmless, and the leaving node's own is ignored.
- **Test:** `TestDrainAndRemovalRefuseAnOutdatedWriteSetSize`.
