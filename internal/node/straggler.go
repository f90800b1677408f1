package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/straggler"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

const (
	latencyProbeFile  = "latency-probe"
	comparedPeerCount = 4
)

func (n *node) openStragglerDetector(c *components) error {
	c.tasks["straggler detector"] = straggler.New(straggler.Options{
		Pool: c.pool, Server: c.peerServer, IsLeading: c.isLeading, TransferLeadership: c.transferLeadership, SyncDisk: n.syncLatencyProbe,
		IsStandby: c.isStandby, MarkSlow: c.sequencer.MarkSlow,
		ListPeers: func() (peers []topology.NodeName) {
			for _, seed := range n.config.Seeds {
				if seed.Name != n.config.Name && len(peers) < comparedPeerCount {
					peers = append(peers, seed.Name)
				}
			}
			return peers
		},
	}).Run
	return nil
}

func (n *node) syncLatencyProbe() error {
	file, err := n.options.FS.OpenReadWrite(n.joinDataPath(latencyProbeFile))
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.SyncData(), file.Close())
}

func (c *components) isLeading() bool {
	return c.lockMember != nil && c.lockMember.IsLeader() ||
		c.sequencer != nil && slices.ContainsFunc(c.sequencer.Status(), func(status machine.ShardStatus) bool { return status.IsServing })
}

func (c *components) isStandby() bool {
	return c.sequencer != nil && slices.ContainsFunc(c.sequencer.Status(), func(status machine.ShardStatus) bool { return status.IsStandby })
}

func (c *components) transferLeadership(ctx context.Context, latency, peerLatency time.Duration) {
	slog.Warn("this node's disk or link is slow; handing over its leading roles", "latency", latency, "peer_latency", peerLatency)
	if c.lockMember != nil {
		ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
		defer cancel()
		if err := c.lockMember.Resign(ctx); err != nil {
			slog.Warn("the lock's leadership was not transferred", "error", err)
		}
	}
	if c.sequencer != nil {
		c.sequencer.MarkSlow()
	}
}
