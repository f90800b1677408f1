# A returned sequencer served a cosigned checkpoint of its former term

**Found by** `TestReturnedSequencerServesNoCosignaturesOfItsFormerTerm`, once, on a busy machine. The shard had moved away and back within a second.

**Cause,** inferred from the code: the takeover cleared the cosignatures, and an attempt of the former term added one afterwards. Nothing else adds any.

**Fix.** After a clear, the collector accepts only checkpoints that are newer than all that it had seen.

**Test.** `TestAttemptOfFormerTermAddsNoCosignature` failed before.
