package node

import (
	"log/slog"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/lock/member"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
)

// openLock makes no call to an embedded lock, and starts no member.
func (n *node) openLock(c *components) error {
	if external := n.config.ExternalLock; len(external.Endpoints) > 0 {
		credentials, err := peer.LoadCredentials(external.TLS)
		if err == nil {
			c.lock, err = lock.NewExternalClient(external.Endpoints, credentials.ClientTLSConfig(""))
		}
		return err
	}
	if n.config.HasRole(topology.RoleLock) {
		c.lockMember = member.New(member.Options{
			Name:              n.config.Name,
			Directory:         n.joinDataPath(lockDirectory),
			ListenAddress:     n.config.Listen.Lock,
			AdvertisedAddress: n.config.Advertise.Lock,
			TLS:               n.config.ClusterTLS,
			Pool:              c.pool,
			Server:            c.peerServer,
			Nodes:             c.registry.Nodes,
			Monitor:           c.monitor,
			ListPreferredLeaders: func() []topology.NodeName {
				standbys, _ := policy.ListStandbys(c.registry.Nodes())
				return standbys
			},
			Fail:   n.reportDiskFault,
			Logger: slog.Default(),
		})
		c.addComponent("lock member", c.lockMember)
		c.lockPorts.listVoters, c.tasks["lock port probe"] = c.lockMember.ListOtherVoters, c.lockPorts.run
		c.lock = lock.NewEmbeddedClient(c.pool, c.registry.Nodes, c.lockMember, lock.FastRetries)
		return nil
	}
	c.lock = lock.NewEmbeddedClient(c.pool, c.registry.Nodes, nil, lock.SlowRetries)
	c.lock.HoldCallsUntil(c.registry.TableReceived())
	return nil
}

// makesCommitCalls reports whether receipts wait for calls that this node makes.
func (n *node) makesCommitCalls() bool {
	return slices.ContainsFunc([]topology.Role{topology.RoleLock, topology.RoleSequencer, topology.RoleSubmit}, n.config.HasRole)
}
