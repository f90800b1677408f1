package writeset

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// These bound a node's rate of new connections, because all nodes of a large cluster may start together.
// A lock node omits the interval: there are only a few, and all other nodes wait for their proofs.
const absenceGroupSize, absenceGroupInterval = 16, 500 * time.Millisecond

var (
	errCreated    = errors.New("the lock has a record of it")
	errLostByLock = errors.New("storage holds the shard but the lock has no record of it; if the lock was wiped, run `tilelog recover`")
)

// ProveAbsence returns nil only if the log had signed nothing in this cluster before the call. log needs only
// its name and ID, and need not be configured. storageNodes must include every node that may hold it.
func (c *Client) ProveAbsence(ctx context.Context, log *ct.Log, storageNodes []topology.Node) error {
	record, err := readLockRecordOnce(ctx, &shard{Options: &c.options, log: log})
	if err != nil {
		return fmt.Errorf("read the lock: %w", err)
	} else if record.Head.IsCreated() {
		return errCreated
	}
	// Each client starts at another node, and its shards share that order and so their connections.
	startIndex := maphash.String(c.sampleSeed, "") % uint64(max(1, len(storageNodes)))
	running := slices.DeleteFunc(slices.Concat(storageNodes[startIndex:], storageNodes[:startIndex]), isDown)
	silent := slices.DeleteFunc(slices.Clone(storageNodes), func(node topology.Node) bool { return !isDown(node) })
	writeSetSize, delay := c.options.WriteSetSize, time.Duration(0)
	var reports protocol.Reports
	for group := range slices.Chunk(running, absenceGroupSize) {
		if topology.CountHosts(silent) > writeSetSize/2 || !wait.Sleep(ctx, delay) {
			break
		}
		responses := parallel.Map(len(group), group, func(_ int, node topology.Node) *protocolpb.Response { return c.queryNode(ctx, node.Name, log.Name) })
		for index, node := range group {
			if report, err := protocol.ParseReport(node.Name, responses[index], 0); err == nil {
				reports = append(reports, report)
			} else {
				silent = append(silent, node)
			}
		}
		if record.MayBeCreated(reports) {
			return errLostByLock
		}
		if !c.options.IsLockNode {
			delay = absenceGroupInterval
		}
	}
	if !record.ProvesAbsence(reports, storageNodes, writeSetSize) {
		names := topology.ListNames(silent)
		slices.Sort(names)
		return fmt.Errorf("all but %d of at least %d storage hosts must confirm that, and %d nodes do not: %v",
			writeSetSize/2, writeSetSize, len(names), names[:min(len(names), absenceGroupSize)])
	}
	if s := c.shards.Get(log.Name); s != nil && s.log.ID == log.ID {
		s.wasProvenAbsent.Store(true)
	}
	return nil
}

// IsExistenceKnown reports, without I/O, whether this client has seen a commit of the shard or proved
// its absence. Until then, a conclusion from ErrNotCreated must not make a node ready.
func (c *Client) IsExistenceKnown(name ct.ShardName) bool {
	head, _ := c.GetCommittedHead(name)
	return head != (ct.TreeHead{}) || c.shards.Get(name).wasProvenAbsent.Load()
}

func isDown(node topology.Node) bool { return node.State == topology.StateDown }

// queryNode returns nil after an error.
func (c *Client) queryNode(ctx context.Context, node topology.NodeName, shard ct.ShardName) *protocolpb.Response {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	request := &protocolpb.Request{Shard: string(shard), Operation: &protocolpb.Request_Query{Query: &protocolpb.Query{}}}
	response, _ := c.options.Transport.Call(ctx, node, request)
	return response
}

// GetLargestWriteSetSize returns the largest write_set_size in this node's configuration,
// which may be an old one, and in the latest heads that it has seen.
func (c *Client) GetLargestWriteSetSize() int {
	size := c.options.WriteSetSize
	for _, s := range c.shards.List() {
		size = max(size, s.getLockHead().Settings.WriteSetSize, s.getLastResult().head.Settings.WriteSetSize)
		if s.local != nil {
			size = max(size, s.local.Head().Settings.WriteSetSize)
		}
	}
	return size
}

// countReportingHosts returns the number of distinct hosts among the authors of reports.
func (s *shard) countReportingHosts(reports protocol.Reports) int {
	return topology.CountHosts(slices.DeleteFunc(slices.Clone(s.Nodes()), func(node topology.Node) bool { return !reports.Contains(node.Name) }))
}
