package placement

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

func TestChooseSpansFailureDomainsAndKeepsValidPlacements(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(1, 4).Draw(t, "zoneCount")
		var table Table
		for i, host := range rapid.SliceOfN(rapid.IntRange(0, 7), 0, 12).Draw(t, "hosts") {
			table = append(table, topology.Node{
				Name: topology.NodeName(fmt.Sprint("n", i)), Host: fmt.Sprint(host), Zone: fmt.Sprint(host % zoneCount),
				FreeBytes: rapid.Uint64().Draw(t, "freeBytes"), Roles: []topology.Role{topology.RoleStorage},
			})
		}
		table = NewTable(table)
		id := segment.ID{Index: ct.SegmentIndex(rapid.Uint16().Draw(t, "index"))}
		holders := table.Filter(func(topology.Node) bool { return rapid.Bool().Draw(t, "isHolder") })
		chosen := table.Select(table.Choose(id, holders.Names()))
		if len(chosen) != table.CountHosts() || chosen.CountHosts() != len(chosen) || chosen.CountZones() != table.CountZones() {
			t.Fatalf("chose %v from %v", chosen, table)
		}
		id.Index++
		if again := table.Select(table.Choose(id, chosen.Names())); !slices.Equal(again.Names(), chosen.Names()) {
			t.Fatalf("valid placement %v was changed to %v", chosen.Names(), again.Names())
		}
	})
}

func TestCopiesAreSpreadByFreeSpace(t *testing.T) {
	table := make(Table, 40)
	for i := range table {
		name := fmt.Sprintf("n%02d", i)
		table[i] = topology.Node{Name: topology.NodeName(name), Host: name, FreeBytes: uint64(1+i%2) << 40}
	}
	countsByFreeBytes := make(map[uint64]float64)
	for index := range ct.SegmentIndex(5000) {
		for _, node := range table.Select(table.Choose(segment.ID{Index: index}, nil)) {
			countsByFreeBytes[node.FreeBytes]++
		}
	}
	if ratio := countsByFreeBytes[2<<40] / countsByFreeBytes[1<<40]; ratio < 1.8 || ratio > 2.2 {
		t.Fatalf("nodes with twice the free space received %.2f times the copies", ratio)
	}
}

func TestSurveyorLoadDoesNotGrowWithTheCluster(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 200, 1000} {
		table := make(Table, nodeCount)
		for i := range table {
			table[i] = topology.Node{Name: topology.NodeName(fmt.Sprintf("n%04d", i)), FreeBytes: uint64(i)}
		}
		callerCounts := map[topology.NodeName]int{}
		for _, caller := range table.Names() {
			surveyors := table.ChooseSurveyors(caller)
			if expected := min(nodeCount, 3); len(table.Select(surveyors)) != expected {
				t.Fatalf("%d nodes: surveyors are %v, expected %d distinct nodes", nodeCount, surveyors, expected)
			}
			if callerCounts[surveyors[0]]++; callerCounts[surveyors[0]] > 256 {
				t.Fatalf("%d nodes: %s has more than 256 callers", nodeCount, surveyors[0])
			}
		}
		if limit := 1 + nodeCount/128; len(callerCounts) > limit {
			t.Errorf("%d nodes: %d surveyors read the catalog, expected at most %d", nodeCount, len(callerCounts), limit)
		}
	}
}
