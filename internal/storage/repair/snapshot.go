package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/placement"
)

// snapshot is an immutable result of reading the catalog.
type snapshot struct {
	view catalog.View
	// eligible has the nodes that may keep copies, including those that have just gone down.
	table, eligible placement.Table
	createdAt       time.Time

	redundancy topology.Redundancy
	// pending has the segments that need a task. Element i has those on i+1 live hosts, and the last those on more too.
	pending [placement.CopyCount]*roaring.Bitmap
}

// assessSegments sets redundancy and pending. Unless the nodes differ from those of previous,
// which may be nil, it examines only the segments whose holders have changed.
func (s *snapshot) assessSegments(previous *snapshot) {
	live := s.table.Filter(placement.IsLive)
	if previous == nil || !s.hasSameNodes(previous) {
		s.redundancy = MeasureRedundancy(s.view, live)
		s.pending = findPending(s.view, s.table, s.eligible)
		return
	}
	changed := findChanged(previous.view, s.view)
	changedView := restrictView(s.view, changed)
	before := live.MeasureHostCoverage(restrictView(previous.view, changed)).CountSegments(changed)
	after := live.MeasureHostCoverage(changedView).CountSegments(changed)
	s.redundancy[0] = countSegments(s.view)
	for hostCount := 1; hostCount <= placement.CopyCount; hostCount++ {
		s.redundancy[hostCount] = previous.redundancy[hostCount] - before[hostCount] + after[hostCount]
		s.redundancy[0] -= s.redundancy[hostCount]
	}
	s.pending = findPending(changedView, s.table, s.eligible)
	for i, pending := range s.pending {
		pending.Or(roaring.AndNot(previous.pending[i], changed))
	}
}

func (s *snapshot) hasSameNodes(other *snapshot) bool {
	isEquivalent := func(a, b topology.Node) bool {
		return a.Name == b.Name && a.Host == b.Host && a.Zone == b.Zone &&
			placement.IsLive(a) == placement.IsLive(b) && a.Draining == b.Draining && a.IsRebooting == b.IsRebooting
	}
	return slices.EqualFunc(s.table, other.table, isEquivalent) && slices.EqualFunc(s.eligible, other.eligible, isEquivalent)
}

func (s *snapshot) hasSameInput(other *snapshot) bool {
	return s.hasSameNodes(other) && maps.EqualFunc(s.view, other.view, catalog.Inventory.Equal)
}

// findChanged returns the segments whose holders differ between two views.
func findChanged(before, after catalog.View) *roaring.Bitmap {
	changed := roaring.New()
	for name, inventory := range after {
		if previous, isFound := before[name]; isFound {
			changed.Or(roaring.Xor(previous.Held, inventory.Held))
		} else {
			changed.Or(inventory.Held)
		}
	}
	for name, inventory := range before {
		if _, isFound := after[name]; !isFound {
			changed.Or(inventory.Held)
		}
	}
	return changed
}

// restrictView returns the held copies of segments.
func restrictView(view catalog.View, segments *roaring.Bitmap) catalog.View {
	restricted := catalog.View{}
	for name, inventory := range view {
		if inventory.Held.Intersects(segments) {
			restricted[name] = catalog.Inventory{Held: roaring.And(inventory.Held, segments), Lost: roaring.New()}
		}
	}
	return restricted
}

// MeasureRedundancy counts the segments in view, with live as the only nodes.
// An index that is absent below the highest one is a segment without copies.
func MeasureRedundancy(view catalog.View, live placement.Table) topology.Redundancy {
	all := roaring.New()
	all.AddRange(0, countSegments(view))
	return live.MeasureHostCoverage(view).CountSegments(all)
}

// countSegments returns the index after the highest one that a node holds or has lost.
func countSegments(view catalog.View) (segmentCount uint64) {
	for _, inventory := range view {
		for _, bitmap := range []*roaring.Bitmap{inventory.Held, inventory.Lost} {
			if !bitmap.IsEmpty() {
				segmentCount = max(segmentCount, uint64(bitmap.Maximum())+1)
			}
		}
	}
	return segmentCount
}

// findPending returns, like snapshot.pending, the segments that have a live copy, and are on
// fewer hosts or zones than the writable nodes allow or have a copy to remove.
func findPending(view catalog.View, table, eligible placement.Table) (pending [placement.CopyCount]*roaring.Bitmap) {
	live, writable := table.Filter(placement.IsLive), eligible.Filter(placement.IsLive)
	liveHosts := live.MeasureHostCoverage(view)
	keepers, keptView := listKeptCopies(view, table, eligible)
	all := keepers.MeasureHostCoverage(keptView).SelectBelow(liveHosts[0], writable.CountHosts())
	if zoneCount := writable.CountZones(); zoneCount > 1 {
		all.Or(keepers.MeasureZoneCoverage(keptView).SelectBelow(liveHosts[0], zoneCount))
	}
	if writable.CountHosts() == placement.CopyCount {
		all.Or(live.MeasureNodeCoverage(view)[placement.CopyCount])
	}
	for i := len(pending) - 1; i >= 0; i-- {
		pending[i] = liveHosts.SelectAtLeast(all, i+1)
		all.AndNot(pending[i])
	}
	return pending
}

// listKeptCopies returns the nodes whose copies need no replacement, and those copies. A drain
// does not wait for a reboot, so a rebooting node keeps no segment that a draining node has.
func listKeptCopies(view catalog.View, table, eligible placement.Table) (keepers placement.Table, keptView catalog.View) {
	isEligible := func(node topology.Node) bool {
		_, isFound := eligible.Find(node.Name)
		return isFound
	}
	rebooting := table.Filter(func(node topology.Node) bool {
		_, hasRecord := view[node.Name]
		return node.IsRebooting && hasRecord && !isEligible(node)
	})
	if len(rebooting) == 0 {
		return eligible, view
	}
	otherHosts := eligible.Filter(placement.IsLive).MeasureHostCoverage(view)
	draining := table.Filter(func(node topology.Node) bool { return node.Draining && placement.IsLive(node) }).MeasureNodeCoverage(view)
	keptView = maps.Clone(view)
	for _, node := range rebooting {
		kept := catalog.NewInventory()
		for otherCount := range placement.CopyCount {
			if node.KeepsCopy(otherCount) {
				kept.Held = draining.SelectBelow(otherHosts.SelectAtLeast(view[node.Name].Held, otherCount), 1)
				break
			}
		}
		keptView[node.Name] = kept
	}
	return table.Filter(func(node topology.Node) bool { return node.IsRebooting || isEligible(node) }), keptView
}
