package machine

import (
	"fmt"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// prepareGenesisRecord sets t.record.Head for a shard that neither the lock nor storage knows.
func (t *term) prepareGenesisRecord(silent []topology.Node) error {
	if t.latestHead.IsCreated() {
		return fmt.Errorf("%w in storage but not in the lock; run `tilelog recover`", ErrAlreadyExists)
	}
	writeSet := t.selectWriteSet(nil)
	t.probePeers(writeSet, func() bool { return writeSet.Count(t.machine.isReachable) == len(writeSet) })
	if count := writeSet.Count(t.machine.isReachable); count < t.getSettings().WriteSetSize {
		return fmt.Errorf("a new shard needs storage nodes on %d hosts, but %d answer", t.getSettings().WriteSetSize, count)
	}
	// If the lock was rolled back, only a majority of a write set need know the shard.
	if hostCount := topology.CountHosts(silent); hostCount >= writeSet.Majority() {
		return fmt.Errorf("storage nodes on %d hosts do not answer node %s, and the limit is %d, because they might hold a shard with this key that the lock has lost; "+
			"start or reconnect them, or, if the key has never signed, stop them and run `tilelog node remove`: %v", hostCount, t.machine.Name, writeSet.Majority()-1, topology.ListNames(silent))
	}
	t.record.Head = t.newGenesisHead(writeSet)
	return nil
}
