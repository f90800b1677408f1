# A refused `apply` rewrites `operator.yaml` (open)

- **Found by:** A developer of the operator's tools.
- **Symptom:** After "No host was changed", operator commands use the refused configuration.
- **Cause:** `apply` runs `init` before its checks.
- **Fix:** None was attempted. The operator reverts `cluster.yaml` and runs `tilelog init`.
- **Test:** `TestRefusedApplyKeepsTheOperatorFile` is an expected failure.
