package simulation

import (
	"flag"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/stripe"
	"navarretrust.example/tilelog/internal/format/ct"
)

var stripedSeedCount = flag.Uint64("striped-seeds", 400, "number of seeds of TestRandomFaultsWithStripes; a tenth with -short")

func (w *world) setLimits(limits machine.Limits) {
	w.limits = limits
	for _, h := range w.hosts {
		h.process.machine.Limits = limits
	}
}

// About half of the batches are striped, so appends mix both kinds of parts.
func TestRandomFaultsWithStripes(t *testing.T) {
	var fragmentCount atomic.Int64
	runSeeds(t, *stripedSeedCount, func(seed uint64) *world {
		sizes := [][2]int{{5, 5}, {6, 3}, {6, 5}, {4, 3}}[seed%4]
		w, striped := newWorld(seed, sizes[0], sizes[1]), limits
		w.drawsCallers, w.exchangesReports, striped.StripedBytes = true, true, drawElement(w, []int{1, 200})
		w.setLimits(striped)
		runFaultSchedule(w, seed)
		fragmentCount.Add(int64(w.network.fragmentCount))
		return w
	})
	require.Positive(t, fragmentCount.Load())
	t.Logf("%d fragments", fragmentCount.Load())
}

// stripedCluster has production's limits, except that a batch is striped from 8 KiB on, and hosts that send 10 MB/s.
type stripedCluster struct {
	*world
	sequencer *host
	// members are the members other than the sequencer.
	members []*host
}

const stripedEntryBytes = 10_000

func startStripedCluster(t *testing.T, writeSetSize int, isSequencerMember bool) stripedCluster {
	w, striped := startWorld(t, writeSetSize+1, writeSetSize), machine.DefaultLimits
	striped.StripedBytes, w.network.modelsTCP = 8<<10, true
	w.setLimits(striped)
	c, writeSet := stripedCluster{world: w}, w.findSequencer().getStatus().Head.Membership.Current
	for _, h := range w.hosts {
		isMember := slices.Contains(writeSet, h.name)
		if h.sendRate = 10e6; c.sequencer == nil && isMember == isSequencerMember {
			c.sequencer = h
		} else if isMember {
			c.members = append(c.members, h)
		}
	}
	if former := w.findSequencer(); former != c.sequencer {
		require.NoError(t, w.runCommand(func(done func(error)) {
			c.sequencer.process.machine.TakeOver(shardName, former.getStatus().Epoch, true, done)
		}))
	}
	w.runFor(time.Second)
	w.expectReceipts(3)
	return c
}

// measureLoad submits count incompressible entries at interval. It returns how often the sequencer has sent each, and the longest latency.
func (c stripedCluster) measureLoad(t *testing.T, count int, interval time.Duration) (copyCount float64, maxLatency time.Duration) {
	t.Helper()
	pendingCount, startBytes := count, c.sequencer.sentBytes
	for range count {
		entry := ct.Entry{Certificate: make([]byte, stripedEntryBytes)}
		for i := range entry.Certificate {
			entry.Certificate[i] = byte(c.random.Uint32())
		}
		leaf, err := entry.Encode()
		require.NoError(t, err)
		sendTime := c.elapsed
		c.sequencer.process.machine.Submit(shardName, "", newSubmissions(leaf, ct.MaxTreeSize), nil, func(_ machine.Answer, err error) {
			c.expect(err == nil, "a receipt")
			pendingCount, maxLatency = pendingCount-1, max(maxLatency, c.elapsed-sendTime)
		})
		c.runFor(interval)
	}
	c.expect(c.runUntil(time.Minute, func() bool { return pendingCount == 0 }), "an answer to every submission")
	require.NoError(t, c.violation)
	copyCount = float64(c.sequencer.sentBytes-startBytes) / float64(count*stripedEntryBytes)
	t.Logf("%.2f copies, longest latency %v", copyCount, maxLatency)
	return copyCount, maxLatency
}

