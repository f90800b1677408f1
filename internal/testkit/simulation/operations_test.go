package simulation

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

// operator applies a random sequence of long outages, restores and commands. Unlike an
// injector, it learns that a disk is no longer stale only from the node's own readiness.
type operator struct {
	*world
	// startCreation creates or imports the shard.
	startCreation func(*host, func(error))
	backups       []backup
	// staleHosts have been restored, and have not been ready since.
	staleHosts map[*host]bool
	// hadMirrorOutage permits a cold start to wait for an operator.
	hadMirrorOutage bool
	// hasOpenRing allows any number of stale disks, and isBucketRestored none.
	hasOpenRing, isBucketRestored bool
}

// backup is the whole cluster at one instant.
type backup struct {
	record   []byte
	writeSet protocol.WriteSet
	nodes    []topology.Node
	disks    map[*host]*vfs.MemFS
}

type operation struct {
	name  string
	apply func(*operator, *host)
}

var allOperations = []operation{
	{"outage", func(o *operator, h *host) { o.endSomeOutages(); h.crash() }},
	{"consecutive outages", func(o *operator, h *host) {
		o.endSomeOutages()
		o.obtainReceipts(1, 2*time.Second)
		h.crash()
		o.runFor(11 * time.Second) // The member is replaced, or the write set shrinks.
		o.takeBackup()
		drawElement(o.world, o.hosts).crash()
		h.start()
	}},
	{"isolation", func(o *operator, h *host) { o.endSomeOutages(); o.setPartition(true, h, o.hosts...) }},
	{"restart", func(_ *operator, h *host) { h.restart() }},
	{"drain", func(o *operator, _ *host) {
		order := o.random.Perm(len(o.nodes))
		if members := o.getLockRecord().Head.Membership.Current; o.drawChance(0.5) { // Replace as many members as possible.
			isMember := func(index int) bool { return slices.Contains(members, o.nodes[index].Name) }
			sort.SliceStable(order, func(i, j int) bool { return !isMember(order[i]) && isMember(order[j]) })
		}
		o.nodes = slices.Clone(o.nodes)
		for rank, index := range order {
			o.nodes[index].Draining = rank >= o.writeSetSize
		}
	}},
	{"restore", func(o *operator, h *host) { o.restoreHost(h, o.drawBackup()); h.start() }},
	{"rolling restore", func(o *operator, _ *host) {
		o.endSomeOutages()
		o.restoreInTurn(o.hosts, o.drawBackup())
	}},
	{"power loss", func(o *operator, _ *host) { o.cutAllPower(); o.endSomeOutages() }},
	{"power loss and restore", func(o *operator, h *host) {
		restored := o.drawBackup()
		o.cutAllPower()
		o.restoreLock(restored)
		o.restoreHost(h, restored)
		o.restoreHost(drawElement(o.world, o.hosts), restored)
		o.endSomeOutages()
	}},
	{"cold start of a former write set", (*operator).startFormerWriteSet},
	{"lock restore", func(o *operator, _ *host) { o.restoreLock(o.drawBackup()) }},
	{"lock wipe", func(o *operator, _ *host) { o.lock.value = nil }},
	{"repeated creation", func(o *operator, h *host) { o.runWithinFaultModel(h, o.startCreation) }},
	{"configuration drift", func(o *operator, _ *host) {
		drifted := protocol.Settings{Revision: 9, WriteSetSize: drawElement(o.world, []int{1, 3, 5}), FreezeTime: ct.Timestamp(o.random.IntN(2))}
		if o.checker.receiptCount > 0 { // Before the creation, no file is the wrong one.
			configureHosts(drifted, drawElement(o.world, o.hosts[:o.writeSetSize/2]))
		}
	}},
	{"mirror outage", func(o *operator, _ *host) {
		if o.mirror != nil {
			o.mirror.isDown, o.hadMirrorOutage = !o.mirror.isDown, true
		}
	}},
}

func (o *operator) takeBackup() {
	taken := backup{o.lock.value, o.getLockRecord().Head.Membership.Current, slices.Clone(o.nodes), map[*host]*vfs.MemFS{}}
	for _, h := range o.hosts {
		taken.disks[h] = h.snapshotDisk()
	}
	o.backups = append(o.backups, taken)
}

// drawBackup favors the previous write set, so that separate restores return to the same one.
func (o *operator) drawBackup() backup {
	if o.drawChance(0.5) {
		return o.findFormerBackup()
	}
	return drawElement(o.world, o.backups)
}

// findFormerBackup returns the last backup of another write set than the lock's, or else the first after the creation.
func (o *operator) findFormerBackup() backup {
	current := o.getLockRecord().Head.Membership.Current
	for _, candidate := range slices.Backward(o.backups) {
		if len(candidate.writeSet) > 0 && !slices.Equal(candidate.writeSet, current) {
			return candidate
		}
	}
	return o.backups[1]
}

