package weight

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// modelNode has loads in units of one node's processors.
type modelNode struct {
	otherLoad      float64
	isOnCommitPath bool
	publicLoad     float64
}

func (n *modelNode) getIdleShare() float64 { return max(0, 1-n.otherLoad-n.publicLoad) }

func newModelNodes(sequencerLoad, memberLoad float64, ordinaryCount int) []modelNode {
	return append([]modelNode{{sequencerLoad, true, 0}, {memberLoad, true, 0}, {memberLoad, true, 0}}, slices.Repeat([]modelNode{{otherLoad: 0.05}}, ordinaryCount)...)
}

// runBalancer divides publicLoad by the weights that it reads each second, and returns each second's nodes.
func runBalancer(t *testing.T, nodes []modelNode, publicLoad float64, seconds int) (history [][]modelNode) {
	synctest.Test(t, func(*testing.T) {
		var meters []*Meter
		for i := range nodes {
			meters = append(meters, newMeter(func() (float64, error) { return nodes[i].getIdleShare(), nil }, Node{
				IsOnCommitPath: func() bool { return nodes[i].isOnCommitPath }, IsLate: returnFalse, CountSubmitNodes: func() int { return len(nodes) },
			}))
		}
		time.Sleep(time.Minute) // The nodes have started long before the load.
		for range seconds {
			weights, weightSum := make([]int, len(nodes)), 0
			for i, meter := range meters {
				weights[i] = meter.GetWeight()
				weightSum += weights[i]
			}
			for i := range nodes {
				nodes[i].publicLoad = publicLoad * float64(weights[i]) / float64(weightSum)
			}
			history = append(history, slices.Clone(nodes))
			time.Sleep(time.Second)
		}
	})
	return history
}

func TestWeightsSettleWithoutFillingANode(t *testing.T) {
	for name, test := range map[string]struct {
		nodes      []modelNode
		publicLoad float64
	}{
		"3 nodes":  {newModelNodes(0.5, 0.2, 0), 1.6},
		"5 nodes":  {newModelNodes(0.6, 0.35, 2), 2.7},
		"20 nodes": {newModelNodes(0.8, 0.6, 17), 12},
	} {
		t.Run(name, func(t *testing.T) {
			require.Greater(t, test.nodes[0].otherLoad+test.publicLoad/float64(len(test.nodes)), 1.0, "equal shares must overload the sequencer")
			history := runBalancer(t, test.nodes, test.publicLoad, 120)
			for second := 15; second < len(history); second++ {
				for i, node := range history[second] {
					require.Positive(t, node.publicLoad, "second %d, node %d", second, i)
					require.Greater(t, node.getIdleShare(), 0.05, "second %d, node %d", second, i)
					require.InDelta(t, history[second-1][i].publicLoad, node.publicLoad, 0.1, "second %d, node %d", second, i)
				}
			}
			last := history[len(history)-1]
			if len(last) < 20 {
				require.Less(t, last[0].publicLoad, last[1].publicLoad)
			} else {
				require.Less(t, max(last[0].publicLoad, last[1].publicLoad), last[len(last)-1].publicLoad/10, "both have about the least weight")
			}
			require.LessOrEqual(t, last[1].publicLoad, last[len(last)-1].publicLoad)
		})
	}
}

func TestLargeClusterUnloadsTheCommitPath(t *testing.T) {
	last := runBalancer(t, newModelNodes(0.55, 0.55, 17), 10, 60)[59]
	require.Less(t, last[1].publicLoad, last[19].publicLoad/8)
	require.Greater(t, last[1].getIdleShare(), last[19].getIdleShare())
}

func TestIdleClusterHasNearlyEqualWeights(t *testing.T) {
	for _, node := range runBalancer(t, newModelNodes(0.05, 0.05, 2), 0.05, 30)[29] {
		require.InEpsilon(t, 0.01, node.publicLoad, 0.1)
	}
}

func TestSaturatedNodesKeepTheirTraffic(t *testing.T) {
	for _, node := range runBalancer(t, newModelNodes(0.5, 0.5, 2), 10, 60)[59] {
		require.InDelta(t, 2, node.publicLoad, 0.001)
	}
}

func TestFailedSampleKeepsTheWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sampleErr error
		meter := newMeter(func() (float64, error) { return 0.4, sampleErr }, Node{IsOnCommitPath: returnFalse, IsLate: returnFalse})
		time.Sleep(time.Minute)
		require.Equal(t, 40, meter.GetWeight())
		sampleErr = errors.New("unreadable")
		time.Sleep(time.Minute)
		require.Equal(t, 40, meter.GetWeight())
	})
}

func returnFalse() bool { return false }

func TestWeightRisesSlowlyAfterAStartAndAfterLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isLate := false
		meter := newMeter(func() (float64, error) { return 1, nil }, Node{IsOnCommitPath: returnFalse, IsLate: func() bool { return isLate }})
		for range 2 {
			for second := range 40 {
				require.Equal(t, min(Max, 10+3*second), meter.GetWeight())
				time.Sleep(time.Second)
			}
			isLate = true
			require.Equal(t, Min, meter.GetWeight())
			isLate = false
		}
	})
}
