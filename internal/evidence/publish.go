package evidence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	publishInterval = time.Second
	// No witness skips the checkpoint of every commonTickPeriod-th tick, so that slow ones cosign the same.
	commonTickPeriod = 4
	// publishTimeout ends a stalled attempt. A long upload resumes in the next one.
	publishTimeout  = 5 * time.Minute
	warningLag      = 10 * time.Second
	warningInterval = time.Minute
)

var errStillPublishing = errors.New("the attempt is still running")

type metrics struct {
	lag      *prometheus.GaugeVec
	failures *prometheus.CounterVec
	conflict *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory, labels := promauto.With(registerer), []string{"shard", "source"}
	return metrics{
		lag: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tilelog_evidence_lag_seconds",
			Help: "Peak age, during the last second, of the newest checkpoint that the source holds. Only the shard's sequencer exports it.",
		}, labels),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tilelog_evidence_failures_total", Help: "Failed attempts to publish a checkpoint to the source.",
		}, labels),
		conflict: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tilelog_evidence_conflict", Help: "1 while the source holds a tree that the shard does not extend; otherwise absent.",
		}, labels),
	}
}

// Run publishes each shard while this node is its sequencer, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var keepAlive sync.WaitGroup
	if s.options.Sources.WaitsForMirror() && len(s.options.Signers) > 0 {
		keepAlive.Go(func() { s.keepRingConnectionsOpen(ctx, s.bucket.OpenRing(s.options.Signers[0].Name).OpenConnections) })
	}
	s.shards.Run(ctx, s.runShard)
	keepAlive.Wait()
	return nil
}

func (s *Service) runShard(ctx context.Context, state *shard) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if state.mirror != nil {
		tasks.Go(func() { state.mirror.ProbeService(ctx) })
		tasks.Go(func() { s.scrubMirror(ctx, state) })
		tasks.Go(func() { s.pollCheckpoint(ctx, state) })
	}
	name := state.signer.Name
	for wait.SleepOrWake(ctx, publishInterval, state.takeovers) && !state.hasForked.Load() {
		s.metrics.conflict.DeletePartialMatch(prometheus.Labels{"shard": string(name)})
		if head, isSequencer := s.options.GetServedHead(name); isSequencer {
			s.publishShard(ctx, name, head)
		}
	}
}

// NotifyTakeover makes a new sequencer publish at once. It does not block.
func (s *Service) NotifyTakeover(name ct.ShardName) {
	s.shards.Get(name).collector.Clear() // publishShard may have missed the end of the former term.
	select {
	case s.shards.Get(name).takeovers <- struct{}{}:
	default:
	}
}

// publishShard offers all sources the same checkpoints, so that their cosignatures
// can be merged. A source that is still busy skips a checkpoint, and delays no other.
func (s *Service) publishShard(ctx context.Context, name ct.ShardName, head protocol.Head) {
	var attempts sync.WaitGroup
	defer s.metrics.lag.DeletePartialMatch(prometheus.Labels{"shard": string(name)})
	defer s.shards.Get(name).collector.Clear() // The next sequencer serves later checkpoints.
	if target := s.shards.Get(name).mirror; target != nil {
		defer target.ForgetState()
	}
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var publishers []*publisher
	for sourceName, target := range s.shards.Get(name).sources {
		if head.IsPinned() && sourceName != mirrorSource {
			continue // They may have later checkpoints.
		}
		publishers = append(publishers, &publisher{
			name:      sourceName,
			publish:   target,
			isWitness: s.shards.Get(name).sizeReaders[sourceName] != nil,
			lag:       s.metrics.lag.WithLabelValues(string(name), sourceName),
			failures:  s.metrics.failures.WithLabelValues(string(name), sourceName),
			logger:    s.options.Logger.With("shard", name, "source", sourceName),
			readTime:  time.Now(),
			warnings:  rate.Sometimes{Interval: warningInterval},
		})
	}
	s.shards.Get(name).publishers.Store(&publishers)
	defer s.shards.Get(name).publishers.Store(nil)
	ticks, tickCount := time.Tick(publishInterval), 0
	for isSequencer := true; isSequencer; head, isSequencer = s.options.GetServedHead(name) {
		readTime := time.Now()
		checkpoint, err := s.options.Tiles.ReadCheckpoint(ctx, name)
		if err == nil && !head.IsPinned() {
			checkpoint, err = s.shards.Get(name).signer.AddSignature(checkpoint)
		}
		s.shards.Get(name).collector.ObserveNewest(checkpoint.Timestamp) // Every witness may be busy.
		latest := &offer{publication{checkpoint, head}, readTime}
		for _, p := range publishers {
			if p.isWitness && err == nil && tickCount%commonTickPeriod == 0 {
				p.commonOffer = latest
			}
			if p.beginAttempt(err) {
				next := p.takeOffer(latest)
				attempts.Go(func() { p.runAttempt(ctx, next.publication, next.readTime) })
			}
		}
		tickCount++
		if !wait.Receive(ctx, ticks) {
			return
		}
	}
}

