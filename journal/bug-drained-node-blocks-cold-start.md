# A drained sequencer node blocked a cold start

**Found by** an independent tester of outside evidence. With one of three sequencer nodes drained and another down, the comparison of evidence sources waited for both. No release had that comparison.

**Cause.** It counted every standby. **Fix.** It leaves out the drained ones.

**Elsewhere.** The search for a larger write set also waits for drained nodes. That stays: a restored table may list a later member as drained.

**Test.** `TestDrainedSequencerNodeDoesNotDelayColdStart` failed before.
