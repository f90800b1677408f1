// Package shardcheck finds the shards and storage nodes that a starting node does not know. A restored
// machine has an old configuration as well as an old disk, and recovers only the shards that it knows.
package shardcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/table"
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
	// maxWaitingInterval replaces maxRetryInterval while the node does not serve.
	maxWaitingInterval = 250 * time.Millisecond
	// sampleSize bounds the peers that one attempt asks.
	sampleSize     = 8
	sampleLifetime = 5 * time.Second

	peerWait = "other hosts, to compare its list of shards with theirs"
)

// Options configures a Checker.
type Options struct {
	Logs   []*ct.Log
	Pool   *peer.Pool
	Server grpc.ServiceRegistrar
	// Self is this node. The other nodes of its host may have been restored with it.
	Self topology.Node
	// Nodes returns the membership table. It is incomplete until IsRegistered is true.
	Nodes        func() []topology.Node
	IsRegistered func() bool
	// WriteSetSize is that of this node's file, which sets the number of silent hosts that ProveAbsence permits.
	WriteSetSize int
	// GetFaultCount returns f, which may grow. If this node is stale, any f other hosts include one that is not.
	GetFaultCount func() int
	// ReadLogState reads a log's record in the lock.
	ReadLogState func(context.Context, ct.LogID) (LogState, error)
	// ProveAbsence returns nil only if the lock and the given storage nodes prove that a log is not created.
	ProveAbsence func(context.Context, *ct.Log, []topology.Node) error
}

// LogState is what the lock says about a log.
type LogState struct {
	// HasEnded means that it is retired or has forked.
	HasEnded bool
	Members  []topology.NodeName
}

// Checker compares this node's shards with its peers'. One success suffices until a shard is removed,
// because the disk cannot have lost anything of a shard that is created later.
type Checker struct {
	shardcheckpb.UnimplementedShardCheckServer
	options      Options
	sampleSeed   maphash.Seed
	last         atomic.Pointer[comparison]
	shards       table.Table[ct.LogID, *shard]
	removalCount atomic.Uint64
	// changes receives a value after each addition or removal of a shard.
	changes chan struct{}
	// failedProvers maps a ct.LogID to the topology.NodeName whose proof the last RequestProof failed to get.
	failedProvers sync.Map
}

type shard struct {
	log   *ct.Log
	proof sharedProof
}

type comparison struct {
	// removalCount is that of the Checker before the comparison.
	removalCount uint64
	// faultCount is the f for which the comparison holds.
	faultCount int
	// reasons keep the node from being ready. They include waits, which also keep it from serving.
	reasons, waits []string
}

// peerKnowledge is the union of what this node and f other hosts know.
type peerKnowledge struct {
	// missingLogs are in another node's configuration, but not in this one's. They have only a name and an ID.
	missingLogs  []*ct.Log
	storageNodes []topology.Node
}

// New returns a Checker and registers its service.
func New(options Options) *Checker {
	c := &Checker{options: options, sampleSeed: maphash.MakeSeed(), changes: make(chan struct{}, 1)}
	for _, log := range options.Logs {
		c.shards.Add(log.ID, &shard{log: log})
	}
	shardcheckpb.RegisterShardCheckServer(options.Server, c)
	return c
}

// AddShard adds to Options.Logs. The components that recover the shard must already report what they lack.
func (c *Checker) AddShard(log *ct.Log) {
	c.shards.Add(log.ID, &shard{log: log})
	wait.Signal(c.changes)
}

// RemoveShard requires another comparison, because other nodes may still need this one for the shard.
func (c *Checker) RemoveShard(log *ct.Log) {
	c.shards.Remove(log.ID)
	c.removalCount.Add(1)
	wait.Signal(c.changes)
}

func (c *Checker) listLogs() (logs []*ct.Log) {
	for _, s := range c.shards.List() {
		logs = append(logs, s.log)
	}
	return logs
}

