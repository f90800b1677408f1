// Package shardcheck finds the shards that a starting node's configuration lacks. A restored
// machine has an old configuration as well as an old disk, and recovers only the shards that it knows.
package shardcheck

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/shardcheck/shardcheckpb"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	callTimeout      = time.Second
	minRetryInterval = 50 * time.Millisecond
	maxRetryInterval = 5 * time.Second
)

// Options configures a Checker.
type Options struct {
	Logs   []*ct.Log
	Pool   *peer.Pool
	Server grpc.ServiceRegistrar
	// ListPeers returns the nodes to ask. It is incomplete until IsRegistered is true.
	IsRegistered func() bool
	ListPeers    func() []topology.NodeName
	// FaultCount is f. If this node is stale, any f other hosts include one that is not.
	FaultCount int
	// CountHosts returns the number of hosts of the named nodes, without this node's host.
	CountHosts func([]topology.NodeName) int
	// IsCreated reports, without I/O, whether this node knows that a configured shard exists.
	IsCreated func(ct.ShardName) bool
	// HasEnded reports whether the lock records that a log is retired or has forked.
	HasEnded func(context.Context, ct.LogID) bool
}

// Checker compares this node's shards with its peers', once in each boot.
type Checker struct {
	shardcheckpb.UnimplementedShardCheckServer
	options Options
	reasons atomic.Pointer[[]string]
}

// New returns a Checker and registers its service.
func New(options Options) *Checker {
	c := &Checker{options: options}
	c.reasons.Store(&[]string{"its list of shards"})
	shardcheckpb.RegisterShardCheckServer(options.Server, c)
	return c
}

// ListShards implements the ShardCheck service.
func (c *Checker) ListShards(context.Context, *shardcheckpb.ListShardsRequest) (*shardcheckpb.ListShardsResponse, error) {
	var response shardcheckpb.ListShardsResponse
	for _, log := range c.options.Logs {
		if c.options.IsCreated(log.Name) {
			response.Shards = append(response.Shards, &shardcheckpb.Shard{Name: string(log.Name), LogId: log.ID[:]})
		}
	}
	return &response, nil
}

// Unverified is empty once f other hosts have answered, and no answer has a shard that this node lacks.
func (c *Checker) Unverified() []string { return *c.reasons.Load() }

// Run repeats the comparison until it succeeds or ctx ends.
func (c *Checker) Run(ctx context.Context) error {
	for startTime := time.Now(); ; {
		reasons := c.compareShards(ctx)
		c.reasons.Store(&reasons)
		if len(reasons) == 0 || !wait.Sleep(ctx, min(minRetryInterval+time.Since(startTime)/4, maxRetryInterval)) {
			return nil
		}
	}
}

func (c *Checker) compareShards(ctx context.Context) (reasons []string) {
	if !c.options.IsRegistered() {
		return c.Unverified()
	}
	peers := c.options.ListPeers()
	responses := parallel.Map(len(peers), peers, func(_ int, name topology.NodeName) *shardcheckpb.ListShardsResponse {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		response, _ := shardcheckpb.NewShardCheckClient(c.options.Pool.Conn(name, peer.Commit)).ListShards(ctx, &shardcheckpb.ListShardsRequest{})
		return response // It is nil after an error.
	})
	isCompared := map[ct.LogID]bool{}
	for _, log := range c.options.Logs {
		isCompared[log.ID] = true
	}
	var responders []topology.NodeName
	for index, response := range responses {
		if response != nil {
			responders = append(responders, peers[index])
		}
		for _, shard := range response.GetShards() {
			var logID ct.LogID
			if copy(logID[:], shard.GetLogId()); !isCompared[logID] && !c.hasEnded(ctx, logID) {
				reasons = append(reasons, fmt.Sprintf("shard %s, which its configuration lacks; install its current bundle and restart it", shard.GetName()))
			}
			isCompared[logID] = true
		}
	}
	if required := min(c.options.FaultCount, c.options.CountHosts(peers)); c.options.CountHosts(responders) < required {
		reasons = append(reasons, fmt.Sprintf("its list of shards, which needs answers from %d other hosts", required))
	}
	slices.Sort(reasons)
	return reasons
}

func (c *Checker) hasEnded(ctx context.Context, logID ct.LogID) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.options.HasEnded(ctx, logID)
}
