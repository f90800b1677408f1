package diagnosis

import (
	"fmt"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// diagnoseZones reports information only, because a cluster in fewer than three zones may be intended.
func (c Cluster) diagnoseZones() (findings []Finding) {
	nodes := make([]topology.Node, len(c.Nodes))
	for i, node := range c.Nodes {
		nodes[i] = node.Node
	}
	for _, zone := range topology.ListCriticalZones(nodes, c.WriteSetSize) {
		findings = append(findings, Finding{
			Health: Healthy, Cause: fmt.Sprintf("The loss of zone %q would stop the log.", zone.Name),
			Effect:   fmt.Sprintf("Too few hosts in other zones have the roles %v.", zone.Roles),
			NextStep: "Spread those roles over three or more zones.",
		})
	}
	return findings
}
