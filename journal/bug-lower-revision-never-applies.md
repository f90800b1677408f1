# Settings from an older key backup never applied

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** Bundles that `init` wrote from an older backup were copied by hand. Their `freeze_at` never applied. `status` advised `apply`, which found nothing to do.
- **Cause:** A write set ignores a lower revision, as it must. `apply` compared revisions only with the hosts' files, which the copy had replaced.
- **Fix:** `apply` also reads the revision of each shard's settings from the lock. If one is higher, it refuses and names `--replace-revision N`, which gives the bundles revision N+1. It does not do so unasked, because the directory is outdated. The runbook has the step for `init`.
- **Not changed:** `status` does not name the revisions. If the lock does not answer, the comparison is omitted, and the settings in force remain.
- **Cost:** One read of the lock per shard in each `apply`.
- **Test:** `TestApplySupersedesTheRevisionOfTheSettingsInForce`.
