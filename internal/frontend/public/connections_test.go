package public

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

type fakeConnection struct {
	net.Conn
	isClosed bool
}

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestConnectionLimitClosesLongestIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := newConnectionTracker(refusal.NewWriter(nil), 3)
		histories := [][]http.ConnState{
			{http.StateNew, http.StateActive},
			{http.StateNew, http.StateActive, http.StateIdle},
			{http.StateNew, http.StateClosed},
			{http.StateNew},
			{http.StateNew},
		}
		connections := make([]fakeConnection, len(histories))
		for i, states := range histories {
			for _, state := range states {
				tracker.observeState(&connections[i], state)
			}
		}
		synctest.Wait()
		for i := range connections {
			if connections[i].isClosed != (i == 1) {
				t.Errorf("connection %d: isClosed is %t", i, connections[i].isClosed)
			}
			tracker.observeState(&connections[i], http.StateClosed)
		}
		if len(tracker.connections) != 0 || tracker.waiting.Len() != 0 {
			t.Error("closed connections are still tracked")
		}
	})
}
