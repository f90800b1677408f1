// Package straggler notices that this node's disk or link is much slower than its
// peers'. Quorums hide a slow follower, but not a slow sequencer or lock leader,
// whose heartbeats still arrive in time.
package straggler

import (
	"context"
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
}

// New registers the detector's service.
func New(options Options) *Detector {
	d := &Detector{options: options}
	stragglerpb.RegisterStragglerServer(options.Server, d)
	return d
}

// Run compares the node with its peers until ctx ends.
func (d *Detector) Run(ctx context.Context) error {
	for wait.SleepPeriod(ctx, healthyInterval) {
		if !d.options.IsStandby() && !d.options.IsLeading() {
			continue
		}
		latency, peerLatency, isSlow := compareLatencies(ctx, d.measureSample, d.measurePeerLatency)
		if isSlow && d.options.IsStandby() {
			d.options.MarkSlow()
		}
		if isSlow && d.options.IsLeading() {
			d.options.TransferLeadership(ctx, latency, peerLatency)
		}
	}
	return nil
}

// sample times the two operations that a commit repeats.
type sample struct{ fsync, roundTrip time.Duration }

func (s sample) getLatency() time.Duration { return s.fsync + s.roundTrip }

// estimateLatency uses the minimum of each operation. A slow device raises the minimum. Queueing behind the
// node's own work would move to the successor along with that work, and must not count.
func estimateLatency(samples []sample) time.Duration {
	least := samples[0]
	for _, s := range samples {
		least = sample{min(least.fsync, s.fsync), min(least.roundTrip, s.roundTrip)}
	}
	return least.getLatency()
}

func compareLatencies(ctx context.Context, measureSample func(context.Context) sample,
	measurePeerLatency func(context.Context) (time.Duration, error),
) (latency, peerLatency time.Duration, isSlow bool) {
	samples := []sample{measureSample(ctx)}
	for round := 1; estimateLatency(samples) >= minLatency; round++ {
		peerLatency, err := measurePeerLatency(ctx)
		if err != nil || estimateLatency(samples) <= minRatio*peerLatency {
			break
		}
		if round == requiredRounds {
			return estimateLatency(samples), peerLatency, true
		}
		for end := time.Now().Add(roundDuration); time.Now().Before(end) && wait.Sleep(ctx, sampleInterval); {
			samples = append(samples, measureSample(ctx))
		}
	}
	return 0, 0, false
}

func (d *Detector) measurePeerLatency(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*measurementTimeout)
	defer cancel()
	response, err := hedge.Read(ctx, d.options.ListPeers(), 0, func(ctx context.Context, name topology.NodeName) (*stragglerpb.ProbeResponse, error) {
		return d.probePeer(ctx, name, &stragglerpb.ProbeRequest{Measure: true})
	})
	return time.Duration(response.GetLatencyNanoseconds()), err
}

func (d *Detector) measureSample(ctx context.Context) sample {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	startTime := time.Now()
	select {
	case <-d.syncs.DoChan("", func() (any, error) { return nil, d.options.SyncDisk() }):
	case <-ctx.Done():
	}
	fsync := time.Since(startTime)
	if !d.probeMajority(ctx) {
		return sample{fsync, max(0, measurementTimeout-fsync)}
	}
	return sample{fsync, time.Since(startTime) - fsync}
}

// probeMajority reports whether the peers that answer form a majority with
// this node. Like a commit, it is no faster for a neighbor in the same site, unless that site has the majority.
func (d *Detector) probeMajority(ctx context.Context) bool {
	peers := d.options.ListPeers()
	errs := make(chan error, len(peers))
	for _, name := range peers {
		go func() {
			_, err := d.probePeer(ctx, name, &stragglerpb.ProbeRequest{})
			errs <- err
		}()
	}
	missingCount := (len(peers) + 1) / 2
	for pendingCount := len(peers); missingCount > 0 && pendingCount > 0; pendingCount-- {
		if <-errs == nil {
			missingCount--
		}
	}
	return missingCount == 0
}

func (d *Detector) probePeer(ctx context.Context, name topology.NodeName, request *stragglerpb.ProbeRequest) (*stragglerpb.ProbeResponse, error) {
	return stragglerpb.NewStragglerClient(d.options.Pool.Conn(name, peer.Commit)).Probe(ctx, request)
}

// Probe implements stragglerpb.StragglerServer.
func (d *Detector) Probe(ctx context.Context, request *stragglerpb.ProbeRequest) (*stragglerpb.ProbeResponse, error) {
	if !request.Measure {
		return &stragglerpb.ProbeResponse{}, nil
	}
	return &stragglerpb.ProbeResponse{LatencyNanoseconds: int64(d.measureSample(ctx).getLatency())}, nil
}
