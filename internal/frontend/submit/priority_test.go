package submit

import (
	"slices"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

func TestSheddingOrderAsMemoryFills(t *testing.T) {
	classes := map[string]admission.Priority{
		"suspect":        selectPriority(true, time.Hour, true),
		"old":            selectPriority(true, 100*time.Hour, false),
		"certificate":    selectPriority(false, time.Hour, false),
		"precertificate": selectPriority(true, 48*time.Hour, false),
	}
	h := &Handler{memory: admission.NewMemory(memoryBytes), processors: newProcessorQueue()}
	reservation := h.memory.NewReservation(admission.Client{})
	var shed []string
	for reservation.Grow(requestBytes, 100) == nil {
		for name, priority := range classes {
			if (&submission{handler: h, reservation: &reservation, priority: priority}).checkAdmission() != nil && !slices.Contains(shed, name) {
				shed = append(shed, name)
			}
		}
	}
	if expected := []string{"suspect", "old", "certificate"}; !slices.Equal(shed, expected) {
		t.Errorf("shed %v, expected %v", shed, expected)
	}
}

func TestGateDelayShedsEverythingButPrecertificates(t *testing.T) {
	h := &Handler{processors: newProcessorQueue()}
	for gateDelay, lowestServed := range map[time.Duration]admission.Priority{
		0: priorityDuplicate, admission.MinOverloadDelay: priorityCertificate, time.Minute: priorityPrecertificate,
	} {
		for priority := priorityPrecertificate; priority <= priorityDuplicate; priority++ {
			if err := h.checkBacklog(priority, admission.Client{}, gateDelay); (err == nil) != (priority <= lowestServed) {
				t.Errorf("priority %d at a gate delay of %v: error %v", priority, gateDelay, err)
			}
		}
	}
}
