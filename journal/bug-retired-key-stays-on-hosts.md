# A retired key stayed on the hosts

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** If the workstation's copy was destroyed first, 3 of 3 hosts kept the key.
- **Cause:** Bundles kept every copy whose original was missing.
- **Fix:** They keep only such log keys, and not the private key of a retired shard.
- **Elsewhere:** Renamed TLS keys and credentials stayed too, and are now deleted.
- **Cost:** None.
- **Test:** `TestKeyWithoutOriginalStaysUnlessRetired`, `TestRenamedFileLeavesTheBundle`.
