package simulation

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
)

// limits are small enough that a few dozen entries reach each of them.
var limits = machine.Limits{
	BatchInterval: 2 * time.Millisecond, PipelineDepth: machine.DefaultLimits.PipelineDepth, QueueBytes: 2000, BatchBytes: 3000, UnpublishedBytes: 4000, RetainedBytes: 3000,
	UnsealedCount: machine.DefaultLimits.UnsealedCount,
	Window:        machine.WindowLimit{MinKeyCount: 8, MaxKeyCount: 8}, LoadedWindow: machine.WindowLimit{MinKeyCount: 6, MaxKeyCount: 6},
}

// host is a machine with a disk. Clones share a name.
type host struct {
	world *world
	name  topology.NodeName
	disk  *vfs.MemFS
	// wasCopied is what the marker will say at the next start.
	wasCopied bool
	// settings is the configuration file. The running process shares it.
	settings map[ct.ShardName]protocol.Settings
	// missingShardCount is the number of the world's last shards that the configuration lacks at the next start.
	missingShardCount int
	// evidenceSources is what the file names. lacksMirror hides world.mirror from the host.
	evidenceSources machine.EvidenceSources
	lacksMirror     bool
	// isMirrorBlocked makes this host's reads for a cold start time out.
	isMirrorBlocked bool
	// ringLocation, unless empty, is the name under which the file knows the bucket.
	ringLocation string
	// process is nil while the host is down.
	process *process

	pausedUntil time.Duration
	clockOffset time.Duration
	// responseDelay precedes the handling of each response, as on a host that is short of CPU time.
	responseDelay time.Duration
	// site and lossRate determine drawPathDelay.
	site     int
	lossRate float64
	// statusDelay precedes the host's answers to QueryNodeStatus.
	statusDelay time.Duration
	// writesUntilFault counts down to a failed write or fsync; 0 is never.
	writesUntilFault int
	// onDiskFault, if not nil, replaces the delayed restart after the next disk fault.
	onDiskFault func()
	// syncDelay is the constant part of the journal's fsync latency, and maxSyncDelay bounds the random part.
	syncDelay, maxSyncDelay time.Duration
	// maxChunkBytes and maxPullBytes, unless zero, are the replica.Options of the next start.
	maxChunkBytes, maxPullBytes int
	// usesClones directs this host's requests to a node's clone, if it has one.
	usesClones bool
	// refusesConnections drops the other hosts' requests, but not their responses.
	refusesConnections bool
	// staleLock replaces the lock for this host, as a rolled-back majority would.
	staleLock     *lock
	isLockBlocked bool
	readCount     int
}

// process is one boot of a host, and its machine.Environment.
type process struct {
	*host
	replicas *replica.Set
	machine  *machine.Machine
	monitor  *monitor.Monitor
	// journalWrite is the task that awaits the disk, or nil.
	journalWrite func()
	// checkedSize is the published prefix that the checker has read.
	checkedSize ct.TreeSize
	// lastRead carries the write set from one checkpoint read to the next.
	lastRead           protocol.CheckpointRead
	pendingSubmitCount int
	// isReady is set only if the world watches readiness.
	isReady bool
}

func (h *host) start() {
	if h.process != nil || !slices.Contains(h.world.hosts, h) {
		return
	}
	w, p := h.world, &process{host: h, monitor: monitor.New(h.name, h.world.now)}
	logger := slog.New(slog.DiscardHandler)
	if *traceEvents {
		logger = slog.New(slog.NewTextHandler(w, nil)).With("node", h.name)
	}
	signers := w.signers[:len(w.signers)-h.missingShardCount]
	if h.settings == nil {
		h.settings = map[ct.ShardName]protocol.Settings{}
		for _, signer := range signers {
			h.settings[signer.Name] = protocol.Settings{WriteSetSize: w.writeSetSize}
		}
	}
	var logs []*ct.Log
	for _, signer := range signers {
		logs = append(logs, signer.Log)
	}
	var err error
	p.replicas, err = replica.Open(replica.Options{
		Name: h.name, Logs: logs, Settings: h.settings, FS: pebblefs.Adapt(faultyFS{h.disk, h}), Directory: walDirectory, WasCopied: h.wasCopied,
		WallClock: p.WallClock, MonotonicClock: w.now, Logger: logger, BootID: protocol.BootID(w.random.Uint64() | 1),
		TileHeight: 2, MaxFileBytes: 4000, MaxChunkBytes: cmp.Or(h.maxChunkBytes, 300), MaxPullBytes: h.maxPullBytes,
		StartTask: p.startJournalWrite, Fail: p.handleDiskFault,
	})
	if errors.Is(err, errDiskFault) {
		h.start()
		return
	} else if err != nil {
		w.failf("%s does not start: %v", h.name, err)
		return
	}
	h.process, h.wasCopied = p, false
	h.setState(topology.StateReady)
	p.machine = machine.New(machine.Options{
		Name: h.name, Signers: signers, Settings: h.settings, EvidenceSources: h.evidenceSources, HasMirror: w.mirror != nil && !h.lacksMirror,
		Limits: w.limits, Environment: p, Monitor: p.monitor, Logger: logger,
		GetMonitoredCheckpoint: func(ct.ShardName) machine.MonitoredCheckpoint { return w.monitoredCheckpoint },
		CountTakeover: func(_ ct.ShardName, cause machine.Cause) {
			w.takeoverTimes[cause] = append(w.takeoverTimes[cause], w.elapsed)
		},
	})
	p.watchSuspensions()
	p.After(monitor.Period, p.endMonitorPeriod)
	if w.watchesReadiness {
		p.watchReadiness()
	}
	w.tracef("%s starts with %d entries", h.name, h.getReplica().Head().Size)
}

// watchSuspensions stands for the timer of replica.Set.Run.
func (p *process) watchSuspensions() {
	p.replicas.DetectSuspension()
	p.After(replica.SuspensionCheckInterval, p.watchSuspensions)
}

func (h *host) crash() {
	if p := h.process; p != nil {
		h.process, h.pausedUntil = nil, 0
		p.machine.Close()
		h.world.schedule(10*time.Second, func() {
			if !slices.ContainsFunc(h.world.hosts, func(other *host) bool { return other.name == h.name && other.process != nil }) {
				h.setState(topology.StateDown)
			}
		})
	}
}

func (h *host) setState(state topology.State) { h.world.nodes[h.name[0]-'A'].State = state }

func (h *host) restart() {
	h.crash()
	h.start()
}

func (h *host) isRunning() bool                { return h.process != nil && h.pausedUntil <= h.world.elapsed }
func (h *host) getReplica() *replica.Replica   { return h.process.replicas.Get(shardName) }
func (h *host) getStatus() machine.ShardStatus { return h.process.machine.Status()[0] }

func (p *process) Now() time.Time         { return p.world.now() }
func (p *process) WallClock() time.Time   { return p.world.now().Add(p.clockOffset) }
func (p *process) Random() uint64         { return p.world.random.Uint64() }
func (p *process) Nodes() []topology.Node { return p.world.nodes }

// After postpones callback past any pause, and drops it after a crash.
func (p *process) After(delay time.Duration, callback func()) {
	p.world.schedule(delay, func() {
		switch {
		case p.process != p:
		case !p.isRunning():
			p.After(p.pausedUntil-p.world.elapsed, callback)
		default:
			callback()
		}
	})
}
