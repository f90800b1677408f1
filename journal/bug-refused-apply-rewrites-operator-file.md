# A refused `apply` rewrote `operator.yaml`

- **Found by:** A developer of the operator's tools.
- **Symptom:** After "No host was changed", operator commands used the refused configuration.
- **Cause:** `apply` runs `init` before its checks, which need the new seeds and keys.
- **Fix:** If it changes no host, `apply` restores each operator directory's `operator.yaml`, public keys and copied files.
- **Elsewhere:** `--dry-run` and an unconfirmed run had the same effect, and restore them too.
- **Cost and limits:** Certificates are not restored, because they follow the CA. A run that is killed restores nothing. `init` alone still rewrites the directories.
- **Test:** `TestRefusedApplyKeepsTheOperatorFile`.
