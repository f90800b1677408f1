package monitor

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

const healthy, delayed = time.Millisecond, 220 * time.Millisecond

// cluster has nodes that poll each other and write ten times a second. Their periods have different phases.
type cluster struct {
	now      time.Time
	step     int
	names    []topology.NodeName
	monitors map[topology.NodeName]*Monitor
	// The functions return the delay of a node's next packet, write and timer.
	getLinkDelay, getDiskDelay, getTimerDelay func(topology.NodeName) time.Duration
	wasLate                                   map[topology.NodeName]bool
	processorShare                            float64
	reportCount                               int
}

func newCluster(names ...topology.NodeName) *cluster {
	getHealthyDelay := func(topology.NodeName) time.Duration { return healthy }
	c := &cluster{
		now: time.Unix(1, 0), names: names, monitors: map[topology.NodeName]*Monitor{}, wasLate: map[topology.NodeName]bool{},
		getLinkDelay: getHealthyDelay, getDiskDelay: getHealthyDelay, getTimerDelay: getHealthyDelay,
	}
	for _, name := range names {
		c.monitors[name] = New(name, func() time.Time { return c.now })
	}
	c.runFor(2 * time.Second)
	return c
}

func (c *cluster) runFor(duration time.Duration) {
	const stepDuration = 100 * time.Millisecond
	for range duration / stepDuration {
		c.now = c.now.Add(stepDuration)
		c.step++
		for i, name := range c.names {
			m := c.monitors[name]
			m.RecordDelay(JournalWrite, c.getDiskDelay(name))
			m.RecordDelay(Timer, c.getTimerDelay(name))
			for _, other := range c.names {
				if other != name {
					m.RecordCall(Poll, other, c.getLinkDelay(name)+c.getLinkDelay(other))
				}
			}
			if (c.step+i)%int(Period/stepDuration) != 0 {
				continue
			}
			if m.EndPeriod(c.processorShare) != nil {
				c.wasLate[name] = true
			}
			for _, other := range m.SelectReferences(func() []topology.NodeName { return nil }) {
				m.AddReport(other, c.monitors[other].GetReport())
				c.reportCount++
			}
		}
	}
}

// delayRandomly delays that share of the named nodes' operations.
func delayRandomly(seed uint64, share float64, delay time.Duration, names ...topology.NodeName) func(topology.NodeName) time.Duration {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(name topology.NodeName) time.Duration {
		for _, slow := range names {
			if name == slow && random.Float64() < share {
				return delay
			}
		}
		return healthy
	}
}

func TestNodeThatIsOftenMuchSlowerThanItsPeersIsSlow(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster, uint64){
		"lossy link":                  func(c *cluster, seed uint64) { c.getLinkDelay = delayRandomly(seed, 1.0/3, delayed, "a") },
		"5% loss in both directions":  func(c *cluster, seed uint64) { c.getLinkDelay = delayRandomly(seed, 0.1, delayed, "a") },
		"disk with a rare fast fsync": func(c *cluster, seed uint64) { c.getDiskDelay = delayRandomly(seed, 0.8, delayed, "a") },
		"disk of 30 ms":               func(c *cluster, seed uint64) { c.getDiskDelay = delayRandomly(seed, 1, 30*time.Millisecond, "a") },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				for _, c := range []*cluster{newCluster("a", "b", "c"), newCluster("a", "b", "c", "d", "e")} {
					injectFault(c, seed)
					c.runFor(30 * time.Second)
					require.Equal(t, map[topology.NodeName]bool{"a": true}, c.wasLate, "seed %d, %d nodes", seed, len(c.names))
				}
			}
		})
	}
}

func TestSharedDelayMakesNoNodeLate(t *testing.T) {
	for seed := range uint64(20) {
		for _, share := range []float64{0.2, 1} {
			c := newCluster("a", "b", "c", "d", "e")
			c.getDiskDelay, c.getLinkDelay = delayRandomly(seed, share, 150*time.Millisecond, c.names...), delayRandomly(seed, share, delayed, c.names...)
			c.runFor(30 * time.Second)
			c.getDiskDelay, c.getLinkDelay = delayRandomly(seed, 0, 0), delayRandomly(seed, 0, 0)
			c.runFor(15 * time.Second)
			require.Empty(t, c.wasLate, "seed %d, share %v", seed, share)
		}
	}
}

