package assignment

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

func makeNodes(nodeCount int) []topology.Node {
	nodes := make([]topology.Node, nodeCount)
	for i := range nodes {
		nodes[i] = topology.Node{Name: topology.NodeName(fmt.Sprint("n", i)), Host: fmt.Sprint("host", i)}
	}
	return nodes
}

func TestTargetsSpanTheAvailableFailureDomains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, zoneCount := makeNodes(rapid.IntRange(0, 12).Draw(t, "nodeCount")), rapid.IntRange(1, 4).Draw(t, "zoneCount")
		for i := range nodes {
			host := rapid.IntRange(0, 7).Draw(t, "host")
			nodes[i].Host, nodes[i].Zone = fmt.Sprint(host), fmt.Sprint(host%zoneCount)
			nodes[i].Draining = rapid.IntRange(0, 5).Draw(t, "draining") == 5
			nodes[i].State = rapid.SampledFrom([]topology.State{topology.StateReady, topology.StateRecovering, topology.StateDown}).Draw(t, "state")
		}
		replicaCount := rapid.SampledFrom([]int{3, 5}).Draw(t, "replicaCount")
		countDomains := func(nodes []topology.Node) [3]int {
			hosts, availableHosts, availableZones := map[string]bool{}, map[string]bool{}, map[string]bool{}
			for _, node := range nodes {
				hosts[node.Host] = true
				if !node.Draining && node.State != topology.StateDown {
					availableHosts[node.Host], availableZones[node.Zone] = true, true
				}
			}
			return [3]int{min(len(hosts), replicaCount), min(len(availableHosts), replicaCount), min(len(availableZones), replicaCount)}
		}
		for _, replicas := range Compute(ct.LogID{rapid.Byte().Draw(t, "logID")}, nodes, replicaCount) {
			if expected := countDomains(nodes); countDomains(replicas.Targets) != expected || len(replicas.Targets) != expected[0] {
				t.Fatalf("chose %v from %v", replicas.Targets, nodes)
			}
		}
	})
}

func TestRebootingNodeIsSubstitutedOnlyWithoutTwoOtherTargets(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		nodes := makeNodes(7)
		before := Compute(ct.LogID{}, nodes, replicaCount)
		for i := range 2 {
			nodes[i].State, nodes[i].IsRebooting = topology.StateDown, true
		}
		for partition, after := range Compute(ct.LogID{}, nodes, replicaCount) {
			expected := slices.DeleteFunc(topology.ListNames(before[partition].Targets), func(name topology.NodeName) bool { return name == "n0" || name == "n1" })
			actual := topology.ListNames(after.Targets)
			if len(expected) >= 2 && !slices.Equal(actual, expected) || len(expected) < 2 && len(actual) != replicaCount {
				t.Errorf("partition %d of %d replicas has targets %v, and the available ones were %v", partition, replicaCount, actual, expected)
			}
		}
	}
}

func TestLoadIsBoundedAndAFailureMovesNoOtherReplica(t *testing.T) {
	for nodeCount, maxLoad := range map[int]int{9: 7, 60: 2, 3000: 2} {
		nodes := makeNodes(nodeCount)
		before := Compute(ct.LogID{}, nodes, topology.CopyCount)
		failed := before[0].Targets[0].Name
		for i := range nodes {
			if nodes[i].Name == failed {
				nodes[i].State = topology.StateDown
			}
		}
		after := Compute(ct.LogID{}, nodes, topology.CopyCount).GroupByTarget(keystore.AllPartitions)
		for name, partitions := range before.GroupByTarget(keystore.AllPartitions) {
			if partitions.Len() > maxLoad {
				t.Errorf("node %s of %d has %d partitions, expected at most %d", name, nodeCount, partitions.Len(), maxLoad)
			}
			if hasLost := partitions&^after[name] != 0; hasLost != (name == failed) {
				t.Errorf("node %s went from partitions %b to %b when %s failed", name, partitions, after[name], failed)
			}
		}
	}
}