// ListLaggingSources describes each source that lags by more than warningLag, for
// the shards that this node publishes.
func (s *Service) ListLaggingSources() (descriptions []string) {
	for _, state := range s.shards.List() {
		publishers := state.publishers.Load()
		if publishers == nil {
			continue
		}
		for _, p := range *publishers {
			p.mutex.Lock()
			if lag := time.Since(p.readTime); lag > warningLag {
				descriptions = append(descriptions, fmt.Sprintf("the %s of shard %s lags by %s: %v", p.name, state.signer.Name, lag.Round(time.Second), cmp.Or(p.lastError, errStillPublishing)))
			}
			p.mutex.Unlock()
		}
	}
	slices.Sort(descriptions)
	return descriptions
}

// offer is a publication whose checkpoint was read at readTime.
type offer struct {
	publication
	readTime time.Time
}

// publisher tracks the attempts for one source.
type publisher struct {
	name     string
	publish  publishFunc
	lag      prometheus.Gauge
	failures prometheus.Counter
	logger   *slog.Logger

	isWitness bool
	// commonOffer, if not nil, is the next attempt's. Only publishShard uses it.
	commonOffer *offer

	mutex  sync.Mutex
	isBusy bool
	// The source holds every entry whose receipt preceded readTime.
	readTime time.Time
	// peakLag is the lag just before this interval's success, if there was one.
	peakLag time.Duration
	// lastDuration is that of the last attempt.
	lastDuration time.Duration
	lastError    error
	warnings     rate.Sometimes
}

// takeOffer returns commonOffer, unless there is none, or it would expire before the witness has cosigned its successor.
func (p *publisher) takeOffer(latest *offer) *offer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	common := p.commonOffer
	p.commonOffer = nil
	if common == nil || time.Since(common.readTime)+2*p.lastDuration+publishInterval > witness.MaxCheckpointAge {
		return latest
	}
	return common
}

// beginAttempt reports the lag, and whether the caller must call runAttempt.
func (p *publisher) beginAttempt(readError error) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lag := time.Since(p.readTime)
	p.lag.Set(max(lag, p.peakLag).Seconds())
	p.peakLag = 0
	if lag > warningLag {
		p.warnings.Do(func() {
			p.logger.Warn("outside evidence is lagging", "lag", lag.Round(time.Second), "error", cmp.Or(readError, p.lastError, errStillPublishing))
		})
	}
	if p.isBusy || readError != nil {
		return false
	}
	p.isBusy = true
	return true
}

func (p *publisher) runAttempt(ctx context.Context, offered publication, readTime time.Time) {
	attemptContext, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	startTime := time.Now()
	err := p.publish(attemptContext, offered)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isBusy, p.lastError, p.lastDuration = false, err, time.Since(startTime)
	if err == nil {
		p.peakLag, p.readTime = time.Since(p.readTime), readTime
	} else if ctx.Err() == nil {
		p.failures.Inc()
	}
}