// ListShards implements the ShardCheck service.
func (c *Checker) ListShards(context.Context, *shardcheckpb.ListShardsRequest) (*shardcheckpb.ListShardsResponse, error) {
	var response shardcheckpb.ListShardsResponse
	for _, log := range c.listLogs() {
		response.Shards = append(response.Shards, &shardcheckpb.Shard{Name: string(log.Name), LogId: log.ID[:]})
	}
	for _, node := range topology.SelectByRole(c.options.Nodes(), topology.RoleStorage) {
		response.StorageNodes = append(response.StorageNodes, &shardcheckpb.StorageNode{Name: string(node.Name), Host: node.Host})
	}
	return &response, nil
}

// Unverified is empty once f other hosts have answered, and each of their shards that
// this node lacks has provably ended or is provably not created.
func (c *Checker) Unverified() []string {
	if last := c.last.Load(); last != nil && last.faultCount >= c.options.GetFaultCount() && last.removalCount == c.removalCount.Load() {
		return last.reasons
	}
	return []string{"its list of shards"}
}

// Waiting is empty unless this node may be needed by the write set of a shard that it does not store.
func (c *Checker) Waiting() []string {
	if last := c.last.Load(); last != nil {
		return last.waits
	} else if c.options.Self.HasRole(topology.RoleStorage) {
		return []string{peerWait}
	}
	return nil
}

// Run repeats the comparison whenever Unverified is not empty, until ctx ends.
func (c *Checker) Run(ctx context.Context) error {
	for startTime := time.Now(); ; {
		if len(c.Unverified()) > 0 {
			c.last.Store(c.compareShards(ctx))
		}
		interval := min(minRetryInterval+time.Since(startTime)/4, maxRetryInterval)
		if len(c.Waiting()) > 0 {
			interval = min(interval, maxWaitingInterval)
		}
		if !wait.SleepOrWake(ctx, interval, c.changes) {
			return nil
		}
	}
}

// ListStorageNodes returns the storage nodes that this node or f other hosts know. After a rollback
// of the lock, a stale node's own table may lack some; those are listed as down.
func (c *Checker) ListStorageNodes(ctx context.Context) ([]topology.Node, error) {
	knowledge, err := c.queryPeers(ctx, c.options.GetFaultCount())
	return knowledge.storageNodes, err
}

func (c *Checker) compareShards(ctx context.Context) *comparison {
	result := &comparison{removalCount: c.removalCount.Load(), faultCount: c.options.GetFaultCount()}
	knowledge, err := c.queryPeers(ctx, result.faultCount)
	if err != nil {
		result.reasons = append(result.reasons, fmt.Sprintf("its list of shards (%v)", err))
	}
	if err != nil && c.options.Self.HasRole(topology.RoleStorage) {
		result.waits = append(result.waits, peerWait)
	}
	const advice = "install its current bundle"
	unstoredLogs := knowledge.missingLogs
	if !c.options.Self.HasRole(topology.RoleStorage) && err == nil {
		unstoredLogs = slices.Concat(unstoredLogs, c.listLogs())
	}
	var unprovenLogs []*ct.Log
	// Concurrent reads share one call to the lock.
	errs := make([]error, len(unstoredLogs))
	states := parallel.Map(len(unstoredLogs), unstoredLogs, func(index int, log *ct.Log) (state LogState) {
		state, errs[index] = c.readLogState(ctx, log.ID)
		return state
	})
	for index, log := range unstoredLogs {
		switch state, err := states[index], errs[index]; {
		case state.HasEnded:
			continue
		case err != nil:
			result.reasons = append(result.reasons, fmt.Sprintf("the write set of shard %s (%v)", log.Name, err))
			result.waits = append(result.waits, fmt.Sprintf("the lock, to learn the write set of shard %s", log.Name))
		case c.isNeededBy(state.Members, result.faultCount):
			reason := fmt.Sprintf("shard %s, whose write set needs this node although it does not store the shard; %s", log.Name, advice)
			result.reasons, result.waits = append(result.reasons, reason), append(result.waits, reason)
		}
		if index < len(knowledge.missingLogs) {
			unprovenLogs = append(unprovenLogs, log)
		}
	}
	// A first proof of absence takes long in a large cluster, and serving does not depend on it.
	c.last.CompareAndSwap(nil, &comparison{faultCount: -1, waits: result.waits})
	for _, log := range unprovenLogs {
		if c.options.ProveAbsence(ctx, log, knowledge.storageNodes) != nil {
			result.reasons = append(result.reasons, fmt.Sprintf("shard %s, which its configuration lacks; %s", log.Name, advice))
		}
	}
	slices.Sort(result.reasons)
	return result
}