func (o *operator) restoreInTurn(hosts []*host, restored backup) {
	for _, h := range hosts {
		o.restoreHost(h, restored)
		h.start()
		if !o.runUntil(2*time.Second, func() bool { return h.process.isReady }) {
			return
		}
	}
}

// startFormerWriteSet restores the lock and as many members of the previous write set as the
// fault model allows. After a power loss, that set starts before the other hosts.
func (o *operator) startFormerWriteSet(*host) {
	restored, current := o.findFormerBackup(), o.getLockRecord().Head.Membership.Current
	o.restoreInTurn(slices.DeleteFunc(slices.Clone(o.hosts), func(h *host) bool {
		return !h.isRunning() || !slices.Contains(restored.writeSet, h.name) || slices.Contains(current, h.name)
	}), restored)
	o.cutAllPower()
	o.restoreLock(restored)
	for _, index := range o.random.Perm(len(o.hosts)) {
		if h := o.hosts[index]; slices.Contains(restored.writeSet, h.name) {
			if slices.Contains(current, h.name) {
				o.restoreHost(h, restored)
			}
			h.start()
		}
	}
	o.obtainReceipts(1, 2*time.Second)
	o.endSomeOutages()
}

// isWithinFaultModel reports whether at most f hosts are stale or satisfy isFailed.
func (o *operator) isWithinFaultModel(isFailed func(*host) bool) bool {
	o.forgetReadyHosts()
	return len(slices.DeleteFunc(slices.Clone(o.hosts), func(h *host) bool { return !o.staleHosts[h] && !isFailed(h) })) <= o.writeSetSize/2
}

func (o *operator) forgetReadyHosts() {
	maps.DeleteFunc(o.staleHosts, func(h *host, _ bool) bool { return h.process != nil && h.process.isReady })
}

func (o *operator) restoreHost(h *host, restored backup) {
	if o.isBucketRestored || !o.hasOpenRing && !o.isWithinFaultModel(func(other *host) bool { return other == h }) {
		return
	}
	disk := restored.disks[h]
	if o.drawChance(0.2) {
		disk = vfs.NewCrashableMem()
	}
	o.tracef("%s is restored", h.name)
	h.restoreDisk(disk)
	h.wasCopied, o.staleHosts[h] = o.drawChance(0.2), true
}

// restoreLock also restores the membership table, which the lock holds.
func (o *operator) restoreLock(restored backup) {
	o.lock.value, o.nodes = restored.record, slices.Clone(o.nodes)
	for i, node := range restored.nodes {
		o.nodes[i].Draining = node.Draining
	}
}

func (o *operator) cutAllPower() {
	o.forgetReadyHosts()
	for _, h := range o.hosts {
		h.restoreDisk(h.disk)
	}
}

func (o *operator) endSomeOutages() {
	skippedIndex := o.random.IntN(len(o.hosts) + 2)
	for index, h := range o.hosts {
		if index != skippedIndex {
			o.setPartition(false, h, o.hosts...)
			h.start()
		}
	}
}

// runWithinFaultModel runs a command for which the hosts that h cannot reach count among the f.
func (o *operator) runWithinFaultModel(h *host, start func(*host, func(error))) {
	isAbsent := func(other *host) bool { return !other.isRunning() || o.network.isBlocked[[2]*host{h, other}] }
	if !h.isRunning() || !o.hasOpenRing && !o.isWithinFaultModel(isAbsent) {
		return
	}
	faultRate := o.network.faultRate
	o.network.faultRate = 0 // A lost message would exclude a further host.
	if faultRate > 0 {
		o.runFor(1200 * time.Millisecond)
	}
	err := o.runCommand(func(done func(error)) { start(h, done) })
	o.tracef("command on %s: %v", h.name, err)
	if _, advice, found := strings.Cut(fmt.Sprint(err), "if this cluster has never served it, stop node "); found && o.checker.receiptCount == 0 {
		member := h.resolveName(topology.NodeName(advice[:1]))
		o.restoreHost(member, backup{disks: map[*host]*vfs.MemFS{member: vfs.NewCrashableMem()}})
		member.wasCopied = false
		member.start()
	}
	o.network.faultRate = faultRate
}

func startRecovery(h *host, done func(error)) {
	h.process.machine.Recover(shardName, machine.Recovery{}, done)
}

