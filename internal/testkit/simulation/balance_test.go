package simulation

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// newShardedWorld returns five hosts, all in each write set, with shard i on host i%5.
func newShardedWorld(seed uint64, shardCount int) *world {
	var signers []*ct.Signer
	for i := 1; i < shardCount; i++ {
		key := testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{byte(7 + i)}, 32)))
		signers = append(signers, testutil.Must(ct.NewSigner(ct.ShardName(fmt.Sprint("shard", i)), fmt.Sprint("log.example/shard", i), key)))
	}
	w := newWorld(seed, 5, 5, signers...)
	for _, h := range w.hosts { // The hosts' ticks get different phases.
		w.runFor(time.Duration(w.random.Int64N(int64(300 * time.Millisecond))))
		h.restart()
	}
	w.runFor(10 * time.Millisecond)
	for i, signer := range w.signers {
		w.expect(w.runCommand(func(done func(error)) { w.hosts[i%5].process.machine.Create(signer.Name, done) }) == nil, "the shard to be created")
	}
	w.runFor(12 * time.Second)
	return w
}

func startShardedWorld(t *testing.T, shardCount int) *world {
	if testing.Short() {
		t.Skip("simulates up to 2 minutes, on one goroutine")
	}
	t.Parallel()
	w := newShardedWorld(1, shardCount)
	t.Cleanup(func() {
		w.checker.checkProgress()
		if w.close(); w.violation != nil {
			t.Error(w.violation)
		}
	})
	return w
}

// getPlacement returns the name of each shard's sequencer, or "-".
func (w *world) getPlacement() string {
	placement := bytes.Repeat([]byte("-"), len(w.signers))
	for _, h := range w.hosts {
		if h.isRunning() {
			for i, status := range h.process.machine.Status() {
				if status.IsServing {
					placement[i] = h.name[0]
				}
			}
		}
	}
	return string(placement)
}

func (h *host) countShards() int { return strings.Count(h.world.getPlacement(), string(h.name)) }

func (w *world) countHandovers() int { return len(w.takeoverTimes[machine.CauseHandover]) }

// expectShardCounts compares the hosts' numbers of shards, in ascending order.
func (w *world) expectShardCounts(expected ...int) {
	var counts []int
	for _, h := range w.hosts {
		counts = append(counts, h.countShards())
	}
	slices.Sort(counts)
	w.expect(slices.Equal(counts, expected), fmt.Sprintf("shard counts %v, but the placement is %s", expected, w.getPlacement()))
}

func (w *world) expectNoHandover(duration time.Duration) {
	count := w.countHandovers()
	w.runFor(duration)
	w.expect(w.countHandovers() == count, fmt.Sprintf("no handover, but %d led to %s", w.countHandovers()-count, w.getPlacement()))
}

func (w *world) moveShard(index int, successor *host) error {
	sequencer := w.hosts[w.getPlacement()[index]-'A']
	defer w.runFor(300 * time.Millisecond)
	return w.runCommand(func(done func(error)) { sequencer.process.machine.Move(w.signers[index].Name, successor.name, done) })
}

// startTraffic submits rate entries per second on average to a shard that the checker does not follow.
func (w *world) startTraffic(index, rate int) {
	w.schedule(500*time.Millisecond, func() { w.startTraffic(index, rate) })
	name := w.getPlacement()[index]
	if name == '-' {
		return
	}
	sequencer := w.hosts[name-'A'].process.machine
	submissions := make([]machine.Submission, w.random.IntN(rate+1))
	for i := range submissions {
		leaf := testutil.Must((&ct.Entry{Certificate: fmt.Append(nil, w.random.Uint64())}).Encode())
		submissions[i] = machine.Submission{Leaf: leaf, Key: leaf.Key(), Watermark: ct.MaxTreeSize}
	}
	sequencer.Submit(w.signers[index].Name, submissions, nil, func([]machine.Result, error) {})
}

func TestBalancedClusterMovesNothing(t *testing.T) {
	w := startShardedWorld(t, 8)
	w.hosts[0].isLockLeader = true
	w.runFor(20 * time.Second)
	w.expect(w.countHandovers() == 0 && w.getPlacement() == "ABCDEABC", "the initial placement")
}

