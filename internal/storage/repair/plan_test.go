package repair

import (
	"fmt"
	"slices"
	"testing"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/placement"
)

// newTable returns nodes named a, b and so on, each on its own host.
func newTable(nodeCount int) placement.Table {
	table := make(placement.Table, nodeCount)
	for i := range table {
		name := string(rune('a' + i))
		table[i] = topology.Node{Name: topology.NodeName(name), Host: name, FreeBytes: 1 << 40}
	}
	return table
}

func checkPlan(t *testing.T, tasks []task, expected ...ct.SegmentIndex) {
	t.Helper()
	var actual []ct.SegmentIndex
	for _, planned := range tasks {
		actual = append(actual, planned.index)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("plan has segments %v, expected %v", actual, expected)
	}
}

func TestRepairsAreOrderedByFewestCopies(t *testing.T) {
	table := newTable(6)
	table[4].State, table[5].State = topology.StateDown, topology.StateDown
	live := table.Filter(placement.IsLive)
	holders := holderMap{0: {"a", "b", "c"}, 1: {"a", "e", "f"}, 2: {"a", "b", "e"}, 3: {"a", "b", "c", "d"}, 4: {"e", "f"}}
	checkPlan(t, planRepairs(holders, live, live), 1, 2, 3)
	// While e and f may be restarting, their copies are not replaced.
	checkPlan(t, planRepairs(holders, live, table), 3)
	if actual, expected := MeasureRedundancy(holders, live), (topology.Redundancy{1, 1, 1, 2}); actual != expected {
		t.Errorf("redundancy is %v, expected %v", actual, expected)
	}
}

func TestRepairsRestoreDistinctHostsAndZones(t *testing.T) {
	holders := holderMap{0: {"a", "b", "c"}, 1: {"b", "c", "d"}}
	sharedHost, secondZone := newTable(4), newTable(4)
	sharedHost[1].Host, secondZone[0].Zone = "a", "second"
	checkPlan(t, planRepairs(holders, sharedHost, sharedHost), 0)
	checkPlan(t, planRepairs(holders, secondZone, secondZone), 1)
}

func TestMovesConvergeToSharesOfFreeSpace(t *testing.T) {
	table := newTable(9)
	for i := range table {
		table[i].Zone = fmt.Sprint(i % 3)
	}
	table[8].FreeBytes *= 2
	holders := make(holderMap)
	for index := range ct.SegmentIndex(1200) {
		holders[index] = []topology.NodeName{"a", "b", "c"}
	}
	moveCount := 0
	for tasks := planMoves(holders, table); len(tasks) > 0; tasks = planMoves(holders, table) {
		for _, planned := range tasks {
			holders[planned.index] = planned.candidates.Names()
		}
		if moveCount += len(tasks); moveCount > 2500 {
			t.Fatalf("%d moves, although 2500 give exact shares", moveCount)
		}
	}
	checkPlan(t, planRepairs(holders, table, table))
	counts := make(map[topology.NodeName]float64)
	for _, names := range holders {
		for _, name := range names {
			counts[name]++
		}
	}
	for i, share := range []float64{400, 400, 300, 400, 400, 300, 400, 400, 600} {
		if count := counts[table[i].Name]; count < share/imbalanceFactor || count > share*imbalanceFactor {
			t.Errorf("node %s has %v copies, its share is %v", table[i].Name, count, share)
		}
	}
}

// BenchmarkPlan plans for one balanced log of a billion entries.
func BenchmarkPlan(b *testing.B) {
	for _, nodeCount := range []int{3, 3000} {
		table, holders := newTable(nodeCount), make(holderMap)
		for copyIndex := range 15259 * placement.CopyCount {
			index := ct.SegmentIndex(copyIndex / placement.CopyCount)
			holders[index] = append(holders[index], table[copyIndex%nodeCount].Name)
		}
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			for b.Loop() {
				MeasureRedundancy(holders, table)
				planRepairs(holders, table, table)
				planMoves(holders, table)
			}
		})
	}
}