// runStep applies one operation, and continues before, during or after the cluster's reaction to it.
func (o *operator) runStep(step operation) {
	h := drawElement(o.world, o.hosts)
	o.expect(o.hadMirrorOutage || !o.isHistoryUnverified(), "no wait for an operator with a healthy mirror")
	o.takeBackup()
	o.forgetReadyHosts()
	o.tracef("OPERATION %s: %s", h.name, step.name)
	step.apply(o, h)
	if o.drawChance(0.25) {
		o.runFor(o.drawDuration(2 * time.Second))
		return
	}
	if !o.obtainReceipts(2, 2*time.Second) && o.drawChance(0.7) {
		o.runWithinFaultModel(drawElement(o.world, o.hosts), startRecovery)
	}
	if step.name == "outage" && o.drawChance(0.6) {
		o.runFor(10 * time.Second) // The member is replaced, or the write set shrinks.
	}
	o.runFor(600 * time.Millisecond)
	o.obtainReceipts(1, 200*time.Millisecond)
	h.readCheckpoint()
	if o.mirror != nil && !o.mirror.isDown && o.findSequencer() != nil && o.findSequencer().getStatus().Head.Generation == o.mirror.Generation {
		if o.evidence = o.checker.lastSigned; !o.findSequencer().getStatus().Head.Mirror.Mode.NeedsPut() {
			o.mirror.Signed = o.evidence
		}
	}
}

func (o *operator) endAllFaults() {
	o.tracef("HEAL")
	o.network = network{isBlocked: map[[2]*host]bool{}}
	if o.mirror != nil {
		o.mirror.isDown = false
	}
	for _, h := range o.hosts {
		h.start()
	}
}

// finishOperations ends every fault, and runs only the commands that the runbook requires.
func (o *operator) finishOperations() {
	o.endAllFaults()
	for attempt := 0; attempt < 5 && (!o.obtainReceipts(1, 2*time.Second) || o.lock.value == nil); attempt++ {
		for _, start := range []func(*host, func(error)){startRecovery, o.startCreation} {
			if !o.getLockRecord().Head.IsCreated() {
				o.runWithinFaultModel(drawElement(o.world, o.hosts), start)
			}
		}
	}
	if o.hadMirrorOutage {
		deadline := o.elapsed + 30*time.Second
		for o.violation == nil && o.elapsed < deadline && !o.obtainReceipts(1, 500*time.Millisecond) {
			if o.isHistoryUnverified() {
				o.runWithinFaultModel(drawElement(o.world, o.hosts), startRecovery)
			}
		}
		o.expect(o.elapsed < deadline, "P4: a receipt within 30 s of the last fault")
	}
	o.checker.checkProgress()
	o.expect(o.getLockRecord().Head.Settings == protocol.Settings{WriteSetSize: o.writeSetSize}, "the settings of the majority")
	o.expectAllReady()
}

func (o *operator) expectAllReady() {
	o.expect(o.runUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(o.hosts, func(h *host) bool { return !h.process.isReady })
	}), "every node to become ready")
}

func newOperationWorld(seed uint64) *world {
	sizes := [][2]int{{3, 3}, {5, 3}, {3, 3}, {4, 3}, {3, 3}, {5, 3}, {3, 3}, {6, 5}}[seed%8]
	w := newWorld(seed, sizes[0], sizes[1])
	w.drawsCallers, w.watchesReadiness = true, true
	return w
}

// newOperator draws whether the shard will be created or imported.
func newOperator(w *world) *operator {
	w.runFor(10 * time.Millisecond)
	o := &operator{world: w, staleHosts: map[*host]bool{}}
	o.startCreation = func(h *host, done func(error)) { h.process.machine.Create(shardName, done) }
	if w.drawChance(0.25) {
		o.startCreation = reserveImport(w).startCutover
	}
	return o
}

// beginOperations starts the creation, and returns the operations of the seed.
func (o *operator) beginOperations() (operations []operation) {
	w := o.world
	o.takeBackup()
	o.startCreation(w.hosts[0], func(error) {})
	if w.drawChance(0.15) {
		w.runFor(w.drawDuration(200 * time.Millisecond)) // The first operation may interrupt the creation.
	} else {
		w.expectReceipts(2)
	}
	if w.mirror != nil {
		w.delayClaims(drawElement(w, []time.Duration{time.Millisecond, 4 * time.Second}))
	}
	w.network.faultRate = drawElement(w, []float64{0, 0, 0.005, 0.03})
	w.drawSyncDelays()
	// Every seed replaces write sets and restores disks often. It also enables a few other kinds.
	frequentNames := []string{"outage", "consecutive outages", "power loss and restore", "cold start of a former write set"}
	if len(w.hosts) > w.writeSetSize {
		frequentNames = []string{"drain", "rolling restore", "power loss and restore", "cold start of a former write set"}
	}
	for _, candidate := range allOperations {
		if slices.Contains(frequentNames, candidate.name) {
			operations = append(operations, candidate, candidate, candidate)
		} else if w.drawChance(0.3) {
			operations = append(operations, candidate)
		}
	}
	return operations
}

func runOperationSeed(seed uint64) *world {
	w := newOperationWorld(seed)
	defer w.close()
	w.restartAllHosts()
	o := newOperator(w)
	if w.drawChance(0.3) {
		w.mirror = &mirror{}
	}
	operations := o.beginOperations()
	for range 10 {
		o.runStep(drawElement(w, operations))
	}
	o.finishOperations()
	return w
}

func TestRandomOperations(t *testing.T) { runSeeds(t, *operationSeedCount, runOperationSeed) }