func TestShardsSpreadInFailoverAndAfterReturn(t *testing.T) {
	w := startShardedWorld(t, 8)
	w.hosts[0].crash()
	w.hosts[1].crash()
	w.runFor(500 * time.Millisecond)
	w.expectShardCounts(0, 0, 2, 3, 3)
	w.hosts[0].start()
	w.hosts[1].start()
	w.expectNoHandover(9 * time.Second)
	w.runFor(8 * time.Second)
	w.expectShardCounts(1, 1, 2, 2, 2)
	w.expect(w.countHandovers() <= 3, "at most one move from each survivor")
	w.expectNoHandover(10 * time.Second)
}

// collectShards hands every shard over to E by draining, and returns 2 s before the shards may move again.
func (w *world) collectShards() {
	w.nodes[4].Draining = true
	w.runFor(500 * time.Millisecond)
	w.nodes[4].Draining = false
	for _, isDraining := range []bool{true, false} {
		for i := range 4 {
			w.nodes[i].Draining = isDraining
		}
		w.runFor(500 * time.Millisecond)
		w.expectShardCounts(0, 0, 0, 0, len(w.signers))
	}
	w.expectNoHandover(17 * time.Second)
}

func TestNoShardMovesWhileCommitsAreSlow(t *testing.T) {
	w := startShardedWorld(t, 2)
	w.collectShards()
	w.network.intercept = func(m message) bool {
		if m.request.GetAppend() != nil {
			w.schedule(450*time.Millisecond, m.deliver)
		}
		return m.request.GetAppend() != nil
	}
	w.expectNoHandover(10 * time.Second)
	w.network.intercept = nil
	w.runFor(3 * time.Second)
	w.expectShardCounts(0, 0, 0, 1, 1)
}

func TestUnconfirmedMoveDelaysTheNext(t *testing.T) {
	w := startShardedWorld(t, 3)
	w.collectShards()
	w.network.intercept = func(m message) bool {
		if m.request.GetFence() != nil {
			w.schedule(360*time.Millisecond, m.deliver)
		}
		return m.request.GetFence() != nil
	}
	w.runFor(4 * time.Second)
	w.network.intercept = nil
	w.expectNoHandover(55 * time.Second)
	w.expectShardCounts(0, 0, 0, 1, 2)
	w.runFor(5 * time.Second)
	w.expectShardCounts(0, 0, 1, 1, 1)
}

func TestTakeoverCountsLoadOfLockLeader(t *testing.T) {
	w := startShardedWorld(t, 2)
	w.hosts[2].isLockLeader = true
	w.startTraffic(1, 30)
	w.runFor(10 * time.Second)
	w.hosts[0].crash()
	w.runFor(400 * time.Millisecond)
	w.expect(w.getPlacement() == "DB", "D to take over without waiting for B or C")
}

func TestNoShardMovesWhileMemberCatchesUp(t *testing.T) {
	w := startShardedWorld(t, 2)
	w.collectShards()
	w.hosts[0].pausedUntil = w.elapsed + 800*time.Millisecond
	w.expectNoHandover(5500 * time.Millisecond)
	w.runFor(1600 * time.Millisecond) // The successor's status may be 1 s old.
	w.expectShardCounts(0, 0, 0, 1, 1)
}

func TestShardsLeaveOneNodeOneAtATime(t *testing.T) {
	w := startShardedWorld(t, 8)
	w.collectShards()
	clear(w.takeoverTimes)
	w.runFor(20 * time.Second)
	w.expectShardCounts(1, 1, 2, 2, 2)
	times := w.takeoverTimes[machine.CauseHandover]
	w.expect(len(times) == 6 && len(w.takeoverTimes) == 1, fmt.Sprintf("only 6 moves, but the takeovers are %v", w.takeoverTimes))
	for i := 1; i < len(times); i++ {
		w.expect(times[i]-times[i-1] > 1900*time.Millisecond, fmt.Sprintf("moves about 2 s apart, but they are at %v", times))
	}
}

func TestBusyShardsAreSeparated(t *testing.T) {
	w := startShardedWorld(t, 8)
	w.startTraffic(1, 30)
	w.startTraffic(6, 30)
	w.runFor(12 * time.Second)
	placement := w.getPlacement()
	w.expect(placement[1] != placement[6], "shards 1 and 6 on different hosts, but the placement is "+placement)
	w.expectNoHandover(30 * time.Second)
}

