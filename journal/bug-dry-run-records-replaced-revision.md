# Open: a dry run records `--replace-revision`

- **Found by:** An independent tester of the check that compares the directory with the settings in force.
- **Symptom:** After `apply --dry-run --replace-revision 4`, the next `apply` installed the outdated directory's settings without that flag. Before that check existed, no flag was needed either.
- **Cause:** The revision is raised before the dry run ends, or the question is answered, so that the hosts' bundles differ and there is something to install.
- **Open:** No fix was tried. Raising it only after the confirmation, as for the hosts' revisions, needs the plan to count it as an action.
- **Test:** `TestApplySupersedesTheRevisionOfTheSettingsInForce` contains the expected failure.
