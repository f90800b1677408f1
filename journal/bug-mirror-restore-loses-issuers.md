# A restored mirror caught up without its issuers

**Found by.** An independent tester of the connectors.

**Symptom.** After the bucket was restored from a backup, its checkpoint caught up, but 9 of 18 issuers were absent. The shard could not be rebuilt
from it.

**Cause.** The cache of uploaded issuers lasted as long as the process.

**Fix.** The cache is emptied whenever the uploader reads the bucket's state. For buckets that are already incomplete, each sequencer process reads
the shard's issuers once from a member, and uploads those that the bucket lacks.

**Alternatives and other code.** Two more beliefs outlived a restore. A rebuilt shard has no new checkpoint, so it sent no request; it now reads the
state each second. A restore during a long upload left the checkpoint's tag unchanged, and so left a gap; the progress record now changes by
compare-and-swap. A backup that is taken and restored within one step, without any request failing, remains undetected. Uploading everything again
would have repaired old buckets too, at the size of the whole shard.

**Cost.** Once per process and shard, a read of the unsealed tail at 2 MB/s and one GET per issuer. Two GETs per second for a rebuilt shard.

**Tests.** `TestRestoredBucketGetsItsIssuersAgain`, `TestUnchangedCheckpointRefillsRestoredBucket`, `TestRestoreDuringLongUploadLeavesNoGap`,
`TestIssuerRepairCoversSealedEntriesAndTailOnce`, and `TestMirrorWithMissingIssuerIsRepaired` on real processes.
