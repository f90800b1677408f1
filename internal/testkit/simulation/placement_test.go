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

// newOtherSigners returns the signers of all shards but the first.
func newOtherSigners(shardCount int) (signers []*ct.Signer) {
	for i := 1; i < shardCount; i++ {
		key := testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{byte(7 + i)}, 32)))
		signers = append(signers, testutil.Must(ct.NewSigner(ct.ShardName(fmt.Sprint("shard", i)), fmt.Sprint("log.example/shard", i), key)))
	}
	return signers
}

// newShardedWorld returns five hosts, all in each write set, with all shards on the first.
func newShardedWorld(seed uint64, shardCount int) *world {
	w := newWorld(seed, 5, 5, newOtherSigners(shardCount)...)
	for _, h := range w.hosts { // The hosts' ticks get different phases.
		w.runFor(time.Duration(w.random.Int64N(int64(300 * time.Millisecond))))
		h.restart()
	}
	w.runFor(10 * time.Millisecond)
	for _, signer := range w.signers {
		w.expect(w.runCommand(func(done func(error)) { w.hosts[0].process.machine.Create(signer.Name, done) }) == nil, "the shard to be created")
	}
	w.runFor(12 * time.Second)
	return w
}

func startShardedWorld(t *testing.T, shardCount int) *world {
	if testing.Short() {
		t.Skip("simulates up to 2 minutes, on one goroutine")
	}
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

func TestShardsFailOverTogetherAndStay(t *testing.T) {
	t.Parallel()
	w := startShardedWorld(t, 8)
	w.hosts[0].crash()
	w.hosts[1].crash()
	w.runFor(500 * time.Millisecond)
	w.expectShardCounts(0, 0, 0, 0, 8)
	w.hosts[0].start()
	w.hosts[1].start()
	w.expectNoHandover(20 * time.Second)
}

func TestScatteredShardsJoinEachOther(t *testing.T) {
	t.Parallel()
	w := startShardedWorld(t, 4)
	for _, signer := range w.signers[2:] {
		w.hosts[1].process.machine.TakeOver(signer.Name, w.hosts[0].getStatus().Epoch, false, func(error) {})
	}
	w.runFor(300 * time.Millisecond)
	w.expect(w.getPlacement() == "AABB", "two shards on each of two hosts")
	w.runFor(3 * time.Second)
	w.expectShardCounts(0, 0, 0, 0, 4)
	w.expect(w.countHandovers() == 4, "one move for each scattered shard")
	w.expectNoHandover(10 * time.Second)
}

func TestPinnedShardsStayUntilFailover(t *testing.T) {
	t.Parallel()
	w := startShardedWorld(t, 3)
	for index := range 2 {
		w.expect(w.moveShard(index, w.hosts[3]) == nil, "the move to succeed")
	}
	w.hosts[4].restart() // Every shard starts a new epoch.
	w.expectNoHandover(15 * time.Second)
	w.expect(w.getPlacement() == "DDA", "only the pinned shards on D")

	w.hosts[3].crash()
	w.runFor(3 * time.Second)
	w.expect(w.getPlacement() == "AAA", "all shards on A")
}

func TestSlowNodeHandsShardsToOneThatIsNotSlow(t *testing.T) {
	t.Parallel()
	w := startShardedWorld(t, 3)
	w.hosts[1].markLate()
	w.nodes[2].Draining = true
	w.runFor(2 * time.Second)
	w.hosts[0].markLate()
	w.runFor(300 * time.Millisecond)
	w.expect(w.getPlacement() == "DDD", "all shards on D")
	w.expectNoHandover(30 * time.Second)
}

func TestStarvedSequencerIsReplaced(t *testing.T) {
	t.Parallel()
	for name, starveHost := range map[string]func(*host){
		"handles each response after 1 s": func(h *host) { h.responseDelay = time.Second },
		"runs for 10 ms in every 600 ms": func(h *host) {
			for step := range 27 {
				h.world.schedule(time.Duration(step)*600*time.Millisecond, func() { h.pausedUntil = h.world.elapsed + 590*time.Millisecond })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startShardedWorld(t, 3)
			starveHost(w.hosts[0])
			w.expect(w.runUntil(3*time.Second, func() bool { return w.getPlacement() == "BBB" }), "all shards on B within 3 s")
			w.runFor(3 * time.Second) // B may return shards to A until A has learned of the takeover.
			w.expect(w.obtainReceipts(1, 100*time.Millisecond), "a receipt within 100 ms")
			w.expect(!w.runUntil(10*time.Second, func() bool { return w.getPlacement() != "BBB" }), "all shards to stay on B")
			w.hosts[0].responseDelay = 0
		})
	}
}

func TestDelayThatAllNodesShareCausesNoTakeover(t *testing.T) {
	t.Parallel()
	w := startShardedWorld(t, 2)
	clear(w.takeoverTimes)
	for step := range 200 {
		for _, h := range w.hosts {
			limit := min(time.Duration(step+1)*50*time.Millisecond, 800*time.Millisecond)
			h.responseDelay = limit/8 + time.Duration(w.random.Int64N(int64(limit)))
		}
		w.runFor(100 * time.Millisecond)
	}
	for _, h := range w.hosts {
		h.responseDelay = 0
	}
	w.expect(len(w.takeoverTimes) == 0, fmt.Sprintf("no takeover, but there were %v", w.takeoverTimes))
}

func TestStoppingNodeHandsOverArrivingShard(t *testing.T) {
	t.Parallel()
	w := startShardedWorld(t, 1)
	b := w.hosts[1]
	b.startTakeover()
	w.runUntil(time.Second, func() bool { return !b.process.machine.Resign() })
	w.expect(w.countHandovers() == 2 && w.findSequencer() != nil && w.findSequencer() != b, "another sequencer by the time that B may stop")
}

func TestPlacementConvergesAfterRandomFaults(t *testing.T) {
	t.Parallel()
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
			w.expectShardCounts(0, 0, 0, 0, 6)
			w.expectNoHandover(5 * time.Second)
		})
	}
}

func TestSequencerWithWrongClockHandsOverOnce(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	w := startShardedWorld(t, 1)
	w.hosts[0].clockOffset = year
	w.expectNoHandover(time.Second)
	w.hosts[0].clockOffset = 9 * time.Second
	w.expectNoHandover(10 * time.Second)
}

func TestWrongClockIsFoundAmongThreeSurvivors(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
