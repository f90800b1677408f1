package straggler

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/straggler/stragglerpb"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// startDetectors returns two detectors. A slow disk times out.
func startDetectors(t *testing.T, isSlow [2]bool, transferLeadership func()) []*Detector {
	detectors := startLinkedDetectors(t, 2, func(int, int) time.Duration { return 0 })
	for i, detector := range detectors {
		detector.options.TransferLeadership = func(context.Context, time.Duration, time.Duration) { transferLeadership() }
		if isSlow[i] {
			detector.options.SyncDisk = func() error { <-t.Context().Done(); return nil }
		}
	}
	return detectors
}

// delayedServer delays a Detector's probes, as a link would.
type delayedServer struct {
	*Detector
	registrar    grpc.ServiceRegistrar
	computeDelay func(caller topology.NodeName) time.Duration
}

func (s delayedServer) RegisterService(description *grpc.ServiceDesc, detector any) {
	s.Detector = detector.(*Detector)
	s.registrar.RegisterService(description, s)
}

func (s delayedServer) Probe(ctx context.Context, request *stragglerpb.ProbeRequest) (*stragglerpb.ProbeResponse, error) {
	wait.Sleep(ctx, s.computeDelay(peer.CallerName(ctx)))
	return s.Detector.Probe(ctx, request)
}

// startLinkedDetectors delays each probe by computeDelay of the sender's and the receiver's index.
func startLinkedDetectors(t *testing.T, count int, computeDelay func(from, to int) time.Duration) (detectors []*Detector) {
	cluster := peertest.New(t, count)
	var names []topology.NodeName
	for i, p := range cluster.Peers {
		names = append(names, p.Name)
		server := delayedServer{registrar: p.Server, computeDelay: func(caller topology.NodeName) time.Duration {
			return computeDelay(slices.Index(names, caller), i)
		}}
		detectors = append(detectors, New(Options{
			Pool: p.Pool, Server: server, IsLeading: func() bool { return true }, IsStandby: func() bool { return false },
			ListPeers: func() []topology.NodeName { return slices.Delete(slices.Clone(names), i, i+1) },
			SyncDisk:  func() error { return nil },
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

func TestOnlyANodeOutsideTheSiteOfAMajorityIsSlow(t *testing.T) {
	// Each character is the site of one node.
	for sites, expectsSlow := range map[string]bool{"abbcc": false, "abbbc": true} {
		t.Run(sites, func(t *testing.T) {
			t.Parallel()
			detector := startLinkedDetectors(t, len(sites), func(from, to int) time.Duration {
				if sites[from] == sites[to] {
					return 0
				}
				return 200 * time.Millisecond
			})[0]
			isSlow := func() bool {
				_, _, isSlow := compareLatencies(t.Context(), detector.measureSample, detector.measurePeerLatency)
				return isSlow
			}
			if expectsSlow {
				require.Eventually(t, isSlow, time.Minute, time.Millisecond)
			} else {
				require.False(t, isSlow())
			}
		})
	}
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
		"saturated link":           {[]sample{{healthy, queued}, {healthy, 3 * queued}, {healthy, 2 * queued}}, true},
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
