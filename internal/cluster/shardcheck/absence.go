package shardcheck

import (
	"context"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/shardcheck/shardcheckpb"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// surveyLifetime bounds the rate of calls that clients' requests for unknown shards cause.
const surveyLifetime = time.Second

// AbsenceChecker distinguishes a shard that does not exist from one that only this node's configuration lacks.
type AbsenceChecker struct {
	options AbsenceOptions
	surveys *cache.Cache[struct{}, survey]
}

// AbsenceOptions configures an AbsenceChecker.
type AbsenceOptions struct {
	Pool *peer.Pool
	// ListPeers returns the nodes to ask, none of which is on this node's host.
	ListPeers func() []topology.Node
	// FaultCount is f. If this node is stale, any f other hosts include one that is not.
	FaultCount int
}

type survey struct {
	isListed map[ct.ShardName]bool
	// err is set if too few hosts answered.
	err    error
	expiry time.Time
}

// NewAbsenceChecker returns a checker that calls other nodes only on demand.
func NewAbsenceChecker(options AbsenceOptions) *AbsenceChecker {
	const capacity = 1 << 20
	return &AbsenceChecker{options, cache.New[struct{}](capacity, func(s survey) int { return len(s.isListed) })}
}

// CheckAbsence returns nil if f other hosts have answered, and no node has the shard.
func (c *AbsenceChecker) CheckAbsence(ctx context.Context, name ct.ShardName) error {
	now := time.Now()
	result, err := c.surveys.GetOrUpdate(ctx, struct{}{}, func(cached survey) bool { return cached.expiry.After(now) },
		func(survey) (survey, error) { return c.surveyPeers(), nil })
	if err != nil {
		return err
	}
	if result.isListed[name] {
		return fmt.Errorf("this node's configuration lacks shard %q", name)
	}
	return result.err
}

func (c *AbsenceChecker) surveyPeers() survey {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	peers := c.options.ListPeers()
	responses := parallel.Map(len(peers), peers, func(_ int, node topology.Node) *shardcheckpb.ListShardsResponse {
		response, _ := shardcheckpb.NewShardCheckClient(c.options.Pool.Conn(node.Name, peer.Commit)).ListShards(ctx, &shardcheckpb.ListShardsRequest{})
		return response // It is nil after an error.
	})
	result := survey{isListed: map[ct.ShardName]bool{}, expiry: time.Now().Add(surveyLifetime)}
	hosts, respondingHosts := map[string]bool{}, map[string]bool{}
	for index, response := range responses {
		if hosts[peers[index].Host] = true; response != nil {
			respondingHosts[peers[index].Host] = true
		}
		for _, shard := range response.GetShards() {
			result.isListed[ct.ShardName(shard.GetName())] = true
		}
	}
	if required := min(c.options.FaultCount, len(hosts)); len(respondingHosts) < required {
		result.err = fmt.Errorf("%d other hosts listed their shards, expected at least %d", len(respondingHosts), required)
	}
	return result
}
