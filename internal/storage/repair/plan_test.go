package repair

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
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

// newView takes the holders of each segment, with one letter for each node.
func newView(holders ...string) catalog.View {
	view := catalog.View{}
	for index, names := range holders {
		for _, name := range names {
			addCopy(view, topology.NodeName(name), ct.SegmentIndex(index))
		}
	}
	return view
}

func addCopy(view catalog.View, name topology.NodeName, index ct.SegmentIndex) {
	if _, isFound := view[name]; !isFound {
		view[name] = catalog.NewInventory()
	}
	view[name].Held.Add(uint32(index))
}

// newRandomView places each segment on three nodes.
func newRandomView(table placement.Table, segmentCount int) catalog.View {
	view, random, nodes := catalog.View{}, rand.New(rand.NewPCG(1, 2)), table.Names()
	for index := range ct.SegmentIndex(segmentCount) {
		for i := range placement.CopyCount {
			j := i + random.IntN(len(nodes)-i)
			nodes[i], nodes[j] = nodes[j], nodes[i]
			addCopy(view, nodes[i], index)
		}
	}
	return view
}

// applyTasks makes the candidates of each task the segment's holders.
func applyTasks(view catalog.View, tasks iter.Seq[task]) (taskCount int) {
	collected := slices.Collect(tasks)
	for _, planned := range collected {
		for _, name := range planned.holders {
			view[name].Held.Remove(uint32(planned.index))
		}
		for _, name := range planned.candidates.Names() {
			addCopy(view, name, planned.index)
		}
	}
	return len(collected)
}

func newSnapshot(previous *snapshot, view catalog.View, table, eligible placement.Table) *snapshot {
	current := &snapshot{view: view, table: table, eligible: eligible}
	current.assessSegments(previous)
	return current
}

func newFullPlanner(view catalog.View, table, eligible placement.Table) *planner {
	return newPlanner(newSnapshot(nil, view, table, eligible))
}

func cloneView(view catalog.View) catalog.View {
	clone := catalog.View{}
	for name, inventory := range view {
		clone[name] = inventory.Clone()
	}
	return clone
}

func checkRepairs(t *testing.T, view catalog.View, table, eligible placement.Table, expected ...ct.SegmentIndex) {
	t.Helper()
	var actual []ct.SegmentIndex
	for planned := range newFullPlanner(view, table, eligible).planRepairs() {
		actual = append(actual, planned.index)
	}
	require.Equal(t, expected, actual)
}

func TestRepairsAreOrderedByFewestCopies(t *testing.T) {
	table := newTable(6)
	table[4].State, table[5].State = topology.StateDown, topology.StateDown
	live := table.Filter(placement.IsLive)
	view := newView("abc", "aef", "abe", "abcd", "ef")
	checkRepairs(t, view, table, live, 1, 2, 3)
	// While e and f may be restarting, their copies are not replaced.
	checkRepairs(t, view, table, table, 3)
	require.Equal(t, topology.Redundancy{1, 1, 1, 2}, MeasureRedundancy(view, live))
}

func TestRepairsRestoreDistinctHostsAndZones(t *testing.T) {
	view := newView("abc", "bcd")
	sharedHost, secondZone := newTable(4), newTable(4)
	sharedHost[1].Host, secondZone[0].Zone = "a", "second"
	checkRepairs(t, view, sharedHost, sharedHost, 0)
	checkRepairs(t, view, secondZone, secondZone, 1)
}

func TestRebootReplacesOnlyCopiesWithoutTwoOthers(t *testing.T) {
	table := newTable(7)
	for _, i := range []int{4, 5} {
		table[i].State, table[i].IsRebooting = topology.StateDown, true
	}
	table[6].Draining = true
	view := newView("abe", "aef", "ae", "bcf", "aeg", "abeg")
	checkRepairs(t, view, table, table.Filter(placement.IsWritable), 2, 1, 4, 5)
	table[4].IsRebooting = false
	checkRepairs(t, view, table, table.Filter(placement.IsWritable), 2, 1, 4, 0, 5)
}

func TestNodeThatReturnsAfterItsReplacementKeepsItsCopies(t *testing.T) {
	table := newTable(5)
	view := newRandomView(table, 1000)
	returned, random := view["e"].Held.Clone(), rand.New(rand.NewPCG(3, 4))
	for _, index := range returned.ToArray() {
		spare := table.Filter(func(node topology.Node) bool { return !view[node.Name].Held.Contains(index) })
		addCopy(view, spare[random.IntN(len(spare))].Name, ct.SegmentIndex(index))
	}
	require.EqualValues(t, returned.GetCardinality(), applyTasks(view, newFullPlanner(view, table, table).planRepairs()))
	require.Greater(t, float64(view["e"].Held.GetCardinality()), 0.97*float64(returned.GetCardinality()))
	require.Equal(t, topology.Redundancy{3: 1000}, MeasureRedundancy(view, table))
	checkRepairs(t, view, table, table)
	require.Empty(t, slices.Collect(newFullPlanner(view, table, table).planMoves()))
}

