# Old roots with a higher revision overrode newer ones

**Found by** an independent tester of the frontend. A blocked key got a receipt, and an added root a final 400. Both cases needed files that were installed without `apply`, while a node was down:
the other nodes ran f1036ee, which publishes no revision, or the operator's `revisions` file had been restored.

**Cause.** Roots followed the highest revision, so that a stopped node cannot keep a deleted root. A revision that has gone back is no longer an order.

**Fix.** Files of a lower revision are ignored only if they are known to have been replaced. A node whose files change, without a step back in the revision, publishes the hash of its former content;
a step forward also marks the content of every lower revision that it knows. Files of unknown order are united, as in f1036ee, and `status` reports that.

**Rejected.** Ordering the records by their publication would let a host that is restored with its old bundle accept a deleted root again. Always uniting the records without a revision would let a node that was stopped before the upgrade keep a root forever.

**Cost and limits.** One shared record for each replaced content; f1036ee passes these on without reading them. While files are united, a deletion waits for a higher revision. A bundle whose content was replaced before the upgrade
applies again if it is started, until the next revision. Content that was replaced once and returns with a lower revision is still ignored, which `status` reports.

**Tests.** `TestNewerFilesWithLowerRevisionApply` failed before. `TestReplacedFilesDoNotApplyAgain` covers both rejected rules.
