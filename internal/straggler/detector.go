// Package straggler notices that this node's disk or link is much slower than its
// peers'. Quorums hide a slow follower, but not a slow sequencer or lock leader,
// whose heartbeats still arrive in time.
package straggler

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/hedge"
	"navarretrust.example/tilelog/internal/peer"
	"navarretrust.example/tilelog/internal/straggler/stragglerpb"
	"navarretrust.example/tilelog/internal/topology"
	"navarretrust.example/tilelog/internal/wait"
)

const (
	healthyInterval, suspectInterval = time.Second, 200 * time.Millisecond
	// measurementTimeout is also the latency of a node whose disk has stalled.
	measurementTimeout = 300 * time.Millisecond
	// A round is slow if the latency exceeds both minLatency and minRatio times a
	// peer's. A busy node's latency varies widely, so requiredRounds in a row must be.
	minLatency     = 8 * time.Millisecond
	minRatio       = 4
	requiredRounds = 6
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
}

// Detector measures only while its node leads, or when a peer asks.
type Detector struct {
	stragglerpb.UnimplementedStragglerServer
	options Options
	// syncs keeps writes to a stalled disk from piling up.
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
	for slowRoundCount, interval := 0, healthyInterval; ; {
		if !wait.Sleep(ctx, interval) {
			return nil
		}
		latency, peerLatency, isSlow := d.compareWithPeers(ctx)
		if slowRoundCount++; isSlow && slowRoundCount < requiredRounds {
			interval = suspectInterval
			continue
		}
		slowRoundCount, interval = 0, healthyInterval
		if isSlow {
			d.options.TransferLeadership(ctx, latency, peerLatency)
		}
	}
}

func (d *Detector) compareWithPeers(ctx context.Context) (latency, peerLatency time.Duration, isSlow bool) {
	if !d.options.IsLeading() {
		return 0, 0, false
	}
	if latency = d.measureLatency(ctx); latency < minLatency {
		return latency, 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, 3*measurementTimeout)
	defer cancel()
	response, err := d.probeFastestPeer(ctx, &stragglerpb.ProbeRequest{Measure: true})
	peerLatency = time.Duration(response.GetLatencyNanoseconds())
	return latency, peerLatency, err == nil && latency > minRatio*peerLatency
}

// measureLatency times one fsync and a round trip to the nearest peer, the two
// operations that a commit repeats.
func (d *Detector) measureLatency(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	startTime := time.Now()
	select {
	case <-d.syncs.DoChan("", func() (any, error) { return nil, d.options.SyncDisk() }):
	case <-ctx.Done():
	}
	if _, err := d.probeFastestPeer(ctx, &stragglerpb.ProbeRequest{}); err != nil {
		return measurementTimeout
	}
	return time.Since(startTime)
}

func (d *Detector) probeFastestPeer(ctx context.Context, request *stragglerpb.ProbeRequest) (*stragglerpb.ProbeResponse, error) {
	return hedge.Read(ctx, d.options.ListPeers(), 0, func(ctx context.Context, name topology.NodeName) (*stragglerpb.ProbeResponse, error) {
		return stragglerpb.NewStragglerClient(d.options.Pool.Conn(name, peer.Commit)).Probe(ctx, request)
	})
}

// Probe implements stragglerpb.StragglerServer.
func (d *Detector) Probe(ctx context.Context, request *stragglerpb.ProbeRequest) (*stragglerpb.ProbeResponse, error) {
	if !request.Measure {
		return &stragglerpb.ProbeResponse{}, nil
	}
	return &stragglerpb.ProbeResponse{LatencyNanoseconds: int64(d.measureLatency(ctx))}, nil
}
