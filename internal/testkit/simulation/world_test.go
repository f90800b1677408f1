package simulation

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var traceEvents = flag.Bool("trace-events", false, "print faults and node logs")

const shardName ct.ShardName = "shard"

var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

var getSigner = sync.OnceValue(func() *ct.Signer {
	return testutil.Must(ct.NewSigner(shardName, "log.example/shard", testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{7}, 32)))))
})

type event struct {
	time time.Duration
	run  func()
}

// world is one simulated cluster.
type world struct {
	// monitoredCheckpoint is what every process knows of the checkpoint in the bucket.
	monitoredCheckpoint machine.MonitoredCheckpoint

	// drawsCallers makes half of the submissions come from a random node, which may complete the publication.
	drawsCallers bool

	// signers begins with that of shardName, the only shard that the checker follows.
	signers []*ct.Signer
	// otherLocks has the records of the other shards.
	otherLocks    map[ct.LogID]*lock
	takeoverTimes map[machine.Cause][]time.Duration

	random  *rand.Rand
	elapsed time.Duration
	// events are sorted with the next one last.
	events []event
	// openRounds were started by the current event.
	openRounds []*round

	writeSetSize int
	nodes        []topology.Node
	// hosts has one element per node, followed by any clones.
	hosts   []*host
	network network
	lock    lock
	checker checker
	// watchesReadiness makes each process that starts run watchReadiness.
	watchesReadiness bool
	// exchangesReports lets nodes find themselves late. Without it, a test can delay a sequencer that stays.
	exchangesReports bool
	// evidence and evidenceError answer FetchEvidence.
	evidence      ct.TreeHead
	evidenceError error
	// mirror is nil unless one is configured.
	mirror *mirror
	// ringNetwork is not shared with a copy of the cluster, which has its own events.
	ringNetwork *ringtest.Network
	// limits apply to each process that starts.
	limits machine.Limits
	// violation is the first broken promise.
	violation error
}

func newWorld(seed uint64, nodeCount, writeSetSize int, otherSigners ...*ct.Signer) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), writeSetSize: writeSetSize, limits: limits}
	w.network.isBlocked = map[[2]*host]bool{}
	w.network.arrivalTimes = map[link]time.Duration{}
	w.signers, w.otherLocks = append([]*ct.Signer{getSigner()}, otherSigners...), map[ct.LogID]*lock{}
	for _, signer := range otherSigners {
		w.otherLocks[signer.ID] = &lock{}
	}
	w.takeoverTimes = map[machine.Cause][]time.Duration{}
	w.checker = newChecker(w)
	for i := range nodeCount {
		name := string(rune('A' + i))
		w.nodes = append(w.nodes, topology.Node{
			Name: topology.NodeName(name), Host: name, State: topology.StateReady,
			Roles: []topology.Role{topology.RoleSequencer, topology.RoleStorage},
		})
		w.hosts = append(w.hosts, &host{world: w, name: topology.NodeName(name), disk: vfs.NewCrashableMem()})
		w.hosts[i].start()
	}
	w.recordCheckpoints()
	return w
}

// createShard creates the shard on the first host.
func (w *world) createShard() {
	w.runFor(10 * time.Millisecond)
	if err := w.runCommand(func(done func(error)) { w.hosts[0].process.machine.Create(shardName, done) }); err != nil {
		w.failf("create: %v", err)
	}
	w.runFor(200 * time.Millisecond)
}

func (w *world) runCommand(start func(done func(error))) error {
	var results []error
	start(func(err error) { results = append(results, err) })
	if !w.runUntil(30*time.Second, func() bool { return len(results) > 0 }) {
		return fmt.Errorf("command did not finish: %w", errTimeout)
	}
	return results[0]
}

func (w *world) close() {
	for _, h := range w.hosts {
		h.crash()
	}
}

func (w *world) now() time.Time { return startTime.Add(w.elapsed) }

func (w *world) schedule(delay time.Duration, run func()) {
	due := w.elapsed + delay
	index := sort.Search(len(w.events), func(i int) bool { return w.events[i].time <= due })
	w.events = slices.Insert(w.events, index, event{due, run})
}

// runUntil runs events until condition holds, and reports whether it did so
// before the timeout and without a violation.
func (w *world) runUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.elapsed + timeout
	for w.violation == nil && !condition() {
		last := len(w.events) - 1
		if last < 0 || w.events[last].time > deadline {
			w.elapsed = deadline
			return false
		}
		next := w.events[last]
		w.events, w.elapsed = w.events[:last], next.time
		w.openRounds = w.openRounds[:0]
		next.run()
	}
	return w.violation == nil
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

// drawDuration favors short durations, which make the closest races.
func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)>>w.random.IntN(8) + 1))
}

func drawElement[Element any](w *world, elements []Element) Element {
	return elements[w.random.IntN(len(elements))]
}

func (w *world) failf(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %v: %s", w.elapsed, fmt.Sprintf(format, arguments...))
	}
}

func (w *world) tracef(format string, arguments ...any) {
	if *traceEvents {
		fmt.Printf("%12v %s\n", w.elapsed, fmt.Sprintf(format, arguments...))
	}
}

// Write receives the nodes' logs.
func (w *world) Write(line []byte) (int, error) {
	w.tracef("%s", bytes.TrimSpace(line[bytes.IndexByte(line, ' '):]))
	return len(line), nil
}

// findSequencer returns the serving host with the highest epoch, or nil.
func (w *world) findSequencer() (sequencer *host) {
	for _, h := range w.hosts {
		if h.isRunning() && h.getStatus().IsServing && (sequencer == nil || h.getStatus().Head.IsAfter(sequencer.getStatus().Head)) {
			sequencer = h
		}
	}
	return sequencer
}
