package evidence

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

type slowSource struct {
	mirrorShard
	head  ct.TreeHead
	delay time.Duration
}

func (s slowSource) ReadHead(ctx context.Context) (ct.TreeHead, error) {
	select {
	case <-time.After(s.delay):
		return s.head, nil
	case <-ctx.Done():
		return ct.TreeHead{}, ctx.Err()
	}
}

func (s slowSource) publish(ctx context.Context, _ publication) error {
	_, err := s.ReadHead(ctx)
	return err
}

func (s slowSource) ReadEvidence(ctx context.Context) (machine.MirrorEvidence, error) {
	head, err := s.ReadHead(ctx)
	return machine.MirrorEvidence{Signed: head}, err
}

func newTestService(t *testing.T) (*Service, map[string]publishFunc) {
	log := tilestest.NewLog(t)
	service, err := NewService(Options{Signers: []*ct.Signer{log.Signer}, Tiles: log.NewReader(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return service, service.shards.Get(tilestest.Shard).sources
}

func TestLaggingSourceHidesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := newTestService(t)
		state := service.shards.Get(tilestest.Shard)
		requireEvidence := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			evidence, err := service.FetchEvidence(ctx, tilestest.Shard)
			require.Equal(t, ct.TreeHead{Size: 20, Timestamp: 5}, evidence.Head)
			return err
		}
		state.mirror = slowSource{head: ct.TreeHead{Size: 10, Root: ct.Hash{1}, Timestamp: 5}}
		state.sizeReaders["witness"] = slowSource{head: ct.TreeHead{Size: 20}, delay: time.Second}.ReadHead
		require.NoError(t, requireEvidence())

		state.sizeReaders["witness"] = slowSource{delay: time.Hour}.ReadHead
		require.ErrorIs(t, requireEvidence(), machine.ErrPartialEvidence)

		state.mirror = slowSource{delay: time.Hour}
		err := requireEvidence()
		require.ErrorContains(t, err, "mirror")
		require.NotErrorIs(t, err, machine.ErrPartialEvidence)
	})
}

// damagedCheckpointMirror has an intact generation record.
type damagedCheckpointMirror struct {
	mirrorShard
	record machine.MirrorEvidence
}

func (m damagedCheckpointMirror) ReadEvidence(context.Context) (machine.MirrorEvidence, error) {
	return m.record, errors.New("the checkpoint is damaged")
}

func (m damagedCheckpointMirror) ReadGenerationRecord(context.Context) (machine.MirrorEvidence, error) {
	return m.record, nil
}

// The check after a commit gap treats an error as silence, so an error would hide a conflict.
func TestFetchMirrorEvidenceIgnoresADamagedCheckpoint(t *testing.T) {
	service, _ := newTestService(t)
	expected := machine.MirrorEvidence{Generation: protocol.Generation{Number: 3}, Signed: ct.TreeHead{Size: 10}}
	service.shards.Get(tilestest.Shard).mirror = damagedCheckpointMirror{record: expected}
	actual, err := service.FetchMirrorEvidence(t.Context(), tilestest.Shard)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestStalledSourceLagsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, sources := newTestService(t)
		var hasResigned atomic.Bool
		service.options.GetServedHead = func(ct.ShardName) (protocol.Head, bool) { return protocol.Head{}, !hasResigned.Load() }
		sources["healthy"], sources["stalled"] = slowSource{delay: 250 * time.Millisecond}.publish, slowSource{delay: time.Hour}.publish
		go func() { _ = service.Run(t.Context()) }()

		time.Sleep(21500 * time.Millisecond)
		for name, expected := range map[string]float64{"healthy": 1.25, "stalled": 20} {
			require.Equal(t, expected, testutil.ToFloat64(service.metrics.lag.WithLabelValues(string(tilestest.Shard), name)))
		}
		require.Equal(t, []string{"the stalled of shard " + string(tilestest.Shard) + " lags by 21s: the attempt is still running"}, service.ListLaggingSources())
		hasResigned.Store(true)
		time.Sleep(publishInterval)
		require.Zero(t, testutil.CollectAndCount(service.metrics.lag))
		require.Empty(t, service.ListLaggingSources())
	})
}

func TestNewSequencerPublishesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, sources := newTestService(t)
		var isSequencer atomic.Bool
		service.options.GetServedHead = func(ct.ShardName) (protocol.Head, bool) { return protocol.Head{}, isSequencer.Load() }
		sources["mirror"] = slowSource{}.publish
		go func() { _ = service.Run(t.Context()) }()

		time.Sleep(publishInterval * 3 / 2)
		require.Zero(t, testutil.CollectAndCount(service.metrics.lag))
		isSequencer.Store(true)
		service.NotifyTakeover(tilestest.Shard)
		time.Sleep(publishInterval / 10)
		require.Equal(t, 1, testutil.CollectAndCount(service.metrics.lag))
	})
}
