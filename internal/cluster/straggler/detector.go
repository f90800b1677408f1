// Package straggler notices that this node's disk or link is much slower than its
// peers'. Quorums hide a slow follower, but not a slow sequencer or lock leader,
// whose heartbeats still arrive in time.
package straggler

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/straggler/stragglerpb"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

const (
	healthyInterval = time.Second
	// measurementTimeout is also the latency of a node whose disk has stalled.
	measurementTimeout = 300 * time.Millisecond
	// A node is slow if its least latency exceeds both minLatency and minRatio times a
	// peer's in requiredRounds consecutive rounds.
	minLatency     = 8 * time.Millisecond
	minRatio       = 4
	requiredRounds = 6
	// Each round after the first takes a sample every sampleInterval for roundDuration.
	sampleInterval, roundDuration = 10 * time.Millisecond, 200 * time.Millisecond
	// overloadDuration is how long a report of overload prevents handovers for a slow link.
	overloadDuration = time.Minute
)

// Options configures a Detector.
type Options struct {
	Pool   *peer.Pool
	Server grpc.ServiceRegistrar
	// ListPeers returns a few other nodes to compare with.
	ListPeers func() []topology.NodeName
	// SyncDisk performs one small durable write.
	SyncDisk func() error
	// IsLeading reports whether commits depend on this node.
	IsLeading func() bool
	// TransferLeadership hands that work over.
	TransferLeadership func(ctx context.Context, latency, peerLatency time.Duration)
	// IsStandby reports whether the node may be given a shard.
	IsStandby func() bool
	// MarkSlow is called every few seconds while a standby is slow.
	MarkSlow func()
}

// Detector measures only while its node leads or stands by, or when a peer asks.
type Detector struct {
	stragglerpb.UnimplementedStragglerServer
	options Options
	// syncs keeps writes to a stalled disk from accumulating.
	syncs singleflight.Group
	// overloadTime is that of the last report of overload, or nil.
	overloadTime atomic.Pointer[time.Time]
}

// New registers the detector's service.
func New(options Options) *Detector {
	d := &Detector{options: options}
	stragglerpb.RegisterStragglerServer(options.Server, d)
	return d
}

// Run compares the node with its peers until ctx ends.
func (d *Detector) Run(ctx context.Context) error {
	for hasTransferred := false; wait.Sleep(ctx, healthyInterval); {
		if !hasTransferred && !d.options.IsStandby() && !d.options.IsLeading() {
			continue
		}
		latency, peerLatency, isSlow := compareLatencies(ctx, d.measureOwnSample, d.measurePeerLatency)
		if hasTransferred && !isSlow {
			d.reportOverload(ctx)
		}
		if isSlow && d.options.IsStandby() {
			d.options.MarkSlow()
		}
		if hasTransferred = isSlow && d.options.IsLeading(); hasTransferred {
			d.options.TransferLeadership(ctx, latency, peerLatency)
		}
	}
	return nil
}

// reportOverload tells the peers that this node was slow only while it had the leading roles. Their
// traffic then saturates its link or its processors, and would saturate a successor's too.
func (d *Detector) reportOverload(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, healthyInterval)
	defer cancel()
	d.overloadTime.Store(new(time.Now()))
	var calls sync.WaitGroup
	for _, name := range d.options.ListPeers() {
		// A peer that misses the report hands over once more.
		calls.Go(func() { _, _ = d.probePeer(ctx, name, &stragglerpb.ProbeRequest{ReportsOverload: true}) })
	}
	calls.Wait()
}

// measureOwnSample omits the round trip during an overload.
func (d *Detector) measureOwnSample(ctx context.Context) sample {
	own := d.measureSample(ctx)
	if overloadTime := d.overloadTime.Load(); overloadTime != nil && time.Since(*overloadTime) < overloadDuration {
		own.roundTrip = 0
	}
	return own
}

// sample times the two operations that a commit repeats.
type sample struct{ fsync, roundTrip time.Duration }

func (s sample) getLatency() time.Duration { return s.fsync + s.roundTrip }

// compareLatencies uses the minimum of each operation over all samples. A slow device
// raises the minimum. Queueing behind the node's own work does not, and would move
// to the successor along with that work. See journal/stall-recovery.md.
func compareLatencies(ctx context.Context, measureSample func(context.Context) sample,
	measurePeerLatency func(context.Context) (time.Duration, error),
) (latency, peerLatency time.Duration, isSlow bool) {
	least := measureSample(ctx)
	for round := 1; least.getLatency() >= minLatency; round++ {
		peerLatency, err := measurePeerLatency(ctx)
		if err != nil || least.getLatency() <= minRatio*peerLatency {
			break
		}
		if round == requiredRounds {
			return least.getLatency(), peerLatency, true
		}
		for end := time.Now().Add(roundDuration); time.Now().Before(end) && wait.Sleep(ctx, sampleInterval); {
			next := measureSample(ctx)
			least = sample{min(least.fsync, next.fsync), min(least.roundTrip, next.roundTrip)}
		}
	}
	return 0, 0, false
}

func (d *Detector) measurePeerLatency(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*measurementTimeout)
	defer cancel()
	response, err := d.probeFastestPeer(ctx, &stragglerpb.ProbeRequest{Measure: true})
	return time.Duration(response.GetLatencyNanoseconds()), err
}

// measureSample times one fsync and a round trip to the nearest peer.
func (d *Detector) measureSample(ctx context.Context) sample {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	startTime := time.Now()
	select {
	case <-d.syncs.DoChan("", func() (any, error) { return nil, d.options.SyncDisk() }):
	case <-ctx.Done():
	}
	fsync := time.Since(startTime)
	if _, err := d.probeFastestPeer(ctx, &stragglerpb.ProbeRequest{}); err != nil {
		return sample{fsync, max(0, measurementTimeout-fsync)}
	}
	return sample{fsync, time.Since(startTime) - fsync}
}

func (d *Detector) probeFastestPeer(ctx context.Context, request *stragglerpb.ProbeRequest) (*stragglerpb.ProbeResponse, error) {
	return hedge.Read(ctx, d.options.ListPeers(), 0, func(ctx context.Context, name topology.NodeName) (*stragglerpb.ProbeResponse, error) {
		return d.probePeer(ctx, name, request)
	})
}

func (d *Detector) probePeer(ctx context.Context, name topology.NodeName, request *stragglerpb.ProbeRequest) (*stragglerpb.ProbeResponse, error) {
	return stragglerpb.NewStragglerClient(d.options.Pool.Conn(name, peer.Commit)).Probe(ctx, request)
}

// Probe implements stragglerpb.StragglerServer.
func (d *Detector) Probe(ctx context.Context, request *stragglerpb.ProbeRequest) (*stragglerpb.ProbeResponse, error) {
	if request.ReportsOverload {
		d.overloadTime.Store(new(time.Now()))
	}
	if !request.Measure {
		return &stragglerpb.ProbeResponse{}, nil
	}
	return &stragglerpb.ProbeResponse{LatencyNanoseconds: int64(d.measureSample(ctx).getLatency())}, nil
}
