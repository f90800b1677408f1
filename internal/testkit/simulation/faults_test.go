package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

const year = 365 * 24 * time.Hour

// injector applies random faults. Only stale disks and wrong clocks are limited,
// to f nodes each.
type injector struct {
	*world
	faults    []fault
	snapshots map[topology.NodeName][]*vfs.MemFS
	// staleSince holds the latest head at the time that a node's disk became stale.
	staleSince map[topology.NodeName]protocol.Head
	latestHead protocol.Head
	// isPastF allows any number of stale disks, all of which the marker detects.
	isPastF bool
	// hasIntactRing allows any number too, which nothing need detect.
	hasIntactRing bool
	isHealed      bool
	// hasElections makes the sequencer the lock's leader, so that each of its faults stalls the lock.
	hasElections bool
}

type fault struct {
	name  string
	apply func(*injector, *host)
}

var allFaults = []fault{
	{"crash", func(i *injector, h *host) { h.crash(); i.undoLater(h.start) }},
	{"long outage", func(i *injector, h *host) { h.crash(); i.schedule(12*time.Second, h.start) }},
	{"power loss", (*injector).cutPower},
	{"power loss everywhere", func(i *injector, _ *host) {
		for _, h := range i.hosts {
			i.cutPower(h)
		}
	}},
	{"pause", func(i *injector, h *host) {
		h.pausedUntil = max(h.pausedUntil, i.elapsed+i.drawDuration(6*time.Second))
	}},
	{"partition", func(i *injector, h *host) {
		i.setPartition(true, h, i.hosts...)
		i.undoLater(func() { i.setPartition(false, h, i.hosts...) })
	}},
	{"one-way partition", func(i *injector, h *host) {
		link := [2]*host{h, drawElement(i.world, i.hosts)}
		i.network.isBlocked[link] = true
		i.undoLater(func() { delete(i.network.isBlocked, link) })
	}},
	{"lock unreachable", func(i *injector, h *host) {
		h.isLockBlocked = true
		i.undoLater(func() { h.isLockBlocked = false })
	}},
	{"lock rollback", func(i *injector, _ *host) { i.lock.value = drawElement(i.world, i.lock.history) }},
	{"lock split", func(i *injector, h *host) {
		h.staleLock = &lock{value: i.lock.value}
		i.undoLater(func() { h.staleLock = nil })
	}},
	{"spurious takeover", func(_ *injector, h *host) {
		if h.isRunning() {
			h.process.machine.TakeOver(shardName, h.getStatus().Epoch, false, func(error) {})
		}
	}},
	{"drain", func(i *injector, h *host) {
		i.nodes = slices.Clone(i.nodes)
		node := &i.nodes[h.name[0]-'A']
		node.Draining = !node.Draining
	}},
	{"disk fault", func(i *injector, h *host) { h.writesUntilFault = 1 + i.random.IntN(6) }},
	{"crash before fsync", func(i *injector, h *host) {
		h.writesUntilFault = 1 + i.random.IntN(6)
		h.onDiskFault = func() { h.crashBeforeSync(); i.undoLater(h.start) }
	}},
	{"slow disk", func(i *injector, h *host) {
		h.maxSyncDelay = 3 * time.Second
		i.undoLater(func() { h.maxSyncDelay = 0 })
	}},
	{"wrong clock", func(i *injector, h *host) {
		if int(h.name[0]-'A') < i.writeSetSize/2 {
			h.clockOffset = drawElement(i.world, []time.Duration{-year, 0, year})
		}
	}},
	{"rollback", func(i *injector, h *host) { i.replaceDisk(h, drawElement(i.world, i.snapshots[h.name])) }},
	{"wipe", func(i *injector, h *host) { i.replaceDisk(h, vfs.NewCrashableMem()) }},
	{"bit flip", func(i *injector, h *host) {
		if !i.isPastF && i.markStale(h) {
			h.flipBit()
			// Until a restart the damage may be latent, so the disk stays stale.
			i.staleSince[h.name] = protocol.Head{Epoch: protocol.Epoch{Counter: 1 << 62}}
		}
	}},
	{"clone", (*injector).startClone},
	{"route change", func(_ *injector, h *host) { h.usesClones = !h.usesClones }},
}

