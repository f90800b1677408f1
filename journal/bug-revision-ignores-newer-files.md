# Old roots with a higher revision overrode newer ones

**Found by** an independent tester of the frontend. A blocked key got a receipt, and an added root a final 400. Both cases needed files that were installed without `apply`, while a node was down:
the other nodes ran f1036ee, which publishes no revision, or the operator's `revisions` file had been restored.

**Cause.** Roots followed the highest revision, so that a stopped node cannot keep a deleted root. A revision that has gone back is no longer an order.

**Fix.** Files of a lower revision still apply, united with the highest as in f1036ee, if their order is unknown: they have no revision, or a node changed to them without a step forward in its revision, or from such files.
That ends once they are known to have been replaced. A node whose files change without a step back publishes the hash of its former content, and a step forward also marks the content of every lower revision that it knows. `status` reports a union.

**First attempt.** It united all files that were not known to have been replaced. Another independent tester let `apply` fail on a stopped node and skipped it in the next run. When that node started, every node accepted a deleted root.

**Rejected.** Ordering the records by their publication would let a host that is restored with its old bundle accept a deleted root again. Always uniting the records without a revision would let a node that was stopped before the upgrade keep a root forever.

**Cost and limits.** Up to two shared records for each changed content; f1036ee passes these on without reading them. While files are united, a deletion waits for a higher revision.
Content that was replaced once and returns with a lower revision is still ignored, as are a restored directory's files on nodes that step forward to them. `status` reports both.

**Tests.** `TestNewerFilesWithLowerRevisionApply` and `TestUnpublishedOlderRevisionDoesNotApply` failed before their fixes. `TestReplacedFilesDoNotApplyAgain` covers both rejected rules.

**Later.** Two more cases kept a deleted root: [a node that died before the upgrade](bug-root-deleted-before-upgrade.md), and [an earlier edit on the hosts](bug-irregular-mark-inherited.md).
