package straggler

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// startDetectors returns two detectors. A slow disk times out.
func startDetectors(t *testing.T, isSlow [2]bool, transferLeadership func()) []*Detector {
	cluster := peertest.New(t, 2)
	var detectors []*Detector
	for i, p := range cluster.Peers {
		detectors = append(detectors, New(Options{
			Pool: p.Pool, Server: p.Server, IsLeading: func() bool { return true }, IsStandby: func() bool { return false },
			ListPeers:          func() []topology.NodeName { return []topology.NodeName{cluster.Peers[1-i].Name} },
			TransferLeadership: func(context.Context, time.Duration, time.Duration) { transferLeadership() },
			SyncDisk: func() error {
				if isSlow[i] {
					<-t.Context().Done()
				}
				return nil
			},
		}))
	}
	cluster.Start()
	return detectors
}

func TestNodeThatIsSlowerThanItsPeerTransfersLeadership(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	hasTransferred := false
	detector := startDetectors(t, [2]bool{true, false}, func() { hasTransferred = true; cancel() })[0]
	if err := detector.Run(ctx); err != nil || !hasTransferred {
		t.Errorf("the node did not step aside; error %v", err)
	}
}

func TestSlowStandbyIsMarked(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	isMarked := false
	detector := startDetectors(t, [2]bool{true, false}, func() { t.Error("a node that does not lead transferred leadership") })[0]
	detector.options.IsLeading, detector.options.IsStandby = func() bool { return false }, func() bool { return true }
	detector.options.MarkSlow = func() { isMarked = true; cancel() }
	if err := detector.Run(ctx); err != nil || !isMarked {
		t.Errorf("the node was not marked as slow; error %v", err)
	}
}

func TestNodeThatIsAsSlowAsItsPeerStays(t *testing.T) {
	detector := startDetectors(t, [2]bool{true, true}, nil)[0]
	if latency, peerLatency, isSlow := compareLatencies(t.Context(), detector.measureSample, detector.measurePeerLatency); isSlow {
		t.Errorf("latency %v counts as slower than %v", latency, peerLatency)
	}
}

func TestSlownessThatEndsWithAHandoverStopsFurtherHandoversForLinks(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	transferred := make(chan struct{})
	detectors := startDetectors(t, [2]bool{}, sync.OnceFunc(func() { close(transferred) }))
	first, successor := detectors[0], detectors[1]
	first.options.SyncDisk = func() error {
		<-transferred
		return nil
	}
	require.Positive(t, successor.measureOwnSample(ctx).roundTrip)
	go func() { _ = first.Run(ctx) }()
	require.Eventually(t, func() bool { return successor.measureOwnSample(ctx).roundTrip == 0 }, time.Minute, 50*time.Millisecond)
	require.Positive(t, successor.measureOwnSample(ctx).fsync)

	cancel()
	successor.overloadTime.Store(new(time.Now().Add(-overloadDuration)))
	require.Positive(t, successor.measureOwnSample(t.Context()).roundTrip)
}

func TestOnlyAHighMinimumIsSlow(t *testing.T) {
	const healthy, queued, peerLatency = 2 * time.Millisecond, 40 * time.Millisecond, 4 * time.Millisecond
	for name, test := range map[string]struct {
		// samples repeat.
		samples []sample
		isSlow  bool
	}{
		"healthy":                  {[]sample{{healthy, healthy}}, false},
		"slow disk":                {[]sample{{130 * time.Millisecond, healthy}}, true},
		"slow link":                {[]sample{{healthy, 50 * time.Millisecond}}, true},
		"slow link on a busy node": {[]sample{{queued, 90 * time.Millisecond}, {healthy, 50 * time.Millisecond}}, true},
		"alternating queues":       {[]sample{{queued, healthy}, {healthy, queued}}, false},
		"queues that rarely drain": {append(slices.Repeat([]sample{{queued, queued}}, 10), sample{healthy, healthy}), false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime, sampleCount := time.Now(), 0
				_, _, isSlow := compareLatencies(t.Context(), func(context.Context) sample {
					next := test.samples[sampleCount%len(test.samples)]
					sampleCount++
					time.Sleep(next.getLatency())
					return next
				}, func(context.Context) (time.Duration, error) { return peerLatency, nil })
				if elapsed := time.Since(startTime); isSlow != test.isSlow || elapsed > 2*time.Second {
					t.Errorf("isSlow is %v after %v, expected %v within 2s", isSlow, elapsed, test.isSlow)
				}
			})
		})
	}
}
