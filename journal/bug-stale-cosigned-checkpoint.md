# `checkpoint.witnessed` grew old while the witnesses were down

**Found by.** An independent tester of the connectors.

**Symptom.** The endpoint served a checkpoint that was 21 s old, although it promises one of the last 10 s.

**Cause.** Only a new cosignature discarded old checkpoints.

**Fix.** Every checkpoint that is offered to the witnesses does.

**Cost.** The endpoint answers 503 while no witness has cosigned for 10 s.

**Tests.** `TestCosignedCheckpointExpiresWhileWitnessIsDown`.
