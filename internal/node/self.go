package node

import (
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// describeSelf returns the node's row of the membership table.
func (n *node) describeSelf() topology.Node {
	self := n.config.AsSeed().AsNode()
	self.ProtocolVersion = topology.ProtocolVersion
	self.ArchiveDigest = n.config.ComputeArchiveDigest(self.HasRole)
	self.LogIDPrefixes = n.listLogIDPrefixes(n.getFile().Logs)
	return self
}

// listLogIDPrefixes is empty without the storage role.
func (n *node) listLogIDPrefixes(logs []*ct.Log) (prefixes []uint32) {
	if n.config.HasRole(topology.RoleStorage) {
		for _, log := range logs {
			prefixes = append(prefixes, topology.GetLogIDPrefix(log.ID))
		}
	}
	return prefixes
}
