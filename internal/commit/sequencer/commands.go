package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// commandError is a node's refusal of a command, or a failure to reach it.
type commandError struct {
	node   topology.NodeName
	status *status.Status
}

func (e *commandError) Error() string              { return fmt.Sprintf("node %s: %s", e.node, e.status.Message()) }
func (e *commandError) Unwrap() error              { return errorsByCode[e.status.Code()] }
func (e *commandError) GRPCStatus() *status.Status { return e.status }

func sendCommand(ctx context.Context, pool *peer.Pool, node topology.NodeName, command *sequencerpb.Command) error {
	if _, err := sequencerpb.NewSequencerClient(pool.Conn(node, peer.Commit)).RunCommand(ctx, command); err != nil {
		return &commandError{node: node, status: status.Convert(err)}
	}
	return nil
}

// Create creates an empty shard. It fails with ErrAlreadyExists if the lock or a
// storage node knows the log ID; other errors are retryable.
func (c *Client) Create(ctx context.Context, shard ct.ShardName) error {
	return c.sendToStandby(ctx, &sequencerpb.Command{Shard: string(shard), Action: &sequencerpb.Command_Create_{Create: &sequencerpb.Command_Create{}}})
}

// Recover resumes a shard that has lost its lock record, or a member during a cold
// start. It fails with ErrHalted and the evidence if entries may have been lost.
// checkpoint is optional: a signed note from outside, which can only cause a refusal.
func (c *Client) Recover(ctx context.Context, shard ct.ShardName, recovery Recovery) error {
	action := &sequencerpb.Command_Recover_{Recover: &sequencerpb.Command_Recover{Checkpoint: recovery.SignedNote, RequiresQuorum: recovery.RequiresQuorum}}
	return c.sendToStandby(ctx, &sequencerpb.Command{Shard: string(shard), Action: action})
}

// Recovery has the arguments of Recover.
type Recovery = machine.Recovery

// MirrorRecovery has the arguments of RecoverFromMirror.
type MirrorRecovery = machine.MirrorRecovery

// RecoverFromMirror continues a shard from the bucket. ErrHalted and ErrNotInMirror are final, and other errors are retryable.
func (c *Client) RecoverFromMirror(ctx context.Context, shard ct.ShardName, recovery MirrorRecovery) error {
	arguments := &sequencerpb.Command_RecoverFromMirror{Checkpoint: recovery.SignedNote, IsCopyTrusted: recovery.IsCopyTrusted, IsDryRun: recovery.IsDryRun}
	return c.sendToStandby(ctx, &sequencerpb.Command{Shard: string(shard), Action: &sequencerpb.Command_RecoverFromMirror_{RecoverFromMirror: arguments}})
}

// DetachMirror makes a synchronous shard asynchronous without its bucket. It fails like Recover.
func (c *Client) DetachMirror(ctx context.Context, shard ct.ShardName) error {
	action := &sequencerpb.Command_DetachMirror_{DetachMirror: &sequencerpb.Command_DetachMirror{}}
	return c.sendToStandby(ctx, &sequencerpb.Command{Shard: string(shard), Action: action})
}

// Freeze makes the shard refuse new entries permanently. On return, the published
// tree contains every receipt.
func (c *Client) Freeze(ctx context.Context, shard ct.ShardName) error {
	return c.sendToSequencer(ctx, &sequencerpb.Command{Shard: string(shard), Action: &sequencerpb.Command_Freeze_{Freeze: &sequencerpb.Command_Freeze{}}})
}

// Retire marks a frozen shard's lock record as a tombstone. It deletes nothing.
func (c *Client) Retire(ctx context.Context, shard ct.ShardName) error {
	return c.sendToSequencer(ctx, &sequencerpb.Command{Shard: string(shard), Action: &sequencerpb.Command_Retire_{Retire: &sequencerpb.Command_Retire{}}})
}

// SuspendSubmissions makes the shard refuse new entries, or accept them again. After a suspension, the published tree contains every receipt.
func (c *Client) SuspendSubmissions(ctx context.Context, shard ct.ShardName, isSuspended bool) error {
	return c.sendToSequencer(ctx, &sequencerpb.Command{Shard: string(shard), Action: &sequencerpb.Command_SuspendSubmissions{SuspendSubmissions: isSuspended}})
}

// Move makes successor the shard's sequencer, and keeps the shard from following the others.
func (c *Client) Move(ctx context.Context, shard ct.ShardName, successor topology.NodeName) error {
	const takeoverTimeout = 5 * time.Second
	previous, err := c.locateSequencer(ctx, shard)
	if err != nil {
		return err
	}
	command := &sequencerpb.Command{Shard: string(shard), Action: &sequencerpb.Command_MoveTo{MoveTo: string(successor)}}
	if err := sendCommand(ctx, c.options.Pool, previous, command); err != nil || previous == successor {
		return err
	}
	waitCtx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	c.waitForSuccessor(waitCtx, shard, previous)
	current, err := c.locateSequencer(ctx, shard)
	if err == nil && current != successor {
		return fmt.Errorf("node %s did not take over shard %s; its sequencer is %s", successor, shard, current)
	}
	return err
}

// Halt calls machine.Halt on the sequencer, because a standby's swap would compete with
// its commits. It does not wait for the lock.
func (c *Client) Halt(ctx context.Context, shard ct.ShardName, reason string) error {
	return c.sendToSequencer(ctx, &sequencerpb.Command{Shard: string(shard), Action: &sequencerpb.Command_HaltReason{HaltReason: reason}})
}

// HaltShard calls machine.Halt on this node.
func (s *Service) HaltShard(shard ct.ShardName, reason string) {
	s.runEvent(func() { s.machine.Halt(shard, reason, func(error) {}) })
}

// EndTerm is machine.Machine.EndTerm.
func (s *Service) EndTerm(shard ct.ShardName, signed ct.TreeHead, reason string) {
	s.runEvent(func() { s.machine.EndTerm(shard, signed, reason, func(error) {}) })
}

func (c *Client) sendToSequencer(ctx context.Context, command *sequencerpb.Command) error {
	target, err := c.locateSequencer(ctx, ct.ShardName(command.Shard))
	if err != nil {
		return err
	}
	return sendCommand(ctx, c.options.Pool, target, command)
}

// sendToStandby sends command to the shard's first standby that is reachable and has the shard.
func (c *Client) sendToStandby(ctx context.Context, command *sequencerpb.Command) error {
	return c.callStandby(ct.ShardName(command.Shard), func(node topology.NodeName) error { return sendCommand(ctx, c.options.Pool, node, command) })
}

func (c *Client) callStandby(shard ct.ShardName, call func(topology.NodeName) error) error {
	if !slices.Contains(c.options.Shards, shard) {
		return fmt.Errorf("shard %q is not configured", shard)
	}
	err := errors.New("no node has the sequencer role")
	standbys, _ := policy.ListStandbys(c.options.Nodes())
	for _, standby := range standbys {
		if err = call(standby); status.Code(err) != codes.Unavailable && status.Code(err) != codes.NotFound {
			break
		}
	}
	return err
}
