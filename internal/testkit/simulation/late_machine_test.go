package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

var lateSeedCount = flag.Uint64("late-seeds", 2, "number of seeds of each test of a late machine")

// layout is a cluster whose hosts are in the sites that the digits of sites name, 30 ms apart.
type layout struct {
	sites        string
	writeSetSize int
}

var (
	threeHosts     = layout{"000", 3}
	threeSites     = layout{"01012", 5}
	hostsWithSpare = layout{"00000", 3}
	twentyHosts    = layout{"00000000000000000000", 3}
)

// startLayout returns a world with production's monitors, whose hosts' ticks have different phases.
func startLayout(t *testing.T, seed uint64, l layout) *world {
	w := newWorld(seed, len(l.sites), l.writeSetSize)
	closeAfterTest(t, w)
	w.exchangesReports = true
	w.network.modelsTCP = true
	for i, h := range w.hosts {
		if h.site = int(l.sites[i] - '0'); h.site > 0 {
			w.network.siteRoundTrip = 30 * time.Millisecond
		}
	}
	for _, h := range w.hosts {
		w.runFor(time.Duration(w.random.Int64N(int64(100 * time.Millisecond))))
		h.restart()
	}
	w.createShard()
	w.runLoad(8 * time.Second)
	clear(w.takeoverTimes)
	return w
}

func forEachSeed(t *testing.T, l layout, count uint64, check func(*testing.T, *world)) {
	if testing.Short() {
		count = 1
	}
	for seed := range count {
		t.Run(fmt.Sprintf("sites %s, write set of %d, seed %d", l.sites, l.writeSetSize, seed), func(t *testing.T) { check(t, startLayout(t, seed, l)) })
	}
}

// runLoadUntil submits ten entries a second, and reports whether condition held within timeout.
func (w *world) runLoadUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := w.elapsed + timeout; w.elapsed < deadline && w.violation == nil; w.runFor(100 * time.Millisecond) {
		if condition() {
			return true
		}
		if sequencer := w.findSequencer(); sequencer != nil {
			sequencer.submitNew()
		}
	}
	return false
}

func (w *world) runLoad(duration time.Duration) {
	w.runLoadUntil(duration, func() bool { return false })
}

// throttle lets h run for a quarter of each period, which varies around the 100 ms of a cgroup, for as long as isActive.
func (h *host) throttle(isActive func() bool) {
	w := h.world
	period := 50*time.Millisecond + time.Duration(w.random.Int64N(int64(100*time.Millisecond)))
	if isActive() {
		w.pause(period*3/4, h)
	}
	w.schedule(period, func() { h.throttle(isActive) })
}

type slowdown struct {
	name   string
	inject func(*host)
	// timeout bounds the time until the host has lost a role. Without lookups, only the polls reveal random losses.
	timeout time.Duration
}

var slowdowns = []slowdown{
	{"disk of 100 operations a second", func(h *host) { h.syncDelay = 30 * time.Millisecond }, 4 * time.Second},
	{"5% loss", func(h *host) { h.lossRate = 0.05 }, 60 * time.Second},
	{"15% loss", func(h *host) { h.lossRate = 0.15 }, 15 * time.Second},
	{"a quarter of its CPU time", func(h *host) { h.throttle(func() bool { return true }) }, 10 * time.Second},
}

func (w *world) getMembers() protocol.WriteSet { return w.getLockRecord().Head.Membership.Members() }

func (w *world) countOwnerChanges() int {
	return w.countHandovers() + len(w.takeoverTimes[machine.CauseMissingHeartbeat])
}

func TestLateSequencerHandsOverOnce(t *testing.T) {
	t.Parallel()
	for _, fault := range slowdowns {
		t.Run(fault.name, func(t *testing.T) {
			for _, l := range []layout{threeHosts, threeSites, hostsWithSpare, twentyHosts} {
				forEachSeed(t, l, *lateSeedCount, func(t *testing.T, w *world) {
					late, startTime, members := w.findSequencer(), w.elapsed, w.getMembers()
					if fault.inject(late); late.syncDelay > 0 && !slices.Contains(members, late.name) {
						return // It does not use its disk.
					}
					require.True(t, w.runLoadUntil(fault.timeout, func() bool { return w.findSequencer() != late && w.findSequencer() != nil }))
					t.Log("moved after", w.elapsed-startTime)
					w.runLoad(15 * time.Second)
					require.NotSame(t, late, w.findSequencer())
					if late.lossRate == 0 { // Random losses can also end a term, or resemble those of one member.
						require.Equal(t, 1, w.countOwnerChanges())
						require.Subset(t, w.getMembers().Union(protocol.WriteSet{late.name}), members, "the other members stay")
					}
				})
			}
		})
	}
}

