# A copy signed after its generation claim had failed

**Found by.** An independent tester of the connectors.

**Symptom.** Two copies of a cluster started while the mirror's record was restored or absent. The mirror refused one, which took over a second later.
Both issued index 1. With every PUT failing, both signed without a claim.

**Cause.** A cold start took any generation above the mirror's for an interrupted one, also the lock's own. Its first head then had the lock's
generation and recovered the members, so the next takeover looked like an ordinary failover.

**Fix.** The lock's generation is never treated as interrupted. A head that does complete an interrupted generation has `IsGenerationInterrupted`, and
a takeover that adopts it asks the mirror.

**Alternatives and other code.** The first rule alone fails if the lock is stale during the cold start and is rolled forward afterwards, as when a
lock member joins with a later record. The flag alone is ignored by a standby of the previous release. Asking at every failover would make failovers
depend on the mirror. `model/generations.pml` has neither a lock nor failovers, so it does not cover this rule.

**Cost.** One optional field in the head.

**Tests.** `TestFailedClaimFromRestoredMirrorSignsNothing`; all four cases failed before. The tester's script passes in its three modes.
