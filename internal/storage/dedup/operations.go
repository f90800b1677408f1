package dedup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/deduppb"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	statusTimeout = time.Second
	// catchUpTimeout lets a replica learn that its shard was just created.
	catchUpTimeout = 2 * absentShardInterval
	// maxConcurrentCalls covers every target of one shard.
	maxConcurrentCalls = 5 * keystore.PartitionCount
)

// partitionsByNode lists nodes and the partitions that concern each.
type partitionsByNode = map[topology.NodeName]keystore.PartitionSet

// callNodes calls the nodes concurrently. It returns the successful results, and an error that names the other nodes.
func callNodes[T any](x *Index, nodes partitionsByNode, call func(deduppb.IndexClient, keystore.PartitionSet) (T, error)) (map[topology.NodeName]T, error) {
	var mutex sync.Mutex
	results := map[topology.NodeName]T{}
	errs := parallel.Map(maxConcurrentCalls, slices.Sorted(maps.Keys(nodes)), func(_ int, name topology.NodeName) error {
		result, err := call(x.connect(name, peer.Repair), nodes[name])
		if err != nil {
			return fmt.Errorf("node %s: %w", name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		results[name] = result
		return nil
	})
	return results, errors.Join(errs...)
}

func (x *Index) collectStatuses(ctx context.Context, nodes partitionsByNode,
	call func(context.Context, deduppb.IndexClient) (*deduppb.Status, error),
) (map[topology.NodeName]*deduppb.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return callNodes(x, nodes, func(node deduppb.IndexClient, _ keystore.PartitionSet) (*deduppb.Status, error) {
		return call(ctx, node)
	})
}

// Build tells the replicas of a shard that has not been created to index its
// first sealedSize entries, whose segments must be stored. It returns the mean
// number of those entries that the replicas have indexed, so the caller repeats it
// until the result is sealedSize. A replica that does not answer counts as 0 and is
// named in the error. Each increase of sealedSize is merged into the earlier ones,
// so few large steps cost less than many small ones. It needs an operator's certificate.
func (x *Index) Build(ctx context.Context, shard ct.ShardName, sealedSize ct.TreeSize) (ct.TreeSize, error) {
	logID, err := x.findLogID(shard)
	if err != nil {
		return 0, err
	}
	targets := x.assignments.Get(logID).GroupByTarget(keystore.AllPartitions)
	statuses, err := x.collectStatuses(ctx, targets, func(ctx context.Context, node deduppb.IndexClient) (*deduppb.Status, error) {
		return node.Build(ctx, &deduppb.BuildRequest{LogId: logID[:], SealedSize: uint64(sealedSize)})
	})
	var total, replicaCount ct.TreeSize
	for name, partitions := range targets {
		watermarks := parseWatermarks(statuses[name].GetWatermarks())
		for partition := range partitions.All() {
			total, replicaCount = total+min(watermarks[partition], sealedSize), replicaCount+1
		}
	}
	return total / max(replicaCount, 1), err
}

// ReadRedundancy asks the replicas of a shard for their state. One that does not answer is not current.
func (x *Index) ReadRedundancy(ctx context.Context, shard ct.ShardName) (redundancy topology.Redundancy, err error) {
	logID, err := x.findLogID(shard)
	if err == nil {
		x.addRedundancy(ctx, &redundancy, logID, keystore.AllPartitions, "")
	}
	return redundancy, err
}

// InspectNode returns the redundancy that the partitions on node name, over all
// shards, would have without it. A drain is complete when the result is the zero
// topology.Redundancy. A node that does not answer is presumed to hold its usual partitions.
func (x *Index) InspectNode(ctx context.Context, name topology.NodeName) (redundancy topology.Redundancy) {
	for _, log := range x.logs.List() {
		own, hasAnswered := x.readStatuses(ctx, log.id, partitionsByNode{name: 0})[name]
		held := keystore.PartitionSet(own.GetHeldPartitions())
		if !hasAnswered {
			held = x.assignments.Get(log.id).ListUsualPartitions(name)
		}
		x.addRedundancy(ctx, &redundancy, log.id, held, name)
	}
	return redundancy
}

func (x *Index) addRedundancy(ctx context.Context, redundancy *topology.Redundancy, logID ct.LogID, partitions keystore.PartitionSet, excluded topology.NodeName) {
	shard := x.assignments.Get(logID)
	targets := shard.GroupByTarget(partitions)
	delete(targets, excluded)
	statuses := x.readStatuses(ctx, logID, targets)
	for partition := range partitions.All() {
		redundancy[min(countCurrentCopies(shard, partition, statuses), topology.CopyCount)]++
	}
}

// readStatuses omits the nodes that do not answer.
func (x *Index) readStatuses(ctx context.Context, logID ct.LogID, nodes partitionsByNode) map[topology.NodeName]*deduppb.Status {
	statuses, _ := x.collectStatuses(ctx, nodes, func(ctx context.Context, node deduppb.IndexClient) (*deduppb.Status, error) {
		return node.GetStatus(ctx, &deduppb.StatusRequest{LogId: logID[:]})
	})
	return statuses
}

// VerifyReplicas has every replica of a shard read all its records, and compares
// them with expected, the digests of the first size entries. The error names each
// replica that differs, does not answer, or is behind size after catchUpTimeout. A node
// rebuilds a store that it finds damaged. It needs an operator's certificate.
func (x *Index) VerifyReplicas(ctx context.Context, shard ct.ShardName, size ct.TreeSize, expected *keystore.Digests) error {
	logID, err := x.findLogID(shard)
	if err != nil {
		return err
	}
	targets := x.assignments.Get(logID).GroupByTarget(keystore.AllPartitions)
	if len(targets) == 0 {
		return ErrUnavailable
	}
	deadline := time.Now().Add(catchUpTimeout)
	_, err = callNodes(x, targets, func(node deduppb.IndexClient, partitions keystore.PartitionSet) (struct{}, error) {
		var errs []error
		for partition := range partitions.All() {
			request := &deduppb.DigestRequest{LogId: logID[:], Partition: uint32(partition), TreeSize: uint64(size)}
			digest, err := node.ComputeDigest(ctx, request)
			for status.Code(err) == codes.FailedPrecondition && time.Now().Before(deadline) && wait.Sleep(ctx, 5*minTailInterval) {
				digest, err = node.ComputeDigest(ctx, request)
			}
			if actual := (keystore.Digest{Count: digest.GetCount(), Sum: digest.GetSum()}); err == nil && actual != expected[partition] {
				err = fmt.Errorf("digest is %+v, expected %+v", actual, expected[partition])
			}
			if err != nil {
				errs = append(errs, fmt.Errorf("deduplication partition %d: %w", partition, err))
			}
		}
		return struct{}{}, errors.Join(errs...)
	})
	return err
}

// DeleteLog deletes a retired log's stores from every storage node. A node
// refuses while the log is in its configuration. After an error, which names the
// nodes, call it again. It needs an operator's certificate.
func (x *Index) DeleteLog(ctx context.Context, logID ct.LogID) error {
	nodes := partitionsByNode{}
	for _, node := range topology.SelectByRole(x.options.Registry.Nodes(), topology.RoleStorage) {
		nodes[node.Name] = keystore.AllPartitions
	}
	_, err := callNodes(x, nodes, func(node deduppb.IndexClient, _ keystore.PartitionSet) (*deduppb.Empty, error) {
		return node.DeleteLog(ctx, &deduppb.DeleteLogRequest{LogId: logID[:]})
	})
	return err
}
