# The check after a gap halted a shard on its own generation

**Found by** an independent tester of outside evidence, with a proxy that timed the mirror's answers. After a failed claim, a cold start claimed two generations, and the shard halted permanently. No release had the check.

**Cause.** A submission started the check during the first claim. The mirror answered after the second, and was compared with the head from before it.

**Fix.** A term starts no check until its claim is granted; the claim is itself a contact with the mirror. Only a claim changes a term's generation, and a pending check prevents every other batch.

**Test.** `TestGapDuringInterruptedClaimHaltsNothing` failed before.
Its first version advanced every clock, and failed for the wrong reason: timestamps in the future.