func TestLateMembersAreReplacedBySpares(t *testing.T) {
	t.Parallel()
	for _, fault := range slowdowns {
		for lateCount := 1; lateCount <= 2; lateCount++ {
			t.Run(fmt.Sprintf("%d with %s", lateCount, fault.name), func(t *testing.T) {
				for _, l := range []layout{hostsWithSpare, twentyHosts} {
					forEachSeed(t, l, *lateSeedCount, func(t *testing.T, w *world) {
						late, startTime := w.getMembers()[3-lateCount:], w.elapsed
						for _, name := range late {
							fault.inject(w.hosts[0].resolveName(name))
						}
						require.True(t, w.runLoadUntil(fault.timeout, func() bool { return len(w.getMembers().Union(late)) == 3+lateCount && len(w.getMembers()) == 3 }))
						t.Log("moved after", w.elapsed-startTime)
						if w.hosts[0].resolveName(late[0]).lossRate == 0 { // Random losses of a majority can end a term.
							require.Zero(t, w.countOwnerChanges())
						}
					})
				}
			})
		}
	}
}

func TestLateMemberStaysWithoutASpareInAnUnusedZone(t *testing.T) {
	t.Parallel()
	w := startLayout(t, 0, hostsWithSpare)
	for i, zone := range "abcab" {
		w.nodes[i].Zone = string(zone)
	}
	w.hosts[1].syncDelay, w.hosts[2].syncDelay = 100*time.Millisecond, 100*time.Millisecond
	w.runLoad(30 * time.Second)
	require.Equal(t, protocol.WriteSet{"A", "C", "E"}, w.getMembers())
}

func TestSharedSlowdownMovesNothing(t *testing.T) {
	t.Parallel()
	for _, fault := range []slowdown{{name: "fsyncs of 150 ms", inject: func(h *host) { h.syncDelay = 150 * time.Millisecond }}, slowdowns[3]} {
		t.Run(fault.name, func(t *testing.T) {
			for _, l := range []layout{threeHosts, threeSites, hostsWithSpare} {
				forEachSeed(t, l, *lateSeedCount, func(t *testing.T, w *world) {
					for _, h := range w.hosts {
						fault.inject(h)
					}
					w.runLoad(30 * time.Second)
					require.Empty(t, w.takeoverTimes)
				})
			}
		})
	}
}

// A standby cannot tell the first pauses from a failure. Once it has stalled twice itself, it waits for as long.
func TestHostsThatKeepStallingInTurnCauseNoFurtherTakeover(t *testing.T) {
	t.Parallel()
	w := startLayout(t, 0, threeHosts)
	for round := range 10 {
		if round == 2 {
			clear(w.takeoverTimes)
		}
		for _, h := range w.hosts {
			w.pause(700*time.Millisecond, h)
			w.runLoad(time.Second)
		}
	}
	require.Empty(t, w.takeoverTimes)
}

// Whichever host is the sequencer is short of CPU time, so no move helps.
func TestMovesThatDoNotHelpBecomeRare(t *testing.T) {
	t.Parallel()
	w := startLayout(t, 0, layout{"00000", 5})
	for _, h := range w.hosts {
		h.throttle(func() bool { return h.getStatus().IsServing })
	}
	var counts []int
	for range 4 {
		clear(w.takeoverTimes)
		w.runFor(2 * time.Minute)
		counts = append(counts, w.countOwnerChanges())
	}
	t.Log("moves in each 2 minutes:", counts)
	require.Positive(t, counts[0])
	require.LessOrEqual(t, counts[3], 3)
}

func TestSequencerMovesToTheSiteThatIsNearestToAMajority(t *testing.T) {
	t.Parallel()
	forEachSeed(t, layout{"01212", 5}, 3, func(t *testing.T, w *world) {
		require.Equal(t, "B", w.getPlacement())
		w.hosts[3].restart()
		w.expectNoHandover(10 * time.Second)
		w.hosts[1].crash()
		w.runLoad(2 * time.Second)
		require.Equal(t, "C", w.getPlacement(), "the successor is not alone in its site")
		w.hosts[1].start()
		w.runLoad(2 * time.Second)
		require.NoError(t, w.moveShard(0, w.hosts[0]))
		w.runLoad(15 * time.Second)
		require.Equal(t, "A", w.getPlacement(), "a pinned shard stays")
	})
}

func TestWriteGapBetweenSitesIsUnderOneSecond(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*world, *host){
		"crash":    func(_ *world, h *host) { h.crash() },
		"pause":    func(w *world, h *host) { w.pause(time.Minute, h) },
		"site":     func(w *world, h *host) { w.pause(time.Minute, h, w.hosts[2]) },
		"inbound":  func(_ *world, h *host) { h.blockInboundTraffic() },
		"the lock": func(_ *world, h *host) { h.isLockBlocked = true },
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, threeSites, *lateSeedCount, func(t *testing.T, w *world) {
				injectFault(w, w.findSequencer())
				gap := w.measureLongestWriteGap(2 * time.Second)
				t.Log("write gap:", gap)
				require.Less(t, gap, time.Second)
			})
		})
	}
}

func TestLockElectionReplacesNoSequencerAtAnyPollPhase(t *testing.T) {
	t.Parallel()
	for _, l := range []layout{threeHosts, threeSites, twentyHosts} {
		forEachSeed(t, l, *lateSeedCount, func(t *testing.T, w *world) {
			for duration := 300 * time.Millisecond; duration < 900*time.Millisecond; duration += 31 * time.Millisecond {
				w.lock.leaderlessUntil = w.elapsed + duration
				w.findSequencer().submitNew()
				w.runFor(duration + time.Second)
				require.Empty(t, w.takeoverTimes, "election of %v", duration)
			}
		})
	}
}
