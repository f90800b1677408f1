package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

// All disks are equally slow. See journal/bug-catch-up-slower-than-log.md.
func TestMemberCatchesUpAtTheHighestRateThatIsAdmitted(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSchedule(t, 3)
	for _, h := range w.hosts {
		h.maxSyncDelay = 40 * time.Millisecond
	}
	// The copy is as long as that of entries that do not compress.
	w.network.intercept = func(m message) bool {
		if read := m.request.GetReadTail(); read != nil {
			read.AcceptsBlocks = false
		}
		return false
	}
	saturate := func(duration time.Duration) {
		for deadline := w.elapsed + duration; w.elapsed < deadline; w.runFor(time.Millisecond) {
			a.submitNew()
		}
	}
	c.crash()
	saturate(time.Second)
	c.start()
	saturate(5 * time.Second)
	require.True(t, c.getReplica().IsFollowing())
}

func TestMemberPullsAfterTheFirstCommitFromItsZoneAndNotFromTheSequencer(t *testing.T) {
	t.Parallel()
	for zones, sourceIndex := range map[string]int{"xxxxx": 1, "xxyzy": 2, "xyyzx": 0} {
		w := startWorld(t, 5, 5)
		sequencer, member := w.hosts[0], w.hosts[4]
		for i := range w.nodes {
			w.nodes[i].Zone = zones[i : i+1]
		}
		readCount := 0
		w.network.intercept = func(m message) bool {
			if m.request.GetReadTail() != nil {
				readCount++
				w.expect(sequencer.getStatus().IsServing, "the copy to follow the first commit")
				w.expect(m.from == member && m.to == w.hosts[sourceIndex], "a read of the nearest member in the zones "+zones)
			}
			return false
		}
		for range 10 {
			member.crash()
			w.expectReceipts(3)
			w.runFor(100 * time.Millisecond)
			member.start()
			w.runFor(time.Second)
		}
		w.expect(readCount >= 10, "a copy after each return")
	}
}

func TestMemberPullsFromAnotherSourceIfOneFails(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(w *world, source, member *host){
		"unreachable": func(w *world, source, member *host) { w.setPartition(true, source, member) },
		"corrupt": func(w *world, source, _ *host) {
			w.network.onResponse = func(m message, response *protocolpb.Response) {
				if content := getChunkContent(response.GetChunk()); m.to == source && len(content) > 0 {
					content[len(content)-1] ^= 1
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, b, c := startSchedule(t, 3)
			c.crash()
			w.expectReceipts(10)
			disturb(w, b, c)
			c.start()
			w.expect(w.runUntil(30*time.Second, c.getReplica().IsFollowing), "the member to follow the log")
			w.expectRecovery()
		})
	}
}

func TestMemberPullsFourShardsAtOnce(t *testing.T) {
	t.Parallel()
	w := startShardedWorld(t, 7)
	sequencer, member := w.hosts[0], w.hosts[4]
	member.crash()
	for serial := range 100 {
		leaf, issuer := newLeaf(serial)
		submissions := newSubmissions(leaf, ct.TreeSize(serial))
		for _, signer := range w.signers[1:] {
			sequencer.process.machine.Submit(signer.Name, "", submissions, []ct.Issuer{issuer}, func(machine.Answer, error) {})
		}
		w.runFor(30 * time.Millisecond)
	}
	readCounts, maxCount := map[string]int{}, 0
	w.network.intercept = func(m message) bool {
		if shard := m.request.GetShard(); m.request.GetReadTail() != nil {
			readCounts[shard]++
			maxCount = max(maxCount, len(readCounts))
			w.schedule(50*time.Millisecond, func() {
				if readCounts[shard]--; readCounts[shard] == 0 {
					delete(readCounts, shard)
				}
				m.deliver()
			})
		}
		return m.request.GetReadTail() != nil
	}
	member.start()
	w.runFor(3 * time.Second)
	require.Equal(t, 4, maxCount)
}

func TestSlowMemberDelaysNoCommitAndCatchesUp(t *testing.T) {
	t.Parallel()
	for _, syncDelay := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		w, a, _, c := startSchedule(t, 3)
		c.syncDelay = syncDelay
		latencies, queueDelays := a.measureCommits(500, 10*time.Millisecond)
		require.Len(t, latencies, 500)
		require.Less(t, slices.Max(latencies), 50*time.Millisecond)
		require.Less(t, slices.Max(queueDelays), 20*time.Millisecond)
		size := a.getReplica().Head().Size
		w.expect(w.runUntil(time.Minute, func() bool { return c.getReplica().Head().Size == size }), "all entries on the slow member")
	}
}

func TestPullAcknowledgesOnlyADurableHead(t *testing.T) {
	t.Parallel()
	w, _, _, c := startSchedule(t, 3)
	w.runFor(100 * time.Millisecond)
	c.crash()
	w.expectReceipts(1)
	c.syncDelay = 20 * time.Millisecond
	acceptedCount := 0
	w.network.onResponse = func(m message, response *protocolpb.Response) {
		if response.GetCopyProgress().GetHasAcceptedHead() {
			acceptedCount++
			w.expect(bytes.Equal(c.getReplica().Head().Encoded, m.getAppend().Head), "the head to be durable")
		}
	}
	c.start()
	w.runFor(time.Second)
	require.Equal(t, 1, acceptedCount)
}

func TestMemberOverlapsTheReadsOfAPull(t *testing.T) {
	t.Parallel()
	w := startShardedWorld(t, 2)
	sequencer, member := w.hosts[0], w.hosts[4]
	member.crash()
	for serial := range 100 {
		leaf, issuer := newLeaf(serial)
		sequencer.process.machine.Submit(w.signers[1].Name, "", newSubmissions(leaf, ct.TreeSize(serial)), []ct.Issuer{issuer}, func(machine.Answer, error) {})
		w.runFor(30 * time.Millisecond)
	}
	pendingCount, maxCount := 0, 0
	w.network.intercept = func(m message) bool {
		if m.request.GetReadTail() != nil {
			pendingCount++
			maxCount = max(maxCount, pendingCount)
			w.schedule(50*time.Millisecond, func() { pendingCount--; m.deliver() })
		}
		return m.request.GetReadTail() != nil
	}
	member.start()
	w.runFor(3 * time.Second)
	require.Equal(t, 6, maxCount)
}
