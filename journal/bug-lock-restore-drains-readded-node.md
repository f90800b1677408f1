# A restored lock drained a node that had been removed and added again

**Found by** an independent tester of the core, as a gap in [the fix for restored locks](bug-lock-restore-reverts-membership.md).

**Cause.** A removal resets the count of drains, so the restored record had the higher one. **Fix.** Decisions are ordered by the count of removals, and then of drains.

**Test.** `TestRestoreOfLockDoesNotDrainNodeThatWasAddedAgain` failed before.
