# A lagging mirror hid a current witness

**Found by.** An independent tester of the connectors.

**Symptom.** With one witness silent, a cold start waited although the other was 50 entries behind. Without the mirror it resumed.

**Cause.** Recency was judged on the merged head, which is the mirror's at equal sizes, so the rule for witnesses never applied.

**Fix.** Recency is judged for each source. Conflicts are still judged on the merged head.

**Alternatives and other code.** No other code judges recency.

**Cost.** None.

**Tests.** `TestCurrentWitnessReplacesSilentOneBesideLaggingMirror`. In the tester's script, the shard signed after 5 s. That script's mirror is 12 s behind, so its cold start
[now waits for `recover`](bug-cold-start-ahead-of-mirror-forks.md). The fix still applies beside a first mirror, and to `recover` itself.
