package setup

import (
	"cmp"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
)

const (
	// maxKeyHostCount bounds the hosts of a new cluster that get the log keys by default.
	maxKeyHostCount = 64
	// defaultLockHostCount hosts get the lock role in a new cluster where over maxLockNodeCount would.
	defaultLockHostCount = 5
)

// limitDefaultRoles applies the exclusions that it returns to the nodes without roles.
// They are chosen only for a new cluster, so that adding or deleting a node never changes the rest.
func (f *clusterFile) limitDefaultRoles(directory bundle.Directory) (bundle.RoleExclusions, error) {
	hasEmbeddedLock := len(f.ExternalLock.Endpoints) == 0
	exclusions, err := directory.ReadRoleExclusions()
	if directory.IsNewCluster() {
		exclusions.Keyless = chooseExcludedNodes(f.Nodes, maxKeyHostCount, topology.RoleSubmit, topology.RoleSequencer)
		if hasEmbeddedLock && len(chooseExcludedNodes(f.Nodes, maxLockNodeCount, topology.RoleLock)) > 0 {
			exclusions.Lockless = chooseExcludedNodes(f.Nodes, defaultLockHostCount, topology.RoleLock)
		}
	}
	for i, node := range f.Nodes {
		if node.Roles != nil {
			continue
		}
		roles := config.DataRoles()
		if slices.Contains(exclusions.Keyless, node.Name) {
			roles = []topology.Role{topology.RoleStorage, topology.RoleRead}
		}
		if hasEmbeddedLock && !slices.Contains(exclusions.Lockless, node.Name) {
			roles = append(roles, topology.RoleLock)
		}
		f.Nodes[i].Roles = roles
	}
	return exclusions, err
}

// chooseExcludedNodes returns the nodes without roles that must lack limitedRoles, so that at most maxHostCount hosts have one.
// It counts the hosts with explicit roles first, and then takes a node from each zone in turn.
func chooseExcludedNodes(nodes []clusterNode, maxHostCount int, limitedRoles ...topology.Role) (names []topology.NodeName) {
	type candidate struct {
		clusterNode
		indexInZone int
	}
	var candidates []candidate
	hosts, zoneSizes := map[string]bool{}, map[string]int{}
	for _, node := range nodes {
		if node.Roles == nil {
			candidates = append(candidates, candidate{node, zoneSizes[node.Zone]})
			zoneSizes[node.Zone]++
		} else if slices.ContainsFunc(limitedRoles, (&config.Node{Roles: node.Roles}).HasRole) {
			hosts[node.getHost()] = true
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.indexInZone, b.indexInZone) })
	for _, node := range candidates {
		if hosts[node.getHost()] || len(hosts) < maxHostCount {
			hosts[node.getHost()] = true
		} else {
			names = append(names, node.Name)
		}
	}
	return names
}

func (n clusterNode) getHost() string { return cmp.Or(n.Host, n.Address) }
