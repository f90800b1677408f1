package node

import "navarretrust.example/tilelog/internal/operator"

func (n *node) openOperatorService(c *components) error {
	operator.RegisterServer(c.peerServer, operator.ServerOptions{Registry: c.registry, ReadStatus: n.readStatus, Roots: c.roots})
	return nil
}
