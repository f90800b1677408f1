package submit

import (
	"slices"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

func TestSheddingOrderAsMemoryFills(t *testing.T) {
	classes := map[string]admission.Priority{
		"suspect":        selectPriority(true, time.Hour, true),
		"old":            selectPriority(true, 100*time.Hour, false),
		"certificate":    selectPriority(false, time.Hour, false),
		"precertificate": selectPriority(true, 48*time.Hour, false),
	}
	shared, shard := &services{pipeline: newTestPipeline(nil)}, &shardState{Signer: tilestest.NewLog(t).Signer}
	reservation := admission.NewMemory(memoryBytes).NewReservation(admission.Client{})
	var shed []string
	for reservation.Grow(requestBytes, 100) == nil {
		for name, priority := range classes {
			if (&submission{shard: shard, services: shared, reservation: reservation, priority: priority}).checkAdmission() != nil && !slices.Contains(shed, name) {
				shed = append(shed, name)
			}
		}
	}
	if expected := []string{"suspect", "old", "certificate"}; !slices.Equal(shed, expected) {
		t.Errorf("shed %v, expected %v", shed, expected)
	}
}