func TestLockLeaderKeepsFewerShards(t *testing.T) {
	w := startShardedWorld(t, 8)
	w.hosts[0].isLockLeader = true
	w.startTraffic(3, 30)
	w.runFor(10 * time.Second)
	w.expect(w.hosts[0].countShards() == 1 && w.countHandovers() == 1, "the leader to hand 1 of its 2 shards over")
}

func TestPinnedShardsStayUntilFailover(t *testing.T) {
	w := startShardedWorld(t, 3)
	for index := range 3 { // Shard 0 is on A already.
		w.expect(w.moveShard(index, w.hosts[0]) == nil, "the move to succeed")
	}
	w.hosts[4].restart() // Every shard starts a new epoch.
	w.expectNoHandover(15 * time.Second)
	w.expect(w.getPlacement() == "AAA", "all shards on A")

	w.collectShards()
	w.runFor(6 * time.Second)
	w.expectShardCounts(0, 0, 1, 1, 1)
}

func TestStoppingNodeHandsOverArrivingShard(t *testing.T) {
	w := startShardedWorld(t, 1)
	b := w.hosts[1]
	b.startTakeover()
	w.runUntil(time.Second, func() bool { return !b.process.machine.Resign() })
	w.expect(w.countHandovers() == 2 && w.findSequencer() != nil && w.findSequencer() != b, "another sequencer by the time that B may stop")
}

func TestIneligibleNodeReceivesNoShard(t *testing.T) {
	for name, setIneligible := range map[string]func(h *host, isIneligible bool){
		"draining": func(h *host, isIneligible bool) { h.world.nodes[0].Draining = isIneligible },
		"recovering": func(h *host, isIneligible bool) {
			h.setState(map[bool]topology.State{true: topology.StateRecovering, false: topology.StateReady}[isIneligible])
		},
		"wrong clock": func(h *host, isIneligible bool) {
			h.clockOffset = map[bool]time.Duration{true: time.Hour}[isIneligible]
		},
		"starved": func(h *host, isIneligible bool) {
			h.responseDelay = map[bool]time.Duration{true: starvedDelay}[isIneligible]
		},
		"slow": func(h *host, isIneligible bool) {
			if isIneligible {
				h.process.machine.MarkSlow()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startShardedWorld(t, 5)
			a := w.hosts[0]
			a.crash()
			w.runFor(time.Second)
			a.start()
			for range 3 {
				setIneligible(a, true)
				w.expectNoHandover(5 * time.Second)
			}
			setIneligible(a, false)
			w.expect(w.runUntil(20*time.Second, func() bool { return w.countHandovers() == 1 }), "a move once A is eligible")
			w.expectShardCounts(1, 1, 1, 1, 1)
		})
	}
}

func TestFlappingNodeReceivesOneShardOnly(t *testing.T) {
	w := startShardedWorld(t, 5)
	a := w.hosts[0]
	for range 3 {
		a.crash()
		w.runFor(3 * time.Second)
		a.start()
		w.runFor(15 * time.Second)
		w.expect(w.countHandovers() == 1, "a move after the first return only")
	}
	w.runFor(50 * time.Second)
	w.expectShardCounts(1, 1, 1, 1, 1)
}

func TestFirstFailureOfNewStandbyIsNotFlapping(t *testing.T) {
	w := startShardedWorld(t, 5)
	roles := w.nodes[0].Roles
	w.nodes[0].Roles = []topology.Role{topology.RoleStorage}
	w.runFor(2 * time.Second)
	w.nodes[0].Roles = roles
	w.runFor(12 * time.Second)
	w.hosts[0].crash()
	w.runFor(time.Second)
	w.hosts[0].start()
	w.runFor(13 * time.Second)
	w.expectShardCounts(1, 1, 1, 1, 1)
}

const starvedDelay = 60 * time.Millisecond

func TestStarvedNodeHandsShardsOverWithBackoff(t *testing.T) {
	w := startShardedWorld(t, 5)
	a := w.hosts[0]
	for _, backoff := range []time.Duration{30 * time.Second, time.Minute} {
		a.responseDelay = starvedDelay
		w.runFor(3 * time.Second)
		w.expect(a.countShards() == 0, "A to hand its shard over")
		a.responseDelay = 0
		w.expectNoHandover(backoff - time.Second)
		w.runFor(3 * time.Second)
		w.expectShardCounts(1, 1, 1, 1, 1)
	}
}

