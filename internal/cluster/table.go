package cluster

import (
	"cmp"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// announcement is a boot that a node reported directly. It overrides the
// node's record while the record describes another boot.
type announcement struct {
	bootID  BootID
	address string
	expiry  time.Time
}

// row is all that is known about one node.
type row struct {
	// A record with revision 0 comes from the seeds, the cache file, or a lock
	// that has lost it since.
	record
	// registerBy is when a node that the lock has no record of becomes down.
	// It is zero until the lock has been read.
	registerBy time.Time
	// wasDown means that the cache file listed the node as down, so it gets no further time to register.
	wasDown   bool
	announced announcement
	// needsRewrite means that the lock's record lacks an operator's decision that this one has.
	needsRewrite bool
}

// resolve returns the node as consumers see it, and its boot ID.
func (r row) resolve(now time.Time) (topology.Node, BootID) {
	node := r.Node
	if r.revision == 0 && node.State != topology.StateDown {
		node.State = topology.StateRecovering
		if !r.registerBy.IsZero() && (r.wasDown || now.After(r.registerBy)) {
			node.State = topology.StateDown
		}
	}
	if r.announced.bootID == r.BootID || !now.Before(r.announced.expiry) {
		// A time in the future shows a wrong clock, which must not defer the repair for long.
		isRecent := now.Sub(r.DownSince).Abs() < topology.RebootAllowance
		node.IsRebooting = node.State == topology.StateDown && isRecent && !node.Draining && node.Fault == ""
		return node, r.BootID
	}
	node.Address, node.State, node.ProtocolVersion = r.announced.address, topology.StateRecovering, 0
	return node, r.announced.bootID
}

// hasLostDrain reports whether the lock lacks the record of a drained node, and the node has not registered in time.
func (r row) hasLostDrain(now time.Time) bool {
	return r.revision == 0 && r.DrainCount > 0 && r.Draining && !r.registerBy.IsZero() && now.After(r.registerBy)
}

// table merges the sources of membership. It performs no I/O.
type table map[topology.NodeName]row

// applyRecord trusts a change of a record that had every known decision. The whole table may instead
// come from a restored lock, and the first record in an emptied lock from a node with a stale cache.
func (t table) applyRecord(next record, isWholeTable bool) {
	previous := t[next.Name]
	updated := row{record: next}
	if isWholeTable || previous.DrainCount > 0 && (previous.revision == 0 || previous.needsRewrite) {
		updated.record, updated.needsRewrite = previous.mergeDecisions(next)
	}
	if next.BootID == previous.BootID {
		updated.announced = previous.announced
	}
	t[next.Name] = updated
}

// applyCachedRecord adds a seed or a cached node. Its state may be of any age, so it counts only once the lock lacks a record.
func (t table) applyCachedRecord(cached record) {
	wasDown := cached.State == topology.StateDown
	cached.State = topology.StateRecovering
	t.applyRecord(cached, false)
	updated := t[cached.Name]
	updated.wasDown = wasDown
	t[cached.Name] = updated
}

// invalidateRecords precedes a complete read of the lock. Nodes that it lacks stay
// known, and have until registerBy to register.
func (t table) invalidateRecords(registerBy time.Time) {
	for name, known := range t {
		if known.registerBy.IsZero() {
			known.revision, known.registerBy = 0, registerBy
			t[name] = known
		}
	}
}

// listNodes returns the nodes sorted by name, with self in place of its own row.
func (t table) listNodes(self topology.Node, now time.Time) []topology.Node {
	nodes := append(make([]topology.Node, 0, len(t)+1), self)
	for _, known := range t {
		if !known.Removed && known.Name != self.Name {
			node, _ := known.resolve(now)
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, func(a, b topology.Node) int { return cmp.Compare(a.Name, b.Name) })
	return nodes
}

func equalNodes(a, b topology.Node) bool {
	return a.Name == b.Name && a.Host == b.Host && a.Zone == b.Zone && slices.Equal(a.Roles, b.Roles) &&
		a.Address == b.Address && a.State == b.State && a.Draining == b.Draining && a.FreeBytes == b.FreeBytes && a.Fault == b.Fault &&
		a.IsRebooting == b.IsRebooting && slices.Equal(a.LogIDPrefixes, b.LogIDPrefixes) && a.ArchiveDigest == b.ArchiveDigest && a.ProtocolVersion == b.ProtocolVersion
}
