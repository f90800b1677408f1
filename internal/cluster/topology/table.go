package topology

import (
	"cmp"
	"slices"
)

// Find returns the named element of nodes, which must be sorted by name.
func Find(nodes []Node, name NodeName) (Node, bool) {
	index, found := slices.BinarySearchFunc(nodes, name, func(node Node, name NodeName) int { return cmp.Compare(node.Name, name) })
	if !found {
		return Node{}, false
	}
	return nodes[index], true
}

// SelectByRole returns a new slice of the nodes that run role, in the same order.
func SelectByRole(nodes []Node, role Role) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return !node.HasRole(role) })
}

// ListNames returns the names of nodes, in the same order.
func ListNames(nodes []Node) []NodeName {
	names := make([]NodeName, len(nodes))
	for i := range nodes {
		names[i] = nodes[i].Name
	}
	return names
}

// CountHosts returns the number of distinct hosts of nodes.
func CountHosts(nodes []Node) int {
	hosts := map[string]bool{}
	for i := range nodes {
		hosts[nodes[i].Host] = true
	}
	return len(hosts)
}

// ListOutdatedNodes returns the nodes that are not known to have ProtocolVersion. That includes a node that is
// registering, or has been down since the lock was founded, so the result may delay a change but must not revert one.
func ListOutdatedNodes(nodes []Node) (names []NodeName) {
	for i := range nodes {
		if nodes[i].ProtocolVersion < ProtocolVersion {
			names = append(names, nodes[i].Name)
		}
	}
	return names
}