func TestDelayThatLoadExplainsMovesNothing(t *testing.T) {
	t.Run("only sequencer", func(t *testing.T) {
		w := startShardedWorld(t, 1)
		w.hosts[0].responseDelay = starvedDelay
		w.expectNoHandover(10 * time.Second)
	})
	t.Run("all hosts", func(t *testing.T) {
		w := startShardedWorld(t, 5)
		for i, h := range w.hosts {
			h.responseDelay = starvedDelay / time.Duration(1+i%3)
		}
		w.expectNoHandover(10 * time.Second)
	})
}

func TestPlacementConvergesAfterRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/1000; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := startShardedWorld(t, 6)
			w.random = rand.New(rand.NewPCG(seed, 0))
			for range 8 {
				h, duration := drawElement(w, w.hosts), time.Duration(w.random.Int64N(int64(5*time.Second)))
				drawElement(w, []func(){
					h.crash,
					func() { h.pausedUntil = w.elapsed + duration },
					func() { w.setPartition(true, h, w.hosts...) },
					func() { h.isLockBlocked = true },
					func() { drawElement(w, w.hosts[:2]).clockOffset = -year },
				})()
				w.schedule(duration, func() {
					h.isLockBlocked, w.hosts[0].clockOffset, w.hosts[1].clockOffset = false, 0, 0
					w.setPartition(false, h, w.hosts...)
					h.start()
				})
				w.obtainReceipts(20, 3*time.Second)
			}
			w.runFor(10 * time.Second)
			isBalanced := func() bool { return !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.countShards() == 0 }) }
			for deadline := w.elapsed + 70*time.Second; !isBalanced() && w.elapsed < deadline && w.violation == nil; {
				w.runFor(time.Second)
			}
			w.expectShardCounts(1, 1, 1, 1, 2)
			w.expectNoHandover(5 * time.Second)
		})
	}
}

func TestSequencerWithWrongClockHandsOverOnce(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{time.Hour, 0}, {-time.Minute, 0}, {year, year}, {-year, -year}, {year, -year}} {
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			w := startShardedWorld(t, 1)
			a, b := w.hosts[0], w.hosts[1]
			w.expect(w.moveShard(0, a) == nil, "the shard to be pinned")
			a.clockOffset, b.clockOffset = offsets[0], offsets[1]
			w.runFor(1500 * time.Millisecond)
			sequencer := w.findSequencer()
			w.expect(sequencer != nil && sequencer.clockOffset == 0 && w.countHandovers() == 1, "one handover, to a host with a correct clock")
			w.expect(w.moveShard(0, a) != nil, "a move to A to be refused")
			w.expectNoHandover(20 * time.Second)
		})
	}
}

func TestSmallOrBriefClockErrorMovesNothing(t *testing.T) {
	w := startShardedWorld(t, 1)
	w.hosts[0].clockOffset = year
	w.expectNoHandover(time.Second)
	w.hosts[0].clockOffset = 9 * time.Second
	w.expectNoHandover(10 * time.Second)
}

func TestWrongClockIsFoundAmongThreeSurvivors(t *testing.T) {
	w := startShardedWorld(t, 1)
	w.hosts[3].crash()
	w.hosts[4].crash()
	w.hosts[1].clockOffset = -year
	w.expectNoHandover(5 * time.Second)
	w.hosts[0].clockOffset, w.hosts[1].clockOffset = -year, 0
	w.runFor(3 * time.Second)
	w.expect(w.getPlacement() == "B", "a handover to B")
}

func TestNodeWithWrongClockTakesOverLast(t *testing.T) {
	w := startShardedWorld(t, 1)
	w.hosts[1].clockOffset = year
	w.runFor(2 * time.Second)
	w.hosts[0].crash()
	w.runFor(400 * time.Millisecond)
	w.expect(w.getPlacement() == "C", "C to take over without waiting for B")

	w.nodes[3].Roles, w.nodes[4].Roles = []topology.Role{topology.RoleStorage}, []topology.Role{topology.RoleStorage}
	w.runFor(time.Second)
	w.hosts[2].crash()
	w.runFor(400 * time.Millisecond)
	w.expect(w.getPlacement() == "B", "B to take over as the only standby")
	w.expectNoHandover(10 * time.Second)
}
