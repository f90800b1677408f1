# An import dropped `friendly_name`

Found by an earlier test of the manual, as a known issue.

**Symptom.** The shard's metadata had a new name after the cutover.

**Cause.** The name was always derived from the operator and the shard.

**Fix.** A shard has the optional field `friendly_name`, which `import describe` fills in.

**Related code, cost and limits.** Earlier releases do not know the field, so set it after the upgrade.

**Test.** `TestDescribedSettingsKeepFriendlyName`.
