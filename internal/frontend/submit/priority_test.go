package submit

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

func TestSheddingOrderAsMemoryFills(t *testing.T) {
	classes := map[string]admission.Priority{
		"suspect":        selectPriority(true, time.Hour, true),
		"old":            selectPriority(true, 100*time.Hour, false),
		"certificate":    selectPriority(false, time.Hour, false),
		"precertificate": selectPriority(true, 48*time.Hour, false),
	}
	shared := &services{pipeline: newTestPipeline(nil)}
	reservation := admission.NewMemory(memoryBytes).NewReservation(admission.Client{})
	var shed []string
	for reservation.Grow(requestBytes, 100) == nil {
		for name, priority := range classes {
			if (&submission{services: shared, reservation: reservation, priority: priority}).checkAdmission() != nil && !slices.Contains(shed, name) {
				shed = append(shed, name)
			}
		}
	}
	if expected := []string{"suspect", "old", "certificate"}; !slices.Equal(shed, expected) {
		t.Errorf("shed %v, expected %v", shed, expected)
	}
}

func TestSheddingDependsOnWhichShardsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Handler{shards: map[ct.ShardName]*shardState{"own": {}, "other": {}}}
		for _, shard := range h.shards {
			shard.window = admission.NewWindow(func() time.Duration { return 0 }, maxCreditDelays[:]...)
		}
		commitEntry := func(name ct.ShardName) {
			require.NoError(t, h.shards[name].window.AcquireCredit(t.Context(), priorityPrecertificate, admission.Client{}))
			h.shards[name].window.ReleaseCredit(true)
		}
		classifyRefusal := func(kind refusal.Kind, priority admission.Priority) admission.Shedding {
			return (&submission{shard: h.shards["own"], priority: priority}).classifyShedding(kind.Errorf("refused"))
		}
		requireNoThrottling := func() {
			for _, kind := range []refusal.Kind{refusal.QueueDelay, refusal.SequencerUnavailable} {
				require.Equal(t, admission.ShedInOutage, classifyRefusal(kind, priorityPrecertificate), kind)
			}
			require.Equal(t, admission.ArrivedLate, classifyRefusal(refusal.RequestTimeout, priorityPrecertificate))
		}
		require.Equal(t, admission.Served, new(submission).classifyShedding(nil), "without receipts, every overload counts as a storm")
		requireNoThrottling()
		commitEntry("other")
		requireNoThrottling()
		commitEntry("own")
		require.Equal(t, admission.ShedAtSaturation, classifyRefusal(refusal.QueueDelay, priorityPrecertificate))
		require.Equal(t, admission.ShedByPriority, classifyRefusal(refusal.QueueDelay, priorityDuplicate))
		time.Sleep(maxCreditDelays[priorityPrecertificate] / 2) // A stall causes its first refusals.
		requireNoThrottling()
	})
}