// BenchmarkCompute also reports the replicas that move when the last node is added.
func BenchmarkCompute(b *testing.B) {
	for _, nodeCount := range []int{4, 9, 60, 3000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			const logCount = 100
			nodes, movedCount := makeNodes(nodeCount), 0
			for i := range byte(logCount) {
				before := Compute(ct.LogID{i}, nodes[:nodeCount-1], topology.CopyCount).GroupByTarget(keystore.AllPartitions)
				for name, partitions := range Compute(ct.LogID{i}, nodes, topology.CopyCount).GroupByTarget(keystore.AllPartitions) {
					movedCount += (partitions &^ before[name]).Len()
				}
			}
			for b.Loop() {
				Compute(ct.LogID{}, nodes, topology.CopyCount)
			}
			b.ReportMetric(float64(movedCount)/logCount, "moved-replicas")
		})
	}
}

func TestRouteHasFewNodesAndPrefersTheClient(t *testing.T) {
	for nodeCount, maxRemoteCount := range map[int]int{3: 0, 5: 2, 20: 7} {
		nodes := makeNodes(nodeCount)
		for i := range nodes {
			nodes[i].Zone = ""
		}
		shard := Compute(sha256.Sum256(nil), nodes, 3)
		for _, client := range nodes {
			remote := map[topology.NodeName]bool{}
			for partition, name := range ComputeRoute(shard, client, ComputeCover([]*Shard{shard}, client, nil)) {
				targets := topology.ListNames(shard[partition].Targets)
				if !slices.Contains(targets, name) || slices.Contains(targets, client.Name) && name != client.Name {
					t.Fatalf("node %s asks node %s for partition %d with targets %v", client.Name, name, partition, targets)
				}
				remote[name] = true
			}
			if delete(remote, client.Name); len(remote) > maxRemoteCount {
				t.Errorf("node %s of %d asks %v, expected at most %d nodes", client.Name, nodeCount, remote, maxRemoteCount)
			}
		}
	}
}

func TestCoverIsSmallAndSurvivesAFailure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, seed := makeNodes(rapid.IntRange(30, 100).Draw(t, "nodeCount")), rapid.Byte().Draw(t, "seed")
		client, lockNode := nodes[0], &nodes[1]
		lockNode.Roles = []topology.Role{topology.RoleLock}
		shards := make([]*Shard, 8)
		computeCheckedCover := func(previous Cover) Cover {
			for i := range shards {
				shards[i] = Compute(sha256.Sum256([]byte{seed, byte(i)}), nodes, 5)
			}
			cover := ComputeCover(shards, client, previous)
			for _, shard := range shards {
				for partition, replicas := range shard {
					if !slices.ContainsFunc(replicas.Targets, func(node topology.Node) bool { return cover[node.Name] && node.State != topology.StateDown }) {
						t.Fatalf("cover %v has no live target of partition %d", cover, partition)
					}
				}
			}
			return cover
		}
		before := computeCheckedCover(nil)
		if len(before) > len(nodes)/2 || before[lockNode.Name] {
			t.Fatalf("cover is %v, expected at most half of %d nodes, without the lock node %s", before, len(nodes), lockNode.Name)
		}
		failed := &nodes[1+slices.IndexFunc(nodes[1:], func(node topology.Node) bool { return before[node.Name] })]
		failed.State = topology.StateDown
		after := computeCheckedCover(before)
		for _, shard := range shards {
			for _, replicas := range shard {
				if !slices.ContainsFunc(replicas.Targets, func(node topology.Node) bool { return before[node.Name] }) {
					maps.DeleteFunc(after, func(name topology.NodeName, _ bool) bool {
						return slices.Contains(topology.ListNames(replicas.Targets), name)
					})
				}
			}
		}
		for name := range after {
			if !before[name] && name != client.Name {
				t.Fatalf("node %s was added, although the previous cover has all of its partitions", name)
			}
		}
	})
}
