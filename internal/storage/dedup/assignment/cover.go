package assignment

import (
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

// Cover is an immutable set of nodes that together hold every partition.
type Cover map[topology.NodeName]bool

// ComputeCover greedily selects few nodes for the lookups of client, since each costs it a connection.
// It prefers the nodes of previous, so that a failure causes few new connections.
func ComputeCover(shards []*Shard, client topology.Node, previous Cover) Cover {
	var uncovered [][]topology.NodeName
	cover := Cover{}
	for _, shard := range shards {
		for _, replicas := range shard {
			for _, target := range replicas.Targets {
				cover[target.Name] = true
			}
			if len(replicas.Targets) > 0 {
				uncovered = append(uncovered, listPreferredTargets(replicas.Targets, client, previous))
			}
		}
	}
	if len(cover) <= keystore.PartitionCount {
		return cover // A small cluster spreads its lookups over all nodes.
	}
	clear(cover)
	for len(uncovered) > 0 {
		next := findMostFrequent(uncovered)
		cover[next] = true
		uncovered = slices.DeleteFunc(uncovered, func(names []topology.NodeName) bool { return slices.Contains(names, next) })
	}
	return cover
}

// listPreferredTargets applies each preference in turn, unless no target satisfies it.
func listPreferredTargets(targets []topology.Node, client topology.Node, previous Cover) []topology.NodeName {
	for _, isPreferred := range []func(topology.Node) bool{
		func(node topology.Node) bool { return node.Name == client.Name },
		func(node topology.Node) bool { return node.State != topology.StateDown },
		func(node topology.Node) bool { return node.Zone == client.Zone },
		func(node topology.Node) bool { return !node.HasRole(topology.RoleLock) }, // Every commit waits for the lock nodes.
		func(node topology.Node) bool { return previous[node.Name] },
	} {
		if slices.ContainsFunc(targets, isPreferred) {
			targets = slices.DeleteFunc(slices.Clone(targets), func(node topology.Node) bool { return !isPreferred(node) })
		}
	}
	return topology.ListNames(targets)
}

func findMostFrequent(lists [][]topology.NodeName) (best topology.NodeName) {
	counts := map[topology.NodeName]int{}
	for _, name := range slices.Concat(lists...) {
		if counts[name]++; counts[name] > counts[best] {
			best = name
		}
	}
	return best
}
