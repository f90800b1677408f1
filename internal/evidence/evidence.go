// Package evidence keeps witnesses and the mirror up to date, and asks them how far a
// shard had come when no running node remembers. Commits never wait for it.
package evidence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence/mirror"
	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// source is one shard's state at a witness or in the mirror.
type source interface {
	// ReadHead returns zero if the source has no checkpoint. It may set only the size.
	ReadHead(context.Context) (ct.TreeHead, error)
	// Publish succeeds once the source holds the checkpoint's tree. Calls do not overlap.
	Publish(context.Context, ct.Checkpoint) error
}

// Options configures a Service.
type Options struct {
	Sources config.OutsideEvidence
	Signers []*ct.Signer
	Tiles   *tiles.Reader
	// IsSequencer selects the shards that this node publishes. Two publishers are safe.
	IsSequencer func(ct.ShardName) bool
	// HaltShard ends the shard's signing for good, on every node.
	HaltShard  func(shard ct.ShardName, reason string)
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Service runs on every node with the sequencer role.
type Service struct {
	options Options
	metrics metrics
	shards  map[ct.ShardName]*shard
}

type shard struct {
	sources   map[string]source
	collector witness.Collector
	// publishers is nil unless this node publishes the shard.
	publishers atomic.Pointer[[]*publisher]
	takeovers  chan struct{}

	mutex sync.Mutex
	// known merges every answer so far, so that a halted shard does not resume when
	// the source that is ahead stops answering.
	known ct.TreeHead

	// hasForked is set once a source proves a fork.
	hasForked atomic.Bool
}

// NewService checks the keys and credentials of the sources. It sends no request.
func NewService(options Options) (*Service, error) {
	s := &Service{options: options, metrics: newMetrics(options.Registerer), shards: map[ct.ShardName]*shard{}}
	for _, signer := range options.Signers {
		s.shards[signer.Name] = &shard{sources: map[string]source{}, takeovers: make(chan struct{}, 1)}
	}
	for _, configured := range options.Sources.Witnesses {
		client, err := witness.NewClient(configured)
		if err != nil {
			return nil, err
		}
		for _, signer := range options.Signers {
			state := s.shards[signer.Name]
			state.sources["witness "+client.Name()] = client.OpenShard(signer, options.Tiles, &state.collector)
		}
	}
	if options.Sources.HasMirror() {
		bucket, err := mirror.OpenBucket(options.Sources.Mirror)
		if err != nil {
			return nil, err
		}
		for _, signer := range options.Signers {
			s.shards[signer.Name].sources["mirror"] = bucket.OpenShard(signer.Log, options.Tiles)
		}
	}
	for shardName, state := range s.shards {
		for sourceName, target := range state.sources {
			state.sources[sourceName] = &conflictDetector{
				source: target, service: s, shardName: shardName, sourceName: sourceName, errorLogs: rate.Sometimes{Interval: warningInterval},
			}
		}
	}
	return s, nil
}

// FetchEvidence waits for every source, or for ctx. It returns the greatest size and
// timestamp that any source has reported to this process, also with an error. The
// root is zero if only a witness reported that size. The error names each source
// that did not answer.
func (s *Service) FetchEvidence(ctx context.Context, name ct.ShardName) (ct.TreeHead, error) {
	state := s.shards[name]
	var errs []error
	var queries sync.WaitGroup
	for sourceName, queried := range state.sources {
		queries.Go(func() {
			head, err := queried.ReadHead(ctx)
			state.mutex.Lock()
			defer state.mutex.Unlock()
			if err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", sourceName, err))
			} else {
				state.known = mergeHeads(state.known, head)
			}
		})
	}
	queries.Wait()
	err := errors.Join(errs...)
	if err != nil && len(errs) < len(state.sources) {
		err = fmt.Errorf("%w: %w", machine.ErrPartialEvidence, err)
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.known, err
}

func mergeHeads(a, b ct.TreeHead) ct.TreeHead {
	if b.Size > a.Size || b.Size == a.Size && b.Timestamp > a.Timestamp {
		a, b = b, a
	}
	a.Timestamp = max(a.Timestamp, b.Timestamp)
	return a
}
