package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/marker"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

var errReadOnly = refusal.Unavailable.Errorf("this node serves only reads until its disk works")

// serveWhileDiskIsFull postpones the restart after a disk fault for as long as the disk is
// full, since the next boot could not open the data directory. To its peers the node has
// failed. To monitors it serves what it holds, and what it can read from the peers.
func (n *node) serveWhileDiskIsFull(ctx context.Context, fault error) {
	c := n.components.Load()
	if c == nil || c.publicServer == nil || !isOutOfSpace(fault) {
		return
	}
	slog.Error("serving only reads until the disk has space", "error", fault)
	n.setDiskStep(fault)
	n.leaveCluster(ctx)
	for err := fault; isOutOfSpace(err) && wait.Sleep(ctx, diskProbeInterval); err = probeDisk(n.options.FS, n.config.DataDirectory) {
		n.setDiskStep(err)
	}
}

// waitWhileDirectoryIsReplaced postpones the restart after a disk fault while the copy marker is another
// than this boot's, and returns false if ctx ends first. A restore may still be in progress, and
// the next boot would mark its remaining files as originals.
func (n *node) waitWhileDirectoryIsReplaced(ctx context.Context) bool {
	copyMarker := n.copyMarker.Load()
	// An unmounted volume is no restore. Only a restart releases it, and the next boot waits for its return.
	isMounted := func() bool { return !errors.Is(checkMountPoint(n.config.DataDirectory), errUnmounted) }
	if copyMarker == nil || !errors.Is(copyMarker.Verify(), marker.ErrReplaced) || !isMounted() {
		return true
	}
	slog.Error("waiting for a restart", "error", marker.ErrReplaced)
	n.setStartupStep(fmt.Sprintf("a restart by the operator, once its files are complete: %v", marker.ErrReplaced))
	n.leaveCluster(ctx)
	for copyMarker.Verify() != nil && isMounted() {
		if !wait.Sleep(ctx, diskProbeInterval) {
			return false
		}
	}
	return true
}

// leaveCluster makes a started node fail for its peers and refuse submissions. It keeps serving reads.
func (n *node) leaveCluster(ctx context.Context) {
	c := n.components.Swap(nil)
	if c == nil {
		return
	}
	if c.publicServer != nil {
		c.publicServer.RefuseSubmissions(errReadOnly)
	}
	n.stopTasks()
	c.followCluster(ctx, *n.startupStep.Load())
	go c.peerServer.Stop() // A handler that reported the fault never returns.
}

// followCluster starts the tasks that a node needs for reads, none of which writes to its disk.
func (c *components) followCluster(ctx context.Context, startupStep string) {
	go c.registry.FollowTable(ctx, startupStep)
	if c.publicTLS != nil {
		go c.publicTLS.Follow(ctx)
	}
}

func (n *node) setDiskStep(err error) { n.setStartupStep(fmt.Sprintf("a working disk: %v", err)) }

// serveFromPeers starts the public server of a boot that cannot use its data directory. It opens
// the components of the read role, and only follows the membership table, so the node stays down for its peers.
// If fault is a full disk, it also reads its own segments.
func (n *node) serveFromPeers(ctx context.Context, fault error) error {
	readOnly := *n.config
	readOnly.Roles = []topology.Role{topology.RoleRead}
	reader := &node{options: n.options, config: &readOnly, credentials: n.credentials, metrics: n.metrics, outcome: n.outcome}
	reader.file.Store(n.getFile())
	reader.hasReadOnlySegments = isOutOfSpace(fault) && n.config.HasRole(topology.RoleStorage)
	c, err := reader.openComponents(ctx)
	if err != nil {
		return err
	}
	c.publicServer.RefuseSubmissions(errReadOnly)
	c.followCluster(ctx, *n.startupStep.Load())
	c.publicServer.SetHandlers(c.publicHandlers)
	return nil
}
