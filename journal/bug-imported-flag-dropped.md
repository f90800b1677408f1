# Deleting `imported: true` let `shard create` fork the old log

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The field was deleted together with `private_key_file`. `apply` saw no change, and `shard create` signed an empty tree.
- **Cause:** Only the cluster file said that the key had signed.
- **Fix:** `init` and `apply` compare the field with the previous run, also after a restore of the keys, and need `--confirm SHARD` for its deletion.
- **Test:** `TestImportedFieldIsNotDeletedSilently`.
