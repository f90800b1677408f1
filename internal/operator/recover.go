package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// VerifyCheckpoint returns the shard that signed a checkpoint, and its content.
func (c *Connection) VerifyCheckpoint(signedNote []byte) (*ct.Log, ct.Checkpoint, error) {
	for _, log := range c.Logs {
		if checkpoint, err := log.VerifyCheckpoint(signedNote); err == nil {
			return log, checkpoint, nil
		}
	}
	return nil, ct.Checkpoint{}, fmt.Errorf("not a checkpoint signed by one of the shards %v", c.ListShardNames())
}

// queryStorageNodes omits the nodes that do not answer.
func (c *Connection) queryStorageNodes(ctx context.Context, log *ct.Log) protocol.Reports {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	nodes := topology.SelectByRole(c.Table.Nodes(), topology.RoleStorage)
	request := &protocolpb.Request{Shard: string(log.Name), Operation: &protocolpb.Request_Query{Query: &protocolpb.Query{}}}
	reports := parallel.Map(maxConcurrentCalls, nodes, func(_ int, node topology.Node) protocol.Report {
		// Either error gives the zero Report.
		response, _ := writeset.Transport{Pool: c.Pool}.Call(ctx, node.Name, request)
		report, _ := protocol.ParseReport(node.Name, response, 0)
		return report
	})
	return slices.DeleteFunc(reports, func(report protocol.Report) bool { return report.Member == "" })
}

// IsShardAbsent reports whether the lock and the storage nodes prove that a shard was never
// created. It waits for a lock that is starting.
func (c *Connection) IsShardAbsent(ctx context.Context, log *ct.Log) bool {
	var record protocol.LockRecord
	err := retryCommand(ctx, io.Discard, func(ctx context.Context) (err error) {
		if !record.MayBeCreated(c.queryStorageNodes(ctx, log)) {
			record, err = c.ReadLockRecord(ctx, log)
		}
		return err
	})
	return err == nil && record.ProvesAbsence(c.queryStorageNodes(ctx, log), topology.SelectByRole(c.Table.Nodes(), topology.RoleStorage), c.Config.WriteSetSize)
}

// ErrBeingImported means that a shard has nothing to recover yet.
var ErrBeingImported = errors.New("it is being imported, which only `tilelog import cutover` completes")

// isBeingImported confirms a sequencer's refusal, which may predate the cutover.
func (c *Connection) isBeingImported(ctx context.Context, log *ct.Log) bool {
	record, err := c.ReadLockRecord(ctx, log)
	return err == nil && record.Head.Lifecycle == protocol.Importing && !c.queryStorageNodes(ctx, log).FindLatestHead(record.Head).IsCreated()
}

// hasLostReservation reports whether an imported shard has left only promises, and no lock record. A restarted
// node then waits for the record. The sequencer reserves the shard again only if it can prove that it is not created.
func (c *Connection) hasLostReservation(ctx context.Context, log *ct.Log) bool {
	if !slices.Contains(c.Config.ImportedShards, log.Name) {
		return false
	}
	record, err := c.ReadLockRecord(ctx, log)
	if err != nil || record.Exists() {
		return false
	}
	reports := c.queryStorageNodes(ctx, log)
	return record.MayBeCreated(reports) && !reports.FindLatestHead(record.Head).IsCreated()
}

// RecoverShard asks a sequencer to resume a shard. The sequencer alone judges the
// evidence. known are checkpoints from outside the cluster: if one proves a fork, the
// shard is permanently halted. Unless mayOmitMember, the sequencer omits no member that an automatic takeover would await.
func (c *Connection) RecoverShard(ctx context.Context, output io.Writer, log *ct.Log, known []ct.Checkpoint, mayOmitMember bool) error {
	recovery := sequencer.Recovery{SignedNote: findNewestCheckpoint(known).Note, RequiresQuorum: !mayOmitMember}
	err := retryCommand(ctx, output, func(ctx context.Context) (err error) {
		if len(known) == 0 && c.hasLostReservation(ctx, log) {
			_ = c.Sequencer.ReserveImport(ctx, log.Name) // Recover reports the resulting state.
		}
		if err = c.Sequencer.Recover(ctx, log.Name, recovery); err == nil {
			_, err = c.WriteSets.ReadCheckpoint(ctx, log.Name)
		} else if errors.Is(err, sequencer.ErrAlreadyExists) && c.isBeingImported(ctx, log) {
			return ErrBeingImported
		}
		if err != nil {
			return err
		}
		// A sequencer that has not yet noticed the loss of its record reports success.
		record, err := c.ReadLockRecord(ctx, log)
		if err == nil && !record.Exists() {
			return errors.New("the lock has no record")
		}
		return err
	}, sequencer.ErrHalted, ErrBeingImported)
	if err != nil {
		return fmt.Errorf("shard %s is not recovered: %w", log.Name, err)
	}
	return c.haltUnlessExtended(ctx, output, log, known)
}