// isNeededBy reports whether this node is among members, or could complete them after they have shrunk.
func (c *Checker) isNeededBy(members []topology.NodeName, faultCount int) bool {
	hasShrunk := len(members) > 0 && len(members) <= 2*faultCount
	return slices.Contains(members, c.options.Self.Name) || hasShrunk && c.options.Self.HasRole(topology.RoleStorage)
}

// queryPeers returns an error, and an incomplete result, unless faultCount other hosts answer.
func (c *Checker) queryPeers(ctx context.Context, faultCount int) (peerKnowledge, error) {
	if !c.options.IsRegistered() {
		return peerKnowledge{}, errors.New("the membership table is not read yet")
	}
	nodes := c.options.Nodes()
	peers := c.samplePeers(nodes)
	responses := parallel.Map(len(peers), peers, func(_ int, node topology.Node) *shardcheckpb.ListShardsResponse {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		response, _ := shardcheckpb.NewShardCheckClient(c.options.Pool.Conn(node.Name, peer.Commit)).ListShards(ctx, &shardcheckpb.ListShardsRequest{})
		return response // It is nil after an error.
	})
	var responders []topology.Node
	for index, response := range responses {
		if response != nil {
			responders = append(responders, peers[index])
		}
	}
	knowledge := peerKnowledge{c.listMissingLogs(responses), mergeStorageNodes(nodes, responses)}
	if hostCount := topology.CountHosts(responders); hostCount < faultCount {
		return knowledge, fmt.Errorf("%d other hosts answer, expected at least %d", hostCount, faultCount)
	}
	return knowledge, nil
}

// samplePeers returns up to sampleSize random nodes that are not down and run on other hosts.
// A retry asks the same ones, so a handshake that outlasts callTimeout is not wasted.
func (c *Checker) samplePeers(nodes []topology.Node) []topology.Node {
	salt := time.Now().Truncate(sampleLifetime).String()
	var sample []topology.Node
	ranks := map[topology.NodeName]uint64{}
	for _, node := range nodes {
		if node.Host != c.options.Self.Host && node.State != topology.StateDown {
			sample, ranks[node.Name] = append(sample, node), maphash.String(c.sampleSeed, salt+string(node.Name))
		}
	}
	slices.SortFunc(sample, func(a, b topology.Node) int { return cmp.Compare(ranks[a.Name], ranks[b.Name]) })
	return sample[:min(len(sample), sampleSize)]
}

func (c *Checker) listMissingLogs(responses []*shardcheckpb.ListShardsResponse) (missing []*ct.Log) {
	isListed := map[ct.LogID]bool{}
	for _, log := range c.listLogs() {
		isListed[log.ID] = true
	}
	for _, response := range responses {
		for _, shard := range response.GetShards() {
			log := &ct.Log{Name: ct.ShardName(shard.GetName())}
			if copy(log.ID[:], shard.GetLogId()); !isListed[log.ID] {
				missing, isListed[log.ID] = append(missing, log), true
			}
		}
	}
	return missing
}

func mergeStorageNodes(nodes []topology.Node, responses []*shardcheckpb.ListShardsResponse) []topology.Node {
	merged, isListed := topology.SelectByRole(nodes, topology.RoleStorage), map[topology.NodeName]bool{}
	for _, node := range merged {
		isListed[node.Name] = true
	}
	for _, response := range responses {
		for _, node := range response.GetStorageNodes() {
			if name := topology.NodeName(node.GetName()); !isListed[name] {
				merged, isListed[name] = append(merged, topology.Node{Name: name, Host: node.GetHost(), State: topology.StateDown}), true
			}
		}
	}
	return merged
}

func (c *Checker) readLogState(ctx context.Context, logID ct.LogID) (LogState, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.options.ReadLogState(ctx, logID)
}
