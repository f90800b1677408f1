package node

import (
	"context"
	"fmt"
	"log/slog"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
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
	n.components.Store(nil)
	c.publicServer.RefuseSubmissions(errReadOnly)
	n.stopTasks()
	go c.registry.FollowTable(ctx)
	go c.peerServer.Stop() // A handler that reported the fault never returns.
	for err := fault; isOutOfSpace(err) && wait.Sleep(ctx, diskProbeInterval); err = probeDisk(n.options.FS, n.config.DataDirectory) {
		n.setDiskStep(err)
	}
}

func (n *node) setDiskStep(err error) { n.setStartupStep(fmt.Sprintf("a working disk: %v", err)) }

// serveFromPeers starts the public server of a boot that cannot use its data directory. It opens
// the components of the read role, and only follows the membership table, so the node stays down for its peers.
func (n *node) serveFromPeers(ctx context.Context) error {
	readOnly := *n.config
	readOnly.Roles = []topology.Role{topology.RoleRead}
	reader := &node{options: n.options, config: &readOnly, keys: n.keys, credentials: n.credentials, metrics: n.metrics, outcome: n.outcome}
	c, err := reader.openComponents(ctx)
	if err != nil {
		return err
	}
	c.publicServer.RefuseSubmissions(errReadOnly)
	go c.registry.FollowTable(ctx)
	c.publicServer.SetHandlers(c.publicHandlers)
	c.publicServer.EndStartup()
	return nil
}