func findNewestCheckpoint(checkpoints []ct.Checkpoint) (newest ct.Checkpoint) {
	for _, checkpoint := range checkpoints {
		if checkpoint.Timestamp > newest.Timestamp {
			newest = checkpoint
		}
	}
	return newest
}

// haltUnlessExtended is CompareCheckpoints, but halts a shard that has forked.
func (c *Connection) haltUnlessExtended(ctx context.Context, output io.Writer, log *ct.Log, known []ct.Checkpoint) error {
	err := c.CompareCheckpoints(ctx, output, log, known)
	if errors.Is(err, tree.ErrFork) {
		return errors.Join(err, c.haltShard(ctx, output, log, err.Error()))
	}
	return err
}

// haltShard returns once the lock and a majority of the write set hold the halt.
func (c *Connection) haltShard(ctx context.Context, output io.Writer, log *ct.Log, reason string) error {
	err := retryCommand(ctx, output, func(ctx context.Context) error {
		record, _ := c.ReadLockRecord(ctx, log)
		if record.ForkReason == "" {
			return cmp.Or(c.Sequencer.Halt(ctx, log.Name, reason), errors.New("the lock does not hold the halt yet"))
		}
		reports := c.queryStorageNodes(ctx, log)
		if !record.Head.Membership.HasMajority(func(member topology.NodeName) bool {
			return protocol.ParseRestriction(reports.Get(member).EncodedRestriction).ForkReason != ""
		}) {
			return fmt.Errorf("the lock holds the halt, but no majority of the write set %v has stored it yet", record.Head.Membership.Members())
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("shard %s is not halted, so stop every node now: %w", log.Name, err)
	}
	fmt.Fprintf(output, "Shard %s is permanently halted.\n", log.Name)
	return nil
}

// CompareCheckpoints returns an error unless the shard serves a tree that extends
// each of known. It changes nothing.
func (c *Connection) CompareCheckpoints(ctx context.Context, output io.Writer, log *ct.Log, known []ct.Checkpoint) error {
	description, err := c.describeShard(ctx, output, log)
	if err != nil {
		return fmt.Errorf("shard %s: %w", log.Name, err)
	}
	published := description.Checkpoint
	for _, checkpoint := range known {
		if conflict := c.verifyPredecessor(ctx, log, checkpoint, published); errors.Is(conflict, tree.ErrFork) {
			return fmt.Errorf("the tree of shard %s does not extend the supplied checkpoint: %w; see \"The log has forked\" in the runbook", log.Name, conflict)
		} else if conflict != nil {
			err = fmt.Errorf("shard %s is serving, but cannot be compared with the supplied checkpoint: %w", log.Name, conflict)
		}
	}
	if err == nil {
		fmt.Fprintf(output, "Shard %s is serving, with %d entries.\n", log.Name, published.Size)
	}
	return err
}

// verifyPredecessor compares hashes, because a tree that was rolled back can grow past known again.
func (c *Connection) verifyPredecessor(ctx context.Context, log *ct.Log, known, published ct.Checkpoint) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	hashes, err := tiles.NewReader(tiles.Options{Logs: c.Logs, WriteSet: c.WriteSets, Segments: c.Segments}).OpenTree(ctx, log.Name, published.Size)
	if err != nil {
		return err
	}
	return tree.VerifyPredecessor(known.TreeHead, published.TreeHead, hashes)
}
