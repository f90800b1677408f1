# A clone with its original's address kept running

**Found by** an independent tester of membership. The clone's network came up 6 s after its start. It later won a failover, and all nodes sent that shard's entries to the original.

**Cause.** Only the start probed the node's own address, and took silence for absence. The later checks ran only if the addresses differed.

**Fix.** A node probes the stored address whenever the record has another boot ID, and exits if another boot answers. The original reaches itself there, so it stays.
The same probe for each announcement was rejected: it would cost the lock nodes one more handshake per node in a cold start.

**Cost.** One probe before a restarted node registers.

**Test.** `TestCloneWithAddressOfItsOriginalExits` failed before.
