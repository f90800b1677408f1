# `init` wrote unparsable files for a value that starts with `? `

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With `zone: "? x"` or `operator_name: "? x"`, `init` succeeded, and loading `config.yaml` failed with "mapping value is not allowed in this context".
- **Cause:** The YAML encoder does not quote the value, and `? ` introduces a mapping key.
- **Fix:** `config.Encode` quotes each string that starts with `?`.
- **Elsewhere:** `operator.yaml` and `shard-settings` use it too. A retirement record has no free text.
- **Cost:** None.
- **Test:** `TestValueWithYAMLKeyIndicatorGivesReadableFiles`.
