# A node stayed `recovering` after its problem had ended

**Found by** independent testers of the commit path and of membership, in three ways: a member booted and died while another was paused; a sixth node was
briefly a standby after a power cut; `recover` was given a shard that is not created. `status` then advised `recover` for a working log, and `node wait` timed out.

**Cause.** Only a completed takeover, or a standby that saw a sequencer, cleared a shard's problem.

**Fix.** A problem ends with its condition: a serving term that needs no renewal has none, and neither has a node that is no standby. A shard that is not created gets none.
A fork is set again at every event, so it stays visible. Every other caller of `setProblem` was checked.

Clearing the problem of every shard without a known head was tried first. It would have hidden a lock record with an invalid MAC.

**Tests.** `TestProblemOfSequencerEndsWithoutRenewal`, `TestProblemEndsWhenNodeIsNoStandby` and `TestRecoverOfUncreatedShardLeavesNoProblem` failed before.
