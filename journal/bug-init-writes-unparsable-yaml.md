# `init` writes unparsable files for a value that starts with `? ` (open)

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With `zone: "? x"` or `operator_name: "? x"`, `init` succeeds, and loading `config.yaml` fails with "mapping value is not allowed in this context".
- **Cause:** The YAML encoder does not quote the value, and `? ` introduces a mapping key.
- **Fix:** None was attempted. The operator chooses another value.
- **Test:** `TestValueWithYAMLKeyIndicatorGivesReadableFiles` is an expected failure.