func TestSequencerSendsFewerCopies(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		writeSetSize      int
		isSequencerMember bool
		siteRoundTrip     time.Duration
		copyCount         float64
	}{
		"three members":                   {writeSetSize: 3, copyCount: 1.5},
		"three, with the sequencer":       {writeSetSize: 3, isSequencerMember: true, copyCount: 2},
		"five members":                    {writeSetSize: 5, copyCount: 5.0 / 3},
		"five, with the sequencer":        {writeSetSize: 5, isSequencerMember: true, copyCount: 2},
		"five, with the sequencer, apart": {writeSetSize: 5, isSequencerMember: true, siteRoundTrip: 30 * time.Millisecond, copyCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStripedCluster(t, test.writeSetSize, test.isSequencerMember)
			if c.network.siteRoundTrip = test.siteRoundTrip; test.siteRoundTrip > 0 {
				for i, h := range c.members[1:] {
					h.site = 1 + i/2
					h.restart() // The shortest round trip is that of a boot.
					c.runFor(2 * time.Second)
				}
			}
			copyCount, _ := c.measureLoad(t, 100, 7*time.Millisecond)
			require.InEpsilon(t, test.copyCount, copyCount, 0.1)
		})
	}
}

func TestStripesRaiseTheRateOfALimitedSequencer(t *testing.T) {
	t.Parallel()
	const count, interval = 500, 2 * time.Millisecond // Half of the sequencer's sendRate.
	c := startStripedCluster(t, 3, false)
	_, stripedLatency := c.measureLoad(t, count, interval)
	c.sequencer.process.machine.Limits.StripedBytes = c.limits.BatchBytes * 2
	_, wholeLatency := c.measureLoad(t, count, interval)
	require.Less(t, stripedLatency, 100*time.Millisecond)
	require.Greater(t, wholeLatency, 400*time.Millisecond)
}

func TestFailingMinorityDelaysNoStripedBatch(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(stripedCluster, *host){
		"crash":        func(_ stripedCluster, h *host) { h.crash() },
		"pause":        func(c stripedCluster, h *host) { h.pausedUntil = c.elapsed + time.Second },
		"slow disk":    func(_ stripedCluster, h *host) { h.syncDelay = 400 * time.Millisecond },
		"slow link":    func(_ stripedCluster, h *host) { h.sendRate /= 20 },
		"no fragments": func(c stripedCluster, h *host) { c.setPartition(true, h, c.members...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for index := range 3 {
				c := startStripedCluster(t, 3, false)
				injectFault(c, c.members[index])
				copyCount, maxLatency := c.measureLoad(t, 200, 7*time.Millisecond)
				require.Less(t, copyCount, 2.6)
				require.Less(t, maxLatency, stripe.WaitTimeout/2)
			}
		})
	}
}

func TestMembersWithoutValidFragmentsReceiveWholeBatches(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(stripedCluster, *host){
		"partition":  func(c stripedCluster, h *host) { c.setPartition(true, h, c.members...) },
		"corruption": func(_ stripedCluster, h *host) { h.corruptsFragments = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStripedCluster(t, 3, false)
			epoch := c.sequencer.getStatus().Epoch
			for _, h := range c.members {
				injectFault(c, h)
			}
			_, maxLatency := c.measureLoad(t, 200, 20*time.Millisecond)
			require.Less(t, maxLatency, 2*stripe.WaitTimeout)
			require.Equal(t, epoch, c.sequencer.getStatus().Epoch)

			for _, h := range c.members {
				c.setPartition(false, h, c.members...)
				h.corruptsFragments = false
			}
			c.runFor(5 * time.Second)
			copyCount, _ := c.measureLoad(t, 100, 7*time.Millisecond)
			require.InEpsilon(t, 1.5, copyCount, 0.1)
		})
	}
}

func TestMemberOfFormerReleaseReceivesNoFragments(t *testing.T) {
	t.Parallel()
	c := startStripedCluster(t, 5, false)
	former := c.members[0]
	c.network.onResponse = func(m message, response *protocolpb.Response) {
		response.AcceptsFragments = response.AcceptsFragments && m.to != former
		for _, part := range m.getAppend().GetParts() {
			c.expect(m.to != former && !slices.Contains(part.Targets, string(former.name)), "no fragment for the former release")
		}
	}
	c.runFor(time.Second)
	copyCount, _ := c.measureLoad(t, 100, 7*time.Millisecond)
	require.InEpsilon(t, 3, copyCount, 0.1)
}
