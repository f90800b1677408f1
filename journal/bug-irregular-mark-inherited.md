# After one edit on the hosts, an outdated bundle could bring a deleted root back

- **Found by:** A review of [the order of roots](bug-revision-ignores-newer-files.md), and confirmed by a unit test.
- **Symptom:** The roots were once edited on the hosts. Later, a stopped node got a revision that the next `apply` replaced and skipped. When it started, every node accepted that revision's root.
- **Cause:** Files that follow files of unknown order had an unknown order too, through any number of revisions.
- **Fix:** They inherit that only while their revision is below the highest one, as after a restore of `revisions`.
- **Elsewhere:** Blocked keys are in the same records.
- **Test:** `TestUnpublishedOlderRevisionDoesNotApplyAfterAnEditOnTheHosts`.
