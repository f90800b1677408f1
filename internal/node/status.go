package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/admin"
)

const (
	recoveringPollInterval = 25 * time.Millisecond
	readyPollInterval      = 500 * time.Millisecond
	// A wait is logged after firstWaitWarning, and then every waitWarningInterval.
	firstWaitWarning    = 3 * time.Second
	waitWarningInterval = 15 * time.Second

	statusTimeout = 500 * time.Millisecond
	// Up to maxProbedNodeCount nodes, status.json asks each node for its state,
	// because the table can still describe a node's previous boot.
	maxProbedNodeCount = 32
)

func (n *node) setStartupStep(step string) { n.startupStep.Store(&step) }

// refreshState derives the node's state from what its components are waiting for.
func (c *components) refreshState() (topology.State, []string) {
	waiting, unverified := []string{}, c.listUnverified()
	if c.isStopping.Load() {
		waiting = append(waiting, "its handover, to stop")
	}
	for _, listWaits := range c.waitLists {
		waiting = append(waiting, listWaits()...)
	}
	state := topology.StateReady
	if len(waiting) > 0 {
		state = topology.StateRecovering
	} else if len(unverified) > 0 {
		state = topology.StateServing
	}
	c.registry.SetState(state)
	return state, waiting
}

// reportState keeps the registry and the log informed until ctx ends.
func (n *node) reportState(ctx context.Context, c *components) {
	n.classifyBoot(ctx)
	lastReady, warningDelay, loggedState := time.Now(), firstWaitWarning, topology.StateRecovering
	for {
		if usage, err := n.options.FS.GetDiskUsage(n.config.DataDirectory); err == nil {
			c.registry.SetFreeBytes(usage.AvailBytes)
		}
		state, waiting := c.refreshState()
		elapsed := time.Since(lastReady)
		interval := min(recoveringPollInterval+elapsed/50, readyPollInterval)
		if state.IsServing() {
			if state != loggedState {
				slog.Info("node is " + string(state))
			}
			lastReady, warningDelay, loggedState, interval = time.Now(), firstWaitWarning, state, readyPollInterval
		} else if elapsed > warningDelay {
			slog.Warn("node is recovering", "waiting", waiting)
			warningDelay, loggedState = elapsed+waitWarningInterval, state
		}
		if !wait.SleepPeriod(ctx, interval) {
			return
		}
	}
}

func (c *components) isLockLeader() bool { return c.lockMember != nil && c.lockMember.IsLeader() }

// listWaits is empty exactly while the node is serving.
func (n *node) listWaits() []string {
	c := n.components.Load()
	if c == nil {
		return []string{*n.startupStep.Load()}
	}
	_, waiting := c.refreshState()
	return waiting
}

func (n *node) readStatus(ctx context.Context) admin.Status {
	return n.readFileStatus(ctx, n.getFile())
}

// readFileStatus lists the shards in the order of file.
func (n *node) readFileStatus(ctx context.Context, file *loadedFile) admin.Status {
	status := admin.Status{Name: n.config.Name, PID: os.Getpid()}
	for _, shard := range file.Shards {
		status.Shards = append(status.Shards, admin.ShardStatus{Name: shard.Name, Error: "this node is starting"})
	}
	c := n.components.Load()
	if c == nil {
		status.Waiting = []string{*n.startupStep.Load()}
		status.Nodes = []topology.Node{n.config.AsSeed().AsNode()}
		return status
	}

	status.Unverified = c.listUnverified()
	ownState, waiting := c.refreshState()
	status.BootID, status.Waiting, status.Nodes = string(c.registry.BootID()), waiting, slices.Clone(c.registry.Nodes())
	status.LockLeader = c.isLockLeader()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var group sync.WaitGroup
	for i, member := range status.Nodes {
		if member.Name == status.Name {
			status.Nodes[i].State = ownState
		} else if len(status.Nodes) <= maxProbedNodeCount && member.State != topology.StateDown {
			group.Go(func() { status.Nodes[i].State = c.registry.ProbeState(ctx, member.Name) })
		}
	}
	for i, shard := range file.Shards {
		group.Go(func() { status.Shards[i] = c.readShardStatus(ctx, shard.Name) })
	}
	group.Wait()
	return status
}

func (c *components) readShardStatus(ctx context.Context, name ct.ShardName) admin.ShardStatus {
	description, err := c.writeSets.Describe(ctx, name)
	status := admin.ShardStatus{
		Name:       name,
		Sequencer:  description.Sequencer,
		WriteSet:   description.WriteSet,
		Epoch:      uint64(description.Epoch),
		Frozen:     description.Frozen,
		Suspended:  description.Head.SuspendsSubmissions && !description.Frozen,
		MirrorMode: description.Head.Mirror.Mode,
		NotCreated: errors.Is(err, writeset.ErrNotCreated),
	}
	if err != nil {
		status.Error, description.Checkpoint = err.Error(), c.writeSets.LatestCheckpoint(name)
	}
	if c.sequencer != nil {
		for _, own := range c.sequencer.Status() {
			if own.Name == name {
				status.TakeoverError, status.TakeoverReason = own.Problem, own.Reason
				status.MirrorStatus = convertMirrorStatus(own)
			}
		}
	}
	status.TreeSize, status.Timestamp = description.Checkpoint.Size, description.GetCommitTimestamp()
	return status
}
