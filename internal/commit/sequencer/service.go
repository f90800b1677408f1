// Package sequencer connects the protocol in package machine to real clocks, the
// lock and the network, and provides the client that submit nodes and operators use.
package sequencer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
)

var errStopped = errors.New("sequencer has stopped")

// Lock stores one record per shard.
type Lock interface {
	writeset.Lock
	// CompareAndSwap returns the record after the transaction.
	CompareAndSwap(ctx context.Context, id ct.LogID, expected, next []byte) ([]byte, error)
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
	WallClock func() time.Time
	// IsLockLeader may be nil.
	IsLockLeader func() bool
	// FetchEvidence and ClaimGeneration implement the methods of machine.Environment. Both may be nil.
	FetchEvidence   func(context.Context, ct.ShardName) (machine.Evidence, error)
	ClaimGeneration func(context.Context, ct.ShardName, protocol.Generation) error
	// NotifyTakeover, if not nil, is called after each completed takeover. It must not block.
	NotifyTakeover func(ct.ShardName)
	Registerer     prometheus.Registerer
	Logger         *slog.Logger
}

// Service runs a node's machine.Machine on one goroutine.
type Service struct {
	options Options
	machine *machine.Machine
	metrics metrics
	events  chan func()
	// lifetime ends when Run returns.
	lifetime context.Context
	stop     context.CancelFunc
}

// NewService returns a standby for every shard.
func NewService(options Options) *Service {
	s := &Service{options: options, metrics: newMetrics(options), events: make(chan func(), 256)}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.machine = machine.New(machine.Options{
		Name: options.Name, Signers: options.Signers, Settings: options.Settings,
		Limits: machine.DefaultLimits, Environment: environment{s}, Logger: options.Logger, CountTakeover: s.reportTakeover,
	})
	return s
}

func (s *Service) reportTakeover(name ct.ShardName, cause machine.Cause) {
	s.metrics.countTakeover(name, cause)
	if s.options.NotifyTakeover != nil {
		s.options.NotifyTakeover(name)
	}
}

// Run processes events until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.machine.Close()
	defer s.stop()
	for {
		select {
		case event := <-s.events:
			event()
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Service) postEvent(event func()) {
	select {
	case s.events <- event:
	case <-s.lifetime.Done():
	}
}

// callMachine runs start on the machine's goroutine, and waits for its callback.
func callMachine[Value any](ctx context.Context, s *Service, start func(done func(Value, error))) (value Value, err error) {
	type result struct {
		value Value
		err   error
	}
	results := make(chan result, 1)
	s.postEvent(func() { start(func(value Value, err error) { results <- result{value, err} }) })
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

// Waiting lists the shards whose takeover by this node is failing.
func (s *Service) Waiting() (reasons []string) {
	for _, status := range s.Status() {
		if status.Problem != "" {
			reasons = append(reasons, fmt.Sprintf("shard %s: %s", status.Name, status.Problem))
		}
	}
	return reasons
}

// MarkSlow calls machine.MarkSlow.
func (s *Service) MarkSlow() { s.postEvent(s.machine.MarkSlow) }

// HandOverShards hands every shard over. The node remains a standby.
func (s *Service) HandOverShards() { s.postEvent(s.machine.HandOverShards) }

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
