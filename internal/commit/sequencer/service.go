// Package sequencer connects the protocol in package machine to real clocks, the
// lock and the network, and provides the client that submit nodes and operators use.
package sequencer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
)

var errStopped = errors.New("sequencer has stopped")

// Lock stores one record per shard.
type Lock interface {
	writeset.Lock
	// SwapRecords returns one record for each swap, also with an error.
	SwapRecords(ctx context.Context, swaps []lock.Swap) ([][]byte, error)
}

// Options configures a Service.
type Options struct {
	Name topology.NodeName
	// Signers lists the shards, in the same order on every node.
	Signers   []*ct.Signer
	Settings  map[ct.ShardName]protocol.Settings
	Lock      Lock
	Transport writeset.Transport
	Nodes     func() []topology.Node
	Monitor   *monitor.Monitor
	WallClock func() time.Time
	// EvidenceSources are those that FetchEvidence asks.
	EvidenceSources machine.EvidenceSources
	// FetchEvidence and ClaimGeneration implement the methods of machine.Environment. Both may be nil.
	FetchEvidence   func(context.Context, ct.ShardName) (machine.Evidence, error)
	ClaimGeneration func(context.Context, ct.ShardName, protocol.Generation) error
	// FetchMirrorEvidence is nil without a mirror.
	FetchMirrorEvidence func(context.Context, ct.ShardName) (machine.MirrorEvidence, error)
	// GetMirroredSize, if not nil, implements the method of machine.Environment.
	GetMirroredSize func(ct.ShardName, protocol.Epoch) (_ ct.TreeSize, isKnown bool)
	// OpenRing, if not nil, returns the keys of a shard's ring, which are nil without a mirror, and their location.
	OpenRing func(ct.ShardName) (_ ring.BlockingStore, location string)
	// ReadMirrorTail is required with a ring.
	ReadMirrorTail func(context.Context, ct.ShardName, ring.State, *protocolpb.ReadTail) (*protocolpb.Chunk, error)
	// GetMonitoredCheckpoint is that of machine.Options.
	GetMonitoredCheckpoint func(ct.ShardName) machine.MonitoredCheckpoint
	// CheckMirror, if not nil, tests that the mirror accepts the writes of ClaimGeneration.
	CheckMirror func(context.Context, ct.ShardName) error
	// NotifyTakeover, if not nil, is called after each completed takeover. It must not block.
	NotifyTakeover func(ct.ShardName)
	Registerer     prometheus.Registerer
	Logger         *slog.Logger
}

// Service runs a node's machine.Machine, one event at a time.
type Service struct {
	options     Options
	metrics     metrics
	localRounds map[peer.LinkService]chan func()
	// started is closed by Run.
	started chan struct{}
	// lifetime ends when Run returns.
	lifetime context.Context
	stop     context.CancelFunc

	// submissionMutex is held by the one submission that waits for mutex.
	submissionMutex sync.Mutex
	// mutex is held during an event, which began at eventTime.
	mutex      sync.Mutex
	eventTime  time.Time
	machine    *machine.Machine
	outbox     outbox
	sendQueues map[topology.NodeName]*sendQueue
}

// NewService returns a standby for every shard.
func NewService(options Options) *Service {
	s := &Service{options: options, metrics: newMetrics(options), started: make(chan struct{}), eventTime: time.Now()}
	s.localRounds = map[peer.LinkService]chan func(){
		writeset.WriteLink: make(chan func(), maxLocalRounds), writeset.ControlLink: make(chan func(), maxLocalRounds),
	}
	s.sendQueues = map[topology.NodeName]*sendQueue{}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.machine = machine.New(machine.Options{
		Name: options.Name, Signers: options.Signers, Settings: options.Settings, EvidenceSources: options.EvidenceSources, AlignPeriod: wait.AlignPeriod,
		HasMirror: options.FetchMirrorEvidence != nil, Limits: machine.DefaultLimits, Environment: environment{s}, Logger: options.Logger, CountTakeover: s.reportTakeover,
		PreciseClock: time.Now, Monitor: options.Monitor, GetMonitoredCheckpoint: options.GetMonitoredCheckpoint,
	})
	return s
}

