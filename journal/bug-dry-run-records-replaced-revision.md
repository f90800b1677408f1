# A dry run recorded `--replace-revision`

- **Found by:** An independent tester of the check that compares the directory with the settings in force.
- **Symptom:** After `apply --dry-run --replace-revision 4`, the next `apply` installed the outdated directory's settings without that flag. Before that check existed, no flag was needed either.
- **Cause:** The revision was raised before the dry run ended, or the question was answered, so that the hosts' bundles differed and there was something to install.
- **Fix:** The plan uses the raised number in memory, and the directory records it only after the confirmation. The revision that replaces roots of unknown order had the same flaw, and takes the same path.
- **Test:** `TestApplySupersedesTheRevisionOfTheSettingsInForce` contained the expected failure.
