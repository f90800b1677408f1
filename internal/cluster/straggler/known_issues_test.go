package straggler

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestNodeThatIsOftenMuchSlowerThanItsPeersIsSlow(t *testing.T) {
	const healthy, delayed = time.Millisecond, 220 * time.Millisecond
	for name, samples := range map[string][]sample{
		"lossy link":                  {{healthy, delayed}, {healthy, healthy}, {healthy, healthy}},
		"disk with a rare fast fsync": append(slices.Repeat([]sample{{delayed, healthy}}, 4), sample{healthy, healthy}),
	} {
		t.Run(name, func(t *testing.T) {
			isSlow, sampleCount := false, 0
			synctest.Test(t, func(t *testing.T) {
				for deadline := time.Now().Add(30 * time.Second); !isSlow && time.Now().Before(deadline); time.Sleep(healthyInterval) {
					_, _, isSlow = compareLatencies(t.Context(), func(context.Context) sample {
						sampleCount++
						next := samples[sampleCount%len(samples)]
						time.Sleep(next.getLatency())
						return next
					}, func(context.Context) (time.Duration, error) { return 2 * healthy, nil })
				}
			})
			testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, isSlow) })
		})
	}
}