func TestTwoOfThreeSlowDisksAreLate(t *testing.T) {
	c := newCluster("a", "b", "c")
	c.getDiskDelay = delayRandomly(0, 1, delayed, "a", "b")
	c.runFor(3 * time.Second)
	require.Equal(t, map[topology.NodeName]bool{"a": true, "b": true}, c.wasLate)
}

func TestDelayThatReceiptsTolerateMakesNoNodeLate(t *testing.T) {
	c := newCluster("a", "b", "c")
	c.getDiskDelay = delayRandomly(0, 1, 20*time.Millisecond, "a")
	c.getTimerDelay = delayRandomly(0, 1, 20*time.Millisecond, "a")
	c.getLinkDelay = c.getTimerDelay
	c.runFor(30 * time.Second)
	require.Empty(t, c.wasLate)
}

func TestOwnLoadExplainsDelaysButNotASlowDisk(t *testing.T) {
	for _, processorShare := range []float64{0.25, 0.9} {
		c := newCluster("a", "b", "c")
		c.processorShare = processorShare
		c.getTimerDelay = delayRandomly(0, 1, delayed, "a")
		c.getDiskDelay = c.getTimerDelay
		c.runFor(10 * time.Second)
		c.processorShare = 0
		c.getTimerDelay = delayRandomly(0, 0, 0)
		c.getDiskDelay = c.getTimerDelay
		c.runFor(15 * time.Second)
		require.Equal(t, processorShare < busyShare, c.wasLate["a"], "share %v", processorShare)

		c.processorShare = processorShare
		c.getDiskDelay = delayRandomly(0, 1, 40*time.Millisecond, "b")
		c.runFor(3 * time.Second)
		require.True(t, c.wasLate["b"], "share %v", processorShare)
	}
}

func TestHealthyClusterExchangesNoReports(t *testing.T) {
	c := newCluster("a", "b", "c")
	c.runFor(time.Minute)
	require.Zero(t, c.reportCount)
}

func TestSingleStallMakesNoNodeLate(t *testing.T) {
	c := newCluster("a", "b", "c")
	c.getDiskDelay = delayRandomly(0, 1, time.Second, "a")
	c.runFor(time.Second)
	c.getDiskDelay = delayRandomly(0, 0, 0)
	c.runFor(10 * time.Second)
	require.Empty(t, c.wasLate)
}

func TestHungWriteIsLate(t *testing.T) {
	c := newCluster("a", "b", "c")
	c.monitors["a"].StartWrite(JournalWrite)
	c.runFor(3 * time.Second)
	require.Equal(t, map[topology.NodeName]bool{"a": true}, c.wasLate)
}

func TestLastingRoundTripBecomesDistance(t *testing.T) {
	c := newCluster("a", "b", "c")
	c.getLinkDelay = delayRandomly(0, 1, 60*time.Millisecond, "a")
	c.runFor(3 * time.Second)
	require.True(t, c.monitors["a"].IsLate("a") && c.monitors["b"].IsLate("a"))
	c.runFor(11 * time.Minute)
	require.False(t, c.monitors["a"].IsLate("a") || c.monitors["b"].IsLate("a"))
	require.Equal(t, 61*time.Millisecond, c.monitors["b"].GetDistance("a"))
}

func TestVerdictDoublesWhileLatenessReturns(t *testing.T) {
	var v verdict
	now := time.Unix(1, 0)
	for _, seconds := range []float64{15, 30, 60, 120, 240, 240} {
		v.markLate(now)
		require.InDelta(t, seconds, v.endTime.Sub(now).Seconds(), 0)
		now = v.endTime.Add(5 * time.Second)
	}
	v.markLate(now.Add(time.Hour))
	require.Equal(t, minVerdictDuration, v.duration)
}

func TestHedgeAvoidsASourceThatKeepsLosing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, lateCounts := New("self", time.Now), [2]int{}
		for step := range 200 {
			startTime := time.Now()
			winner, err := Hedge(t.Context(), m, Read, []topology.NodeName{"silent", "working"}, func(ctx context.Context, name topology.NodeName) (topology.NodeName, error) {
				if name == "silent" {
					<-ctx.Done()
				}
				return name, ctx.Err()
			})
			require.NoError(t, err)
			require.EqualValues(t, "working", winner)
			if time.Since(startTime) > 0 {
				lateCounts[step/100]++
			}
			time.Sleep(100*time.Millisecond - time.Since(startTime))
			if step%5 == 0 {
				m.EndPeriod(0)
			}
		}
		require.Equal(t, [2]int{4, 0}, lateCounts, "one attempt after each demotion, until the verdict")
	})
}
