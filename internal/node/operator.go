package node

import "navarretrust.example/tilelog/internal/operator"

func (n *node) openOperatorService(c *components) error {
	operator.RegisterServer(c.peerServer, operator.ServerOptions{
		Registry:     c.registry,
		Roots:        c.roots,
		DescribeNode: func() operator.NodeDescription { return n.describeNode(c) },
	})
	return nil
}

func (n *node) describeNode(c *components) operator.NodeDescription {
	description := operator.NodeDescription{WriteSetSize: n.config.WriteSetSize, CertificateExpiry: n.credentials.Certificate().NotAfter}
	_, description.Waiting = c.refreshState()
	for _, log := range n.keys.Logs {
		description.LogIDs = append(description.LogIDs, log.ID[:])
	}
	return description
}
