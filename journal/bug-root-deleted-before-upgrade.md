# `apply` did not remove a root that a node had published before the upgrade

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A node died under f1036ee, and a root was deleted with `apply --skip`, which has no effect in that release. After the upgrade, the same command found nothing to do, and the root stayed accepted.
- **Cause:** The dead node's record has no revision, so its order is unknown, and only a new revision replaces it.
- **Fix:** The nodes report a revision beside which such files apply, and `apply` then installs a new one, without a restart.
- **Rejected:** Letting the nodes drop the record themselves. The same records result if the root was added, or a key blocked, on that host alone, and the host is restarting for its upgrade.
  The manual promises that such an edit applies, so only the operator can tell. The former expected failure demanded that decision from the nodes; it now asserts the report and the effect of the next revision.
- **Limits:** Until that `apply`, the root stays accepted, as it did before the upgrade, and `status` names the node.
- **Tests:** `TestApplyRemovesARootOfADeadNodeFromBeforeTheUpgrade`, `TestRootDeletedBeforeTheUpgradeIsRefusedBesideADeadNode`.
