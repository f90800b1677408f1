# Two slow witnesses never cosigned the same checkpoint

**Found by.** An independent tester of the connectors.

**Symptom.** Two witnesses took 1.2 s each. After one late answer, 40 of 40 reads of `checkpoint.witnessed` had one cosignature.

**Cause.** A busy source skips a checkpoint, and nothing aligned the witnesses again.

**Fix.** No witness skips every fourth checkpoint: a busy one gets it next.

**Alternatives and other code.** Waiting for the slowest witness would make the others lag. The mirror always gets the newest checkpoint.

**Cost.** A slow witness lags by up to one more of its round trips.

**Tests.** `TestSlowWitnessesOutOfPhaseGetCommonCheckpoints`.