// SetSettings replaces Options.Settings. Like AddShard and RemoveShard, it needs Run to have started.
func (s *Service) SetSettings(settings map[ct.ShardName]protocol.Settings) {
	s.runEvent(func() { s.machine.Settings = settings })
}

// AddShard adds to Options.Signers. The settings must include the shard.
func (s *Service) AddShard(signer *ct.Signer) {
	s.metrics.addShard(signer.Name)
	s.runEvent(func() { s.machine.AddShard(signer) })
}

// RemoveShard returns once the service signs nothing more for the shard.
func (s *Service) RemoveShard(name ct.ShardName) {
	s.runEvent(func() { s.machine.RemoveShard(name) })
}

func (s *Service) reportTakeover(name ct.ShardName, cause machine.Cause) {
	s.metrics.countTakeover(name, cause)
	if s.options.NotifyTakeover != nil {
		s.options.NotifyTakeover(name)
	}
}

// Run processes events until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for _, rounds := range s.localRounds {
		go s.runLocalRounds(rounds)
	}
	close(s.started)
	s.runEvent(func() {}) // The machine's first tick is in the outbox.
	<-ctx.Done()
	s.runEvent(func() {
		s.stop()
		s.machine.Close()
	})
	return nil
}

// runEvent runs event on the caller's goroutine, since waking another costs more than most
// events do. It reports false if the service has stopped.
func (s *Service) runEvent(event func()) bool {
	s.acquireMutex()
	return s.runEventAndUnlock(event)
}

// runSubmissionEvent is runEvent behind the other submissions. Each submit node can have one waiting,
// and a heartbeat or the result of a swap that waited behind hundreds would cause a takeover.
func (s *Service) runSubmissionEvent(event func()) bool {
	s.submissionMutex.Lock()
	s.acquireMutex()
	s.submissionMutex.Unlock()
	return s.runEventAndUnlock(event)
}

func (s *Service) acquireMutex() {
	<-s.started
	s.mutex.Lock()
}

func (s *Service) runEventAndUnlock(event func()) bool {
	if s.lifetime.Err() != nil {
		s.mutex.Unlock()
		return false
	}
	s.eventTime = time.Now()
	event()
	effects := s.closeOutbox()
	s.mutex.Unlock()
	s.sendOutbox(effects)
	return true
}

// callMachine runs start as an event, and waits for its callback.
func callMachine[Value any](ctx context.Context, s *Service, start func(done func(Value, error))) (Value, error) {
	return awaitCallback(ctx, s, func(done func(Value, error)) { s.runEvent(func() { start(done) }) })
}

func awaitCallback[Value any](ctx context.Context, s *Service, start func(done func(Value, error))) (value Value, err error) {
	type result struct {
		value Value
		err   error
	}
	results := make(chan result, 1)
	start(func(value Value, err error) { results <- result{value, err} })
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		return value, ctx.Err()
	case <-s.lifetime.Done():
		return value, errStopped
	}
}

// Status describes every shard as this node sees it. It needs Run to have started.
func (s *Service) Status() []machine.ShardStatus {
	statuses, _ := callMachine(s.lifetime, s, func(done func([]machine.ShardStatus, error)) { done(s.machine.Status(), nil) })
	return statuses
}

// Waiting lists the shards whose takeover by this node is failing, except those that will never have one.
func (s *Service) Waiting() (reasons []string) {
	for _, status := range s.Status() {
		if status.Problem != "" && !status.HasForked {
			reasons = append(reasons, fmt.Sprintf("shard %s: %s", status.Name, status.Problem))
		}
	}
	return reasons
}

// Resign hands every shard over, and waits until the successors have taken
// over or ctx ends. The node never takes over again.
func (s *Service) Resign(ctx context.Context) error {
	const pollInterval = 10 * time.Millisecond
	for {
		// The only error is that the service has stopped, which ends its handovers.
		if isPending, _ := callMachine(s.lifetime, s, func(done func(bool, error)) { done(s.machine.Resign(), nil) }); !isPending {
			return nil
		}
		if !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}
