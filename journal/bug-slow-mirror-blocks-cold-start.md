# A mirror with 450 ms of latency blocked a cold start forever

**Found by.** An independent tester of the connectors.

**Symptom.** The mirror returned 6 s after the nodes. A minute later the shard still signed nothing, although every request was answered.

**Cause.** The four requests of the conditional write probe ran within the 2 s of the claim, and each attempt began again.

**Fix.** The probe continues when its caller gives up. `recordTimeout` applies to each request. A claim, which is two requests, has 4 s, and the
takeover waits for a pending claim.

**Alternatives and other code.** Recording a checkpoint had one timeout for the probe, a read and a write. A larger `recordTimeout` would let a copy's
wait end before the original reaches the mirror. A mirror that needs over 2 s per request still counts as silent.

**Cost.** A claim that gets no answer is retried after 4 s instead of 2 s.

**Tests.** `TestHighLatencyMirrorGrantsClaimAndRecordsCheckpoint` and `TestColdStartCompletesTwoSlowClaims`. In the tester's script, the shard signed
4 s after the mirror returned.
