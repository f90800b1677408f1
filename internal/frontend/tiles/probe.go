package tiles

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// ProbeTimeout bounds all steps of a health check, whose response must be sent within 750 ms.
	ProbeTimeout = 700 * time.Millisecond
	// probeHedgeDelay is how long the shard that passed last is probed alone.
	probeHedgeDelay = 25 * time.Millisecond
)

// Prober implements health checks that one halted shard does not fail.
type Prober struct {
	reader          *Reader
	checkCheckpoint func(context.Context, ct.ShardName, ct.Checkpoint) error
	lastHealthy     atomic.Pointer[shardState]
}

// NewProber returns a Prober for which a shard is healthy if a majority returns
// its checkpoint and checkCheckpoint accepts it.
func (r *Reader) NewProber(checkCheckpoint func(context.Context, ct.ShardName, ct.Checkpoint) error) *Prober {
	return &Prober{reader: r, checkCheckpoint: checkCheckpoint}
}

// ProbeShards returns nil once any shard is healthy, or the errors of all shards.
func (p *Prober) ProbeShards(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	shards := p.reader.shards.List()
	results := make(chan error, len(shards))
	lastHealthy := p.lastHealthy.Load()
	for _, shard := range shards {
		delay := probeHedgeDelay
		if lastHealthy == nil || lastHealthy == shard {
			delay = 0
		}
		defer time.AfterFunc(delay, func() { results <- p.probeShard(ctx, shard) }).Stop()
	}
	var errs []error
	for range shards {
		err := <-results
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (p *Prober) probeShard(ctx context.Context, shard *shardState) error {
	checkpoint, err := p.reader.ReadCheckpoint(ctx, shard.log.Name)
	if err != nil {
		return err
	}
	if err := p.checkCheckpoint(ctx, shard.log.Name, checkpoint); err != nil {
		return err
	}
	p.lastHealthy.Store(shard)
	return nil
}
