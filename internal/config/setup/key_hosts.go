package setup

import (
	"cmp"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
)

// maxKeyHostCount bounds the hosts of a new cluster that get the log keys by default.
const maxKeyHostCount = 64

// limitKeyHosts gives roles that need no log keys to the nodes that it returns, unless they have roles.
// They are chosen only for a new cluster, so that adding or deleting a node never changes the rest.
func (f *clusterFile) limitKeyHosts(directory bundle.Directory) ([]topology.NodeName, error) {
	names, err := directory.ReadKeylessNodes()
	if directory.IsNewCluster() {
		names = chooseKeylessNodes(f.Nodes)
	}
	for i, node := range f.Nodes {
		if node.Roles == nil && slices.Contains(names, node.Name) {
			f.Nodes[i].Roles = []topology.Role{topology.RoleStorage, topology.RoleRead}
		}
	}
	return names, err
}

// chooseKeylessNodes counts the hosts with explicit roles first, and then takes a node from each zone in turn.
func chooseKeylessNodes(nodes []clusterNode) (names []topology.NodeName) {
	type candidate struct {
		clusterNode
		indexInZone int
	}
	var candidates []candidate
	keyHosts, zoneSizes := map[string]bool{}, map[string]int{}
	for _, node := range nodes {
		if node.Roles == nil {
			candidates = append(candidates, candidate{node, zoneSizes[node.Zone]})
			zoneSizes[node.Zone]++
		} else if (&config.Node{Roles: node.Roles}).HoldsLogKeys() {
			keyHosts[node.getHost()] = true
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.indexInZone, b.indexInZone) })
	for _, node := range candidates {
		if keyHosts[node.getHost()] || len(keyHosts) < maxKeyHostCount {
			keyHosts[node.getHost()] = true
		} else {
			names = append(names, node.Name)
		}
	}
	return names
}

func (n clusterNode) getHost() string { return cmp.Or(n.Host, n.Address) }
