// Package assignment maps the partitions of the deduplication index to storage
// nodes, as a pure function of the membership table. Nodes may disagree about
// it: a replica's answers are true wherever it runs.
package assignment

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

// Reasons not to choose a node. Each takes precedence over all of those before it.
const (
	penaltyOverloaded = 1 << iota
	penaltySameZone
	penaltyDraining
	penaltyDown
	penaltySameHost
)

// Replicas lists the nodes of one partition.
type Replicas struct {
	// Targets must hold the partition. They are on distinct hosts.
	Targets []topology.Node
	// Replaced would be targets if they were not down, draining or without the shard, and may still hold it.
	Replaced []topology.Node
}

// Shard is the immutable assignment of one shard's partitions.
type Shard [keystore.PartitionCount]Replicas

// GroupByTarget returns, for each target of any of partitions, those that it must hold.
func (s *Shard) GroupByTarget(partitions keystore.PartitionSet) map[topology.NodeName]keystore.PartitionSet {
	groups := map[topology.NodeName]keystore.PartitionSet{}
	for partition := range partitions.All() {
		for _, target := range s[partition].Targets {
			groups[target.Name] |= partition.Set()
		}
	}
	return groups
}

// ListUsualPartitions returns the partitions that have node name as a target or as a replaced node.
func (s *Shard) ListUsualPartitions(name topology.NodeName) (partitions keystore.PartitionSet) {
	hasName := func(node topology.Node) bool { return node.Name == name }
	for partition := range keystore.AllPartitions.All() {
		if slices.ContainsFunc(s[partition].Targets, hasName) || slices.ContainsFunc(s[partition].Replaced, hasName) {
			partitions |= partition.Set()
		}
	}
	return partitions
}

// Compute assigns a log's partitions to replicaCount hosts each, by rendezvous hashing with bounded load.
// It first ignores node states and then replaces the unavailable nodes, so that a
// failure or a drain moves no replica of any other node. A reboot moves none at all, while two other hosts are targets.
func Compute(logID ct.LogID, storageNodes []topology.Node, replicaCount int) *Shard {
	replicasPerShard := replicaCount * keystore.PartitionCount
	c := chooser{
		nodes: storageNodes, seeds: make([]uint64, len(storageNodes)), loads: make([]int, len(storageNodes)), hashes: make([]uint64, len(storageNodes)),
		maxLoad: (replicasPerShard-1)/max(len(storageNodes), 1) + 2, replicaCount: replicaCount,
	}
	for i := range storageNodes {
		c.seeds[i] = xxhash.Sum64String(string(storageNodes[i].Name)) ^ binary.BigEndian.Uint64(logID[:])
		c.zones = append(c.zones, storageNodes[i].Zone)
	}
	slices.Sort(c.zones)
	c.zones = slices.Compact(c.zones)
	var preferred [keystore.PartitionCount][]int
	for partition := range keystore.AllPartitions.All() {
		preferred[partition] = c.addReplicas(partition, nil, func(*topology.Node) int { return 0 })
	}
	getPenalty := func(node *topology.Node) int {
		if node.LacksLog(logID) {
			return penaltyDown
		}
		return getStatePenalty(node)
	}
	shard := new(Shard)
	for partition := range keystore.AllPartitions.All() {
		available := slices.DeleteFunc(slices.Clone(preferred[partition]), func(i int) bool { return getPenalty(&storageNodes[i]) > 0 })
		// A rebooting node is neither a target nor substituted.
		rebooting := slices.DeleteFunc(slices.Clone(preferred[partition]), func(i int) bool {
			return !storageNodes[i].KeepsCopy(len(available)) || storageNodes[i].LacksLog(logID)
		})
		chosen := c.addReplicas(partition, slices.Concat(rebooting, available), getPenalty)[len(rebooting):]
		for _, i := range chosen {
			shard[partition].Targets = append(shard[partition].Targets, storageNodes[i])
		}
		for _, i := range preferred[partition] {
			if !slices.Contains(chosen, i) {
				shard[partition].Replaced = append(shard[partition].Replaced, storageNodes[i])
			}
		}
	}
	return shard
}

func getStatePenalty(node *topology.Node) int {
	switch {
	case node.State == topology.StateDown:
		return penaltyDown
	case node.Draining:
		return penaltyDraining
	}
	return 0
}

// chooser identifies nodes by their index in nodes.
type chooser struct {
	nodes []topology.Node
	seeds []uint64
	loads []int
	// hashes are those of the partition that addReplicas is filling.
	hashes []uint64
	// zones are sorted and distinct.
	zones []string
	// maxLoad is one more than the mean number of replicas per node, rounded up.
	maxLoad      int
	replicaCount int
}

// addReplicas extends chosen to replicaCount nodes, if there are enough hosts.
func (c *chooser) addReplicas(partition keystore.Partition, chosen []int, getPenalty func(*topology.Node) int) []int {
	if len(chosen) < c.replicaCount {
		for i, seed := range c.seeds {
			c.hashes[i] = rand.NewPCG(seed, uint64(partition)).Uint64()
		}
	}
	for len(chosen) < c.replicaCount {
		best, bestPenalty, bestHash := -1, penaltySameHost, uint64(0)
		minPenalty := c.getMinPenalty(chosen)
		for i, hash := range c.hashes {
			if bestPenalty == minPenalty && hash >= bestHash {
				continue
			}
			penalty := getPenalty(&c.nodes[i]) | c.getPlacementPenalty(i, chosen)
			if cmp.Or(cmp.Compare(penalty, bestPenalty), cmp.Compare(hash, bestHash)) < 0 {
				best, bestPenalty, bestHash = i, penalty, hash
			}
		}
		if best < 0 {
			break
		}
		chosen = append(chosen, best)
		c.loads[best]++
	}
	return chosen
}

// getMinPenalty returns a lower bound of every candidate's penalty.
func (c *chooser) getMinPenalty(chosen []int) int {
	for _, zone := range c.zones {
		if !slices.ContainsFunc(chosen, func(i int) bool { return c.nodes[i].Zone == zone }) {
			return 0
		}
	}
	return penaltySameZone
}

func (c *chooser) getPlacementPenalty(candidate int, chosen []int) (penalty int) {
	if c.loads[candidate] >= c.maxLoad {
		penalty = penaltyOverloaded
	}
	for _, other := range chosen {
		if c.nodes[other].Host == c.nodes[candidate].Host {
			penalty |= penaltySameHost
		}
		if c.nodes[other].Zone == c.nodes[candidate].Zone {
			penalty |= penaltySameZone
		}
	}
	return penalty
}
