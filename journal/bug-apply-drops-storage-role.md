# `apply` took the storage role from undrained nodes

- **Found by:** Independent testers of membership and of the operator's tools.
- **Symptom:** One edit moved `storage` to three new hosts. Up to 58 of 96 segments became unreadable, or the log stopped.
- **Cause:** No check compared running and new roles, and a node without the role is `serving` at once.
- **Fix:** `apply` takes the role only from a node whose drain is complete, by the predicate of `node drain`. `--allow-outage` does not override that. `status` no longer calls the repair of a segment without a copy automatic; that wording has no test.
- **Elsewhere:** `data_directory` and the `lock` role had the same gap. A majority of the lock's nodes must now keep the role.
- **Cost:** The change needs a drain first.
- **Test:** `TestStorageRoleIsRemovedOnlyAfterDrain`.
