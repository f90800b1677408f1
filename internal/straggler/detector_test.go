package straggler

import (
	"context"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/peer/peertest"
	"navarretrust.example/tilelog/internal/topology"
)

// startDetectors returns the first of two detectors. A slow disk times out.
func startDetectors(t *testing.T, isSlow [2]bool, transferLeadership func()) *Detector {
	cluster := peertest.New(t, 2)
	var detectors []*Detector
	for i, p := range cluster.Peers {
		detectors = append(detectors, New(Options{
			Pool: p.Pool, Server: p.Server, IsLeading: func() bool { return true },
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
	return detectors[0]
}

func TestNodeThatIsSlowerThanItsPeerTransfersLeadership(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	hasTransferred := false
	detector := startDetectors(t, [2]bool{true, false}, func() { hasTransferred = true; cancel() })
	if err := detector.Run(ctx); err != nil || !hasTransferred {
		t.Errorf("the node did not step aside; error %v", err)
	}
}

func TestNodeThatIsAsSlowAsItsPeerStays(t *testing.T) {
	if latency, peerLatency, isSlow := startDetectors(t, [2]bool{true, true}, nil).compareWithPeers(t.Context()); isSlow {
		t.Errorf("latency %v counts as slower than %v", latency, peerLatency)
	}
}
