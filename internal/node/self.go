package node

import "navarretrust.example/tilelog/internal/cluster/topology"

// describeSelf returns the node's row of the membership table.
func (n *node) describeSelf() topology.Node {
	self := n.config.AsSeed().AsNode()
	self.ProtocolVersion = topology.ProtocolVersion
	self.ArchiveDigest = n.config.ComputeArchiveDigest(self.HasRole)
	if self.HasRole(topology.RoleStorage) {
		for _, log := range n.keys.Logs {
			self.LogIDPrefixes = append(self.LogIDPrefixes, topology.GetLogIDPrefix(log.ID))
		}
	}
	return self
}
