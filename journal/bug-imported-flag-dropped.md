# Deleting `imported: true` let `shard create` fork the old log

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The field was deleted together with `private_key_file`. `apply` saw no change, and `shard create` signed an empty tree.
- **Cause:** Only the cluster file said that the key had signed.
- **Fix:** `init` and `apply` record the field beside the key, as `log-keys/SHARD.imported`, and need `--confirm SHARD` for its deletion.
- **First attempt:** It compared only with `operator.yaml`. Another independent tester let the first `apply` be refused, which keeps the key and restores that file.
- **Tests:** `TestImportedFieldIsNotDeletedSilently`, `TestImportedFieldIsProtectedAfterARefusedApply`.
