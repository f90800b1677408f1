# A test assumed that n1 was the sequencer

**Found by** CI: `TestSecondLockOfCloneDoesNotFenceSequencer` waited for the clone of n3 to found a lock, which n2 did, as its name comes first.

**Cause.** The test cloned whichever node was the sequencer. A creation goes to the first standby that accepts the connection. The harness waited only for the
admin ports, which open before the peer ports, so a slow start of n1 and n2 gives n3 the shard. That follows from the code; the failed run's logs do not show the refused connections.

**Fix.** The test assigns its three roles, and asserts the sequencer. The harness creates shards once every node has started, which also covers other tests with that assumption.
