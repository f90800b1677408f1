package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/config"
)

const filePollInterval = time.Second

// reloadStatus is immutable. It changes only when a reload is complete.
type reloadStatus struct {
	restartDigest config.RestartDigest
	state         config.ReloadState
	// problem says why the installed file is not loaded, or is empty.
	problem string
}

func (n *node) openReload(c *components) error {
	file := n.getFile()
	status := reloadStatus{restartDigest: file.restartDigest, state: file.reloadState}
	if c.replicas != nil {
		names, err := c.replicas.ListUnconfiguredShards()
		if err != nil {
			return err
		}
		for _, name := range names {
			status.state.FormerShards = append(status.state.FormerShards, config.ShardIdentity{Name: name})
		}
	}
	n.reloadStatus.Store(&status)
	c.tasks["reload of the shards"] = func(ctx context.Context) error { return n.followFile(ctx, c) }
	return nil
}

// followFile loads each new version of the node's file. It repeats a failed attempt,
// because an orchestrator may deliver a key after the file that names it.
func (n *node) followFile(ctx context.Context, c *components) error {
	for wait.SleepPeriod(ctx, filePollInterval) {
		var err error
		if !n.getFile().isInstalledAt(n.options.ConfigFile) {
			err = n.reloadFile(ctx, c)
		}
		if errors.Is(err, errDiskFault) {
			return err
		}
		n.reportReloadProblem(err)
	}
	return nil
}

func (n *node) reportReloadProblem(err error) {
	status, problem := *n.reloadStatus.Load(), ""
	if err != nil {
		problem = err.Error()
	}
	if problem != status.problem && problem != "" {
		slog.Warn("keeping the running configuration", "file", n.options.ConfigFile, "error", err)
	}
	status.problem = problem
	n.reloadStatus.Store(&status)
}

// reloadFile changes nothing unless it succeeds or returns errDiskFault.
func (n *node) reloadFile(ctx context.Context, c *components) error {
	next, err := loadFile(n.options.ConfigFile)
	if err != nil {
		return err
	}
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	previous, state := n.getFile(), n.reloadStatus.Load().state
	added, removed := next.listLogsMissingFrom(previous), previous.listLogsMissingFrom(next)
	if err := state.CheckSuccessor(next.reloadState); err != nil {
		return err
	}
	if err := n.checkAdditions(c, added); err != nil {
		return err
	}
	if err := c.checkRemovals(ctx, removed); err != nil {
		return err
	}
	if err := n.changeShards(c, next, added, removed); err != nil {
		return fmt.Errorf("%w: %w", errDiskFault, err)
	}
	status := reloadStatus{restartDigest: next.restartDigest, state: next.reloadState}
	status.state.FormerShards = slices.Clone(state.FormerShards)
	for _, log := range removed {
		status.state.FormerShards = append(status.state.FormerShards, config.NewShardIdentity(log))
	}
	n.reloadStatus.Store(&status)
	slog.Info("configuration is reloaded", "revision", next.Revision, "shards", next.ShardNames())
	return nil
}