// newInjector enables a random subset of the faults, so that some seeds repeat a
// few kinds often.
func newInjector(w *world) *injector {
	i := &injector{
		world: w, snapshots: map[topology.NodeName][]*vfs.MemFS{}, staleSince: map[topology.NodeName]protocol.Head{},
		isPastF: w.drawChance(0.05), faults: []fault{drawElement(w, allFaults)}, latestHead: w.hosts[0].getStatus().Head,
	}
	for _, f := range allFaults {
		if w.drawChance(0.4) {
			i.faults = append(i.faults, f)
		}
	}
	for _, h := range w.hosts {
		i.takeSnapshot(h)
	}
	w.drawSyncDelays()
	w.network.faultRate = drawElement(w, []float64{0, 0.005, 0.03, 0.08})
	rateAtProtocolSteps := drawElement(w, []float64{0, 0.02, 0.15})
	w.network.onResponse = func(m message, response *protocolpb.Response) {
		if len(m.getAppend().GetHead()) > 0 && response.Refusal == protocolpb.Refusal_REFUSAL_NONE {
			i.recordAcceptance(m.to)
		}
		if m.request.GetFence() != nil && w.drawChance(rateAtProtocolSteps) || m.getAppend() != nil && w.drawChance(rateAtProtocolSteps/8) {
			i.injectFault(drawElement(w, []*host{m.from, m.to, drawElement(w, w.hosts)}))
		}
	}
	return i
}

func (i *injector) injectFault(h *host) {
	if !i.isHealed && slices.Contains(i.hosts, h) {
		f := drawElement(i.world, i.faults)
		i.tracef("FAULT %s: %s", h.name, f.name)
		wasSequencer := h == i.findSequencer()
		f.apply(i, h)
		if wasSequencer && i.hasElections {
			i.lock.leaderlessUntil = max(i.lock.leaderlessUntil, i.elapsed+400*time.Millisecond+i.drawDuration(3*time.Second))
		}
	}
}

func (i *injector) undoLater(undo func()) { i.schedule(i.drawDuration(6*time.Second), undo) }

func (i *injector) takeSnapshot(h *host) {
	i.snapshots[h.name] = append(i.snapshots[h.name], h.snapshotDisk())
}

func (i *injector) cutPower(h *host) {
	h.restoreDisk(h.disk)
	i.undoLater(h.start)
}

// markStale reports whether the fault model allows h's disk to become stale.
func (i *injector) markStale(h *host) bool {
	if _, isStale := i.staleSince[h.name]; !isStale && !i.isPastF && !i.hasIntactRing && len(i.staleSince) >= i.writeSetSize/2 {
		return false
	}
	if i.latestHead.IsAfter(i.staleSince[h.name]) {
		i.staleSince[h.name] = i.latestHead
	}
	return true
}

func (i *injector) countCopies(name topology.NodeName) int {
	return len(slices.DeleteFunc(slices.Clone(i.hosts), func(h *host) bool { return h.name != name }))
}

// recordAcceptance ends a node's staleness once its only copy holds a new head.
func (i *injector) recordAcceptance(h *host) {
	head := h.getReplica().Head()
	if head.IsAfter(i.latestHead) {
		i.latestHead = head
	}
	maps.DeleteFunc(i.staleSince, func(name topology.NodeName, since protocol.Head) bool {
		return name == h.name && head.IsAfter(since) && i.countCopies(name) == 1
	})
}

func (i *injector) replaceDisk(h *host, disk *vfs.MemFS) {
	if i.markStale(h) {
		h.restoreDisk(disk)
		h.wasCopied = i.isPastF || i.drawChance(0.3)
		i.undoLater(h.start)
	}
}

func (i *injector) startClone(h *host) {
	if i.isPastF || i.countCopies(h.name) > 1 || !i.markStale(h) {
		return
	}
	i.checker.allowsStaleReads = i.hasIntactRing
	clone := i.addClone(h)
	for _, other := range i.hosts {
		other.usesClones = other == clone || other != h && i.drawChance(0.5)
	}
	i.schedule(i.drawDuration(20*time.Second), func() {
		if i.countCopies(h.name) > 1 {
			i.markStale(h)
			i.removeHost(drawElement(i.world, []*host{h, clone}))
		}
	})
}

func (w *world) addClone(original *host) *host {
	clone := &host{world: w, name: original.name, disk: original.snapshotDisk(), usesClones: true}
	w.hosts = append(w.hosts, clone)
	clone.start()
	return clone
}

func (w *world) removeHost(removed *host) {
	removed.crash()
	w.hosts = slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h == removed })
}

// heal ends every fault.
func (i *injector) heal() {
	i.tracef("HEAL")
	i.isHealed, i.network.faultRate = true, 0
	clear(i.network.isBlocked)
	for _, h := range i.hosts {
		h.isLockBlocked, h.staleLock, h.writesUntilFault = false, nil, 0
		if i.countCopies(h.name) > 1 {
			i.removeHost(h)
		}
		h.start()
	}
}