func TestMovesConvergeToSharesOfFreeSpace(t *testing.T) {
	table := newTable(9)
	for i := range table {
		table[i].Zone = fmt.Sprint(i % 3)
	}
	table[8].FreeBytes *= 2
	view := newView(slices.Repeat([]string{"abc"}, 1200)...)
	for moveCount, taskCount := 0, 1; taskCount > 0; moveCount += taskCount {
		require.LessOrEqual(t, moveCount, 2500, "2,500 moves give exact shares")
		taskCount = applyTasks(view, newFullPlanner(view, table, table).planMoves())
	}
	checkRepairs(t, view, table, table)
	for i, share := range []float64{400, 400, 300, 400, 400, 300, 400, 400, 600} {
		if count := float64(view[table[i].Name].Held.GetCardinality()); count < share/imbalanceFactor || count > share*imbalanceFactor {
			t.Errorf("node %s has %v copies, its share is %v", table[i].Name, count, share)
		}
	}
}

func TestIncrementalAssessmentEqualsFullAssessment(t *testing.T) {
	table, random := newTable(7), rand.New(rand.NewPCG(5, 6))
	for i := range table {
		table[i].Zone = fmt.Sprint(i % 2)
	}
	current := newSnapshot(nil, newRandomView(table, 50), table, table)
	for step := range 3000 {
		view, table := cloneView(current.view), slices.Clone(current.table)
		for range 1 + random.IntN(5) {
			node, index := &table[random.IntN(len(table))], random.Uint32N(60)
			addCopy(view, node.Name, ct.SegmentIndex(index))
			switch choice := random.IntN(100); {
			case choice < 40:
				view[node.Name].Held.Remove(index)
			case choice < 41:
				delete(view, node.Name)
			case choice < 45:
				node.State = []topology.State{topology.StateReady, topology.StateReady, topology.StateDown}[random.IntN(3)]
				node.Draining = random.IntN(5) == 0
				node.IsRebooting = !placement.IsLive(*node) && !node.Draining && random.IntN(2) == 0
			}
		}
		current = newSnapshot(current, view, table, table.Filter(placement.IsWritable))
		expected := newSnapshot(nil, view, table, current.eligible)
		require.Equal(t, expected.redundancy, current.redundancy, "step %d", step)
		for i := range expected.pending {
			require.Equal(t, expected.pending[i].ToArray(), current.pending[i].ToArray(), "step %d", step)
		}
	}
}

// runPoll does the work of one poll, with the first tasks of its plan.
func runPoll(previous *snapshot, view catalog.View, table placement.Table) (taskCount int) {
	planner := newPlanner(newSnapshot(previous, view, table, table.Filter(placement.IsLive)))
	for _, tasks := range []iter.Seq[task]{planner.planRepairs(), planner.planMoves()} {
		for range tasks {
			if taskCount++; taskCount%(tasksPerNode*5) == 0 {
				break
			}
		}
	}
	return taskCount
}

// newLoss returns a snapshot after the loss of a node, and its view with one more copy.
func newLoss(nodeCount int, entryCount float64) (*snapshot, catalog.View) {
	table, segmentCount := newTable(nodeCount), int(entryCount/ct.SegmentSize)
	view := newRandomView(table, segmentCount)
	table[0].State = topology.StateDown
	nextView := cloneView(view)
	addCopy(nextView, table[1].Name, ct.SegmentIndex(segmentCount))
	return newSnapshot(nil, view, table, table.Filter(placement.IsLive)), nextView
}

func TestPlanAndSurveyOfHundredBillionEntriesTakeLittleMemory(t *testing.T) {
	const entryCount = 100_000_000_000
	previous, view := newLoss(5, entryCount)
	measureAllocation := func(work func()) int {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		work()
		runtime.ReadMemStats(&after)
		return int(after.TotalAlloc - before.TotalAlloc)
	}
	require.Less(t, measureAllocation(func() { require.Positive(t, runPoll(nil, view, previous.table)) }), 16<<20, "after a node's loss")
	require.Less(t, measureAllocation(func() { require.Positive(t, runPoll(previous, view, previous.table)) }), 2<<20, "after a new copy")
	require.Less(t, measureAllocation(func() {
		require.Equal(t, []uint32{entryCount / ct.SegmentSize}, listDeficient(view, previous.table, entryCount, 2).ToArray())
	}), 16<<20, "a survey")
}

// BenchmarkPlan plans for one log that has lost a node: at first, and after a change of the catalog.
func BenchmarkPlan(b *testing.B) {
	for _, entryCount := range []float64{1e10, 1e11} {
		for _, nodeCount := range []int{5, 100, 3000} {
			loss, view := newLoss(nodeCount, entryCount)
			for name, previous := range map[string]*snapshot{"full": nil, "incremental": loss} {
				b.Run(fmt.Sprint(name, "/entries=", entryCount, "/nodes=", nodeCount), func(b *testing.B) {
					b.ReportAllocs()
					for b.Loop() {
						runPoll(previous, view, loss.table)
					}
				})
			}
		}
	}
}
