# Open: old roots with a higher revision override newer ones

**Found by** an independent tester of the frontend. A blocked key got a receipt, and an added root a final 400. Both cases need files that were installed without `apply`, while a node was down:
the other nodes ran f1036ee, which publishes no revision, or the operator's `revisions` file had been restored.

**Cause.** Roots follow the highest revision, so that a stopped node cannot keep a deleted root. A revision that has gone back is no longer an order.

**Not fixed.** The rule stays, because the bug that it ended needed only plain use. Uniting the records without a revision would let a node that was stopped before the upgrade keep a root forever.
Ordering the records by their publication in the lock was not tried.

**Test.** `TestNewerFilesWithLowerRevisionApply` is an expected failure.
