package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/monitor/exchange"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

func (n *node) openMonitorExchange(c *components) error {
	warnings := rate.Sometimes{Interval: time.Minute}
	c.tasks["peer monitor"] = exchange.New(exchange.Options{
		Name: n.config.Name, Monitor: c.monitor, Pool: c.pool, Server: c.peerServer,
		ListColleagues:   func() []topology.NodeName { return n.listColleagues(c) },
		ListDependencies: func() []topology.NodeName { return n.reviewCommitDependencies(c) },
		HandleFinding: func(ctx context.Context, finding monitor.Finding) {
			warnings.Do(func() {
				slog.Warn("this node is much slower than its peers, and gives up the work that they can do",
					"operation", finding.Kind.String(), "delay", finding.Delay, "peer_delay", finding.Reference)
			})
			c.yieldLockLeadership(ctx)
		},
	}).Run
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tilelog_node_late", Help: "1 while this node's disk, link or processors count as much slower than its peers'.",
	}, func() float64 {
		if c.monitor.IsLate(n.config.Name) {
			return 1
		}
		return 0
	})
	return nil
}

func (c *components) yieldLockLeadership(ctx context.Context) {
	if c.lockMember == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	if err := c.lockMember.YieldLeadership(ctx); err != nil {
		slog.Warn("the lock's leadership was not transferred", "error", err)
	}
}

// listColleagues returns the nodes that perform the same writes as this one.
func (n *node) listColleagues(c *components) (names []topology.NodeName) {
	if c.lockMember != nil {
		names = lock.ListNodes(c.registry.Nodes())
	}
	for _, shard := range n.getFile().ShardNames() {
		if c.replicas != nil && c.replicas.Get(shard) != nil {
			if members := c.replicas.Get(shard).Head().Membership.Current; slices.Contains(members, n.config.Name) {
				names = append(names, members...)
			}
		}
	}
	return names
}

// reviewCommitDependencies returns the members that a sequencer could replace. One without the
// lock role also chooses among the lock nodes, and the lock's leadership follows its swaps there.
func (n *node) reviewCommitDependencies(c *components) (names []topology.NodeName) {
	isServing := false
	for _, status := range c.listShardStatuses() {
		isServing = isServing || status.IsServing
		if status.IsServing && len(c.registry.Nodes()) > len(status.Head.Membership.Current) {
			names = append(names, status.Head.Membership.Current...)
		}
	}
	if !isServing || c.lockMember != nil {
		return names
	}
	lockNodes := topology.SelectByRole(c.registry.Nodes(), topology.RoleLock)
	c.lock.PreferMember(len(lockNodes), func(name topology.NodeName) int {
		switch {
		case !c.monitor.HasReport(name) || c.monitor.IsLate(name):
			return 2
		case slices.ContainsFunc(lockNodes, func(node topology.Node) bool { return node.Name == name && node.Zone == n.config.Zone }):
			return 0
		default:
			return 1
		}
	})
	return append(names, topology.ListNames(lockNodes)...)
}

func (c *components) listShardStatuses() []machine.ShardStatus {
	if c.sequencer == nil {
		return nil
	}
	return c.sequencer.Status()
}

func (c *components) isLeading() bool {
	return c.lockMember != nil && c.lockMember.IsLeader() ||
		slices.ContainsFunc(c.listShardStatuses(), func(status machine.ShardStatus) bool { return status.IsServing })
}

func (c *components) isStandby() bool {
	return slices.ContainsFunc(c.listShardStatuses(), func(status machine.ShardStatus) bool { return status.IsStandby })
}
