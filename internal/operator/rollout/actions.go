package rollout

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

const pollInterval = 200 * time.Millisecond

// runActions starts the stopped nodes together, because they may need each other for a
// quorum. It then completes one running node before it changes the next, so a bundle with
// which a node cannot start reaches only one of them.
func (r *rollout) runActions(ctx context.Context) error {
	stopped := r.selectHosts(r.needsStart)
	// Each of these must answer with its new configuration, even if it becomes silent during the run.
	pending := slices.Concat(stopped, r.selectHosts(r.isOutdated))
	if err := r.startNodes(ctx, stopped); err != nil {
		return err
	}
	for _, h := range r.listUpdateOrder() {
		if !slices.Contains(stopped, h) {
			if err := r.updateBundle(ctx, h); err != nil {
				return err
			}
		}
		if slices.Contains(pending, h) && r.isDown(h) {
			if err := r.waitUntilUp(ctx, h); err != nil {
				return err
			}
		}
		if r.needsRestart(h) {
			if err := r.restartNode(ctx, h); err != nil {
				return err
			}
		}
	}
	for _, h := range slices.Concat(pending, r.selectHosts(r.needsReload)) {
		if err := r.waitForConfiguration(ctx, h); err != nil {
			return err
		}
	}
	for _, h := range stopped {
		if err := r.waitUntilServing(ctx, h); err != nil {
			return err
		}
	}
	if r.changesMirrorMode {
		return r.waitForMirrorMode(ctx)
	}
	return nil
}

// listUpdateOrder starts with the nodes that are not serving: they may be waiting for this
// change, and the others wait for them.
func (r *rollout) listUpdateOrder() []*host {
	isServing := func(h *host) bool { return r.getMember(h).State.IsServing() }
	return append(r.selectHosts(func(h *host) bool { return !isServing(h) }), r.selectHosts(isServing)...)
}

func (r *rollout) updateBundle(ctx context.Context, h *host) error {
	if !needsInstallation(h) {
		return nil
	}
	fmt.Fprintf(r.Output, "Installing revision %d on %s.\n", h.next.Revision.Number, h.name)
	return h.installBundle(ctx, r.isDisconnected(h))
}

func (r *rollout) startNodes(ctx context.Context, hosts []*host) error {
	for _, h := range hosts {
		if err := r.updateBundle(ctx, h); err != nil {
			return err
		}
	}
	for _, h := range hosts {
		fmt.Fprintf(r.Output, "Starting %s.\n", h.name)
		// Unlike a restart, this does not interrupt a node that only the workstation cannot reach.
		if _, err := h.runCommand(ctx, nil, "systemctl", "enable", "--now", "tilelog"); err != nil {
			return err
		}
		if r.mayRunOutdatedConfig(h) {
			if _, err := h.runCommand(ctx, nil, "systemctl", "restart", "tilelog"); err != nil {
				return err
			}
		}
	}
	for _, h := range hosts {
		if err := r.waitUntilUp(ctx, h); err != nil {
			return err
		}
	}
	return nil
}

// mayRunOutdatedConfig reports whether a node that does not answer may be running, outside
// the cluster, with the config.yaml or the CAs that this run has replaced.
func (r *rollout) mayRunOutdatedConfig(h *host) bool {
	isUnchanged := reflect.DeepEqual(h.installedConfig, h.nextConfig) && bytes.Equal(h.installed.AuthorityPEM, h.next.AuthorityPEM)
	if r.cluster == nil || h.installedConfig.Name == "" || isUnchanged {
		return false
	}
	row, err := r.cluster.Table.FindNode(h.name)
	return err != nil || row.State == topology.StateDown || row.Address != h.nextConfig.Advertise.Peer
}

func (r *rollout) restartNode(ctx context.Context, h *host) error {
	if !r.AllowsOutage {
		if err := r.cluster.WaitUntilRestartIsSafe(ctx, r.Output, h.name); err != nil {
			return err
		}
	}
	fmt.Fprintf(r.Output, "Restarting %s.\n", h.name)
	if _, err := h.runCommand(ctx, nil, "systemctl", "restart", "tilelog"); err != nil {
		return err
	}
	if err := r.waitForConfiguration(ctx, h); err != nil {
		return err
	}
	return r.waitUntilServing(ctx, h)
}

func (r *rollout) waitForConfiguration(ctx context.Context, h *host) error {
	isLoaded := func() bool { return r.getMember(h).RestartDigest == h.restartDigest }
	if isLoaded() {
		return nil
	}
	err := r.waitForAnswer(ctx, h, isLoaded)
	if reason := r.getMember(h).ReloadError; err != nil && reason != "" {
		return fmt.Errorf("%w\nIt reports: %s", err, reason)
	}
	return err
}

func (r *rollout) isDown(h *host) bool { return r.getMember(h).State == topology.StateDown }

func (r *rollout) waitUntilUp(ctx context.Context, h *host) error {
	return r.waitForAnswer(ctx, h, func() bool { return !r.isDown(h) })
}

func (r *rollout) waitForAnswer(ctx context.Context, h *host, hasAnswered func() bool) error {
	deadline := time.Now().Add(r.StartTimeout)
	for r.refreshMembers(ctx); !hasAnswered(); r.refreshMembers(ctx) {
		if time.Now().After(deadline) {
			return fmt.Errorf("node %s does not answer with its new configuration after %s; see `ssh %s sudo journalctl -u tilelog`", h.name, r.StartTimeout, h.name)
		}
		if !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// waitUntilServing does not wait if an outage is allowed, because a node may then be unable
// to serve before later ones are changed.
func (r *rollout) waitUntilServing(ctx context.Context, h *host) error {
	if r.AllowsOutage {
		return nil
	}
	return r.cluster.WaitUntilServing(ctx, r.Output, h.name)
}
