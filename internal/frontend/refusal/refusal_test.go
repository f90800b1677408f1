package refusal

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeoutOfPausedNodeIsTransient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for delay, expected := range map[time.Duration]Kind{time.Millisecond: RequestTimeout, time.Second: Unavailable} {
			if kind, _ := NewWriter(nil).Count(OtherEndpoint, NewTimeout("body", time.Now().Add(-delay))); kind != expected {
				t.Errorf("%s after the deadline: kind is %v, expected %v", delay, kind, expected)
			}
		}
	})
}
