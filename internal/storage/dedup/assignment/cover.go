package assignment

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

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
		return cover // A node of a small cluster can afford a connection to each other one.
	}
	clear(cover)
	for _, name := range selectGreedily(uncovered) {
		cover[name] = true
	}
	return cover
}

// ComputeRoute returns the node that client asks first for each partition, or "" if it has no
// target. It greedily selects few nodes of cover, since each costs a lookup two messages.
func ComputeRoute(shard *Shard, client topology.Node, cover Cover) (route [keystore.PartitionCount]topology.NodeName) {
	// Clients break ties differently.
	hashPair := func(name topology.NodeName) uint64 { return xxhash.Sum64String(string(client.Name + "/" + name)) }
	var preferred [keystore.PartitionCount][]topology.NodeName
	for partition, replicas := range shard {
		preferred[partition] = listPreferredTargets(replicas.Targets, client, cover)
		slices.SortFunc(preferred[partition], func(a, b topology.NodeName) int { return cmp.Compare(hashPair(a), hashPair(b)) })
	}
	selected := selectGreedily(slices.Clone(preferred[:]))
	for partition, names := range preferred {
		if i := slices.IndexFunc(selected, func(name topology.NodeName) bool { return slices.Contains(names, name) }); i >= 0 {
			route[partition] = selected[i]
		}
	}
	return route
}

// selectGreedily returns few names that include one of each list that is not empty. It overwrites uncovered.
func selectGreedily(uncovered [][]topology.NodeName) (selected []topology.NodeName) {
	for next := findMostFrequent(uncovered); next != ""; next = findMostFrequent(uncovered) {
		selected = append(selected, next)
		uncovered = slices.DeleteFunc(uncovered, func(names []topology.NodeName) bool { return slices.Contains(names, next) })
	}
	return selected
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
