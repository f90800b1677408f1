# A `freeze_at` that `apply` had reverted still froze the shard

- **Found by:** Two independent testers of the operator's tools.
- **Symptom:** An `apply` with a mistaken `freeze_at` was interrupted after two of four nodes, and one of those then left the write set. The next `apply` reverted the change and succeeded, but the shard froze.
- **Cause:** The other nodes needed no restart, so they still proposed their settings with revision 1. That is below the replicated revision, and looks like a restored file.
- **Fix:** A storage node follows the revision of its installed file, as long as that has the settings with which the node runs.
- **Rejected:** Restarting those nodes. `apply` plans its restarts before the mistaken settings need to have been replicated, and each restart costs a renewal.
- **Elsewhere:** `write_set_size` and the certificate requirements are in the same settings.
- **Test:** `TestRevertedFreezeTimeNeedsNoRestartOfUnchangedNodes`.
