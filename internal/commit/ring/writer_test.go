package ring_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestNewRing(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	absent := f.find(0)
	require.False(t, absent.Exists)
	require.Zero(t, f.bucket.GetCount)
	_, err := f.tryClaim(absent, ring.Claim{Epoch: f.newEpoch()})
	require.ErrorContains(t, err, "missing")

	f.createKeys(absent)
	empty := f.find(0)
	require.True(t, empty.Exists && !empty.HasMissingKeys && !empty.Head.Exists())
	require.Len(t, f.bucket.TakeSnapshot(), ring.DefaultSlotCount)
	writer := f.claim(empty)
	writer.commit(2)

	f.createKeys(absent) // A late creator changes nothing.
	state := f.find(0)
	require.Equal(t, empty.ID, state.ID)
	require.EqualValues(t, 3, state.Number)
	require.Equal(t, writer.head.Encoded, state.Head.Encoded)
	require.Equal(t, state.Head.Root[:], state.Frontier)
	require.Empty(t, state.RestoreEvidence)
	f.requireEntries(state)

	f.bucket.RestoreVolume(nil)
	f.takeOver()
	require.NotEqual(t, state.ID, f.find(0).ID)
}

func TestClaimFencesEarlierWriters(t *testing.T) {
	f := newFixture(t, 1, 16, 0)
	first := f.takeOver()
	first.commit(2)
	state := f.find(0)
	f.claim(state)
	_, err := f.tryClaim(state, ring.Claim{Epoch: f.newEpoch()})
	require.ErrorIs(t, err, ring.ErrSuperseded)
	_, err = f.tryClaim(f.find(0), ring.Claim{Epoch: state.Epoch})
	require.ErrorIs(t, err, ring.ErrSuperseded, "an earlier epoch")

	first.send(f.newCommit(first.head, 1))
	first.waitForResults()
	require.ErrorIs(t, first.Err(), ring.ErrSuperseded)
	require.Equal(t, state.Number, first.getNumber())
	require.False(t, first.CanAppend())
}

// A term's later objects would replace objects of the chain, if they did not wait for its claim.
func TestClaimYieldsNoWriterUntilItIsConfirmed(t *testing.T) {
	f := newFixture(t, 1, 16, 0)
	f.takeOver()
	f.holdPuts(2)
	_, err := f.tryClaim(f.find(0), ring.Claim{Epoch: f.newEpoch()})
	require.ErrorIs(t, err, ring.ErrTimeout)
}

func TestRestrictionOutlastsHeadsAndClaims(t *testing.T) {
	f := newFixture(t, 1, 16, 0)
	f.takeOver().commit(1)
	// The reason makes the header longer than a search's first read.
	state, halt := f.find(0), protocol.Restriction{ForkReason: strings.Repeat("fork \xff", 5000)}
	_, err := f.tryClaim(state, ring.Claim{Epoch: state.Epoch, Restriction: halt})
	require.NoError(t, err)
	f.takeOver().commit(1)
	require.Equal(t, halt, f.find(2).Restriction)
}

func TestOrphanIsNeitherConfirmedNorFound(t *testing.T) {
	f := newFixture(t, 1, 16, 0)
	first := f.takeOver()
	first.commit(1)
	confirmed, release := first.head, f.holdPuts(3)
	first.send(f.newCommit(first.head, 1))
	first.send(f.newCommit(first.head, 1))
	f.runFor(5 * time.Second)
	require.EqualValues(t, 2, first.getNumber())
	require.Greater(t, first.GetStallDuration(), 5*time.Second)
	first.Close()
	f.network.InterceptPut = nil

	require.Equal(t, confirmed.Encoded, f.find(2).Head.Encoded)
	f.takeOver()
	release()
	// The key after the end now has the orphan.
	last := f.takeOver()
	require.EqualValues(t, 4, last.getNumber())
	last.commit(1)
	f.requireEntries(f.find(0))
}

func TestWriterOutlastsAnOutage(t *testing.T) {
	f := newFixture(t, 1, 16, 0)
	f.bucket.LimitsWrites = true
	writer := f.takeOver()
	writer.commit(1)
	f.bucket.IsDown, f.bucket.PutCount = true, 0
	writer.send(f.newCommit(writer.head, 1))
	f.runFor(10 * time.Minute)
	require.Equal(t, 10*time.Minute, writer.GetStallDuration())
	require.ErrorIs(t, writer.GetLastError(), ringtest.ErrDown)
	require.InDelta(t, 600, f.bucket.PutCount, 1, "one attempt per second")

	f.bucket.IsDown = false
	writer.waitForResults()
	require.Zero(t, writer.GetStallDuration())
	require.NoError(t, writer.GetLastError())
	for range 17 {
		require.Empty(t, f.find(0).RestoreEvidence, "the late PUT is no restore")
		writer.commitCovered(1)
	}
}

func TestWriterResumesSoonAfterItsRequestsWereLost(t *testing.T) {
	for outage := range 40 {
		f := newFixture(t, 1, 16, 0)
		writer, isUnreachable := f.takeOver(), false
		state, _ := writer.GetState()
		f.options.Store = f.network.Connect(f.bucket, f.After, func() bool { return isUnreachable })
		writer = f.claim(state)
		isUnreachable = true
		writer.send(f.newCommit(writer.head, 1))
		f.runFor(time.Duration(outage) * time.Second)
		isUnreachable = false
		require.True(t, f.runUntil(4*time.Second, func() bool { return writer.getNumber() == 3 }), "after %d s", outage)
	}
}

func TestOperationsEndWhileTheBucketIsDown(t *testing.T) {
	f := newFixture(t, 1, 16, 0)
	absent := f.find(0)
	f.takeOver()
	state := f.find(0)
	f.bucket.IsDown = true
	start := f.now
	_, findErr := f.tryFind(1)
	_, claimErr := f.tryClaim(state, ring.Claim{Epoch: f.newEpoch()})
	_, createErr := await(f.clock, func(done func(int, error)) {
		ring.New(f.options).CreateKeys(absent, func(err error) { done(0, err) })
	})
	for _, err := range []error{findErr, claimErr, createErr} {
		require.ErrorIs(t, err, ring.ErrTimeout)
		require.ErrorIs(t, err, ringtest.ErrDown)
	}
	require.Equal(t, 3*ring.AnswerTimeout, f.now.Sub(start))
	f.runFor(time.Minute)
	require.Empty(t, f.events, "nothing is retried afterwards")
}

func TestWriterPacesItsPuts(t *testing.T) {
	f := newFixture(t, 1, 4, 3)
	f.createKeys(f.find(0))
	f.runFor(time.Second)
	f.bucket.LimitsWrites = true
	writer := f.takeOver()
	require.True(t, writer.CanAppend(), "the first head follows the claim at once")
	writer.send(f.newCommit(writer.head, 1))
	require.True(t, writer.CanAppend(), "so does the second")
	writer.send(f.newCommit(writer.head, 1))
	start := f.now
	writer.send(f.newCommit(writer.head, 1))
	require.Equal(t, 200*time.Millisecond, f.now.Sub(start))
	writer.SetCoveredSize(2)
	writer.commitCovered(10)
	require.Zero(t, f.bucket.ThrottledCount)
}

func TestLargeObjectsFollowSooner(t *testing.T) {
	f := newFixture(t, 1, 16, 0)
	writer := f.takeOver()
	writer.send(f.newCommit(writer.head, 1))
	writer.send(f.newCommit(writer.head, 1))
	writer.SetWaitingBytes(1 << 20)
	start := f.now
	writer.send(f.newCommit(writer.head, 1))
	require.Equal(t, 100*time.Millisecond, f.now.Sub(start))
}

func TestRenewalNeedsNoRead(t *testing.T) {
	f := newFixture(t, 1, 8, 0)
	writer := f.takeOver()
	writer.commitCovered(10)
	writer.send(f.newCommit(writer.head, 1))
	_, isIdle := writer.GetState()
	require.False(t, isIdle)
	writer.waitForResults()
	state, _ := writer.GetState()
	f.bucket.GetCount, f.bucket.ListCount = 0, 0
	f.claim(state).commitCovered(10)
	require.Zero(t, f.bucket.GetCount+f.bucket.ListCount)
}

func TestFullRingBlocksHeadsButNoTakeover(t *testing.T) {
	f := newFixture(t, 1, 8, 0)
	writer := f.takeOver()
	writer.commit(8)
	require.False(t, f.runUntil(time.Minute, writer.CanAppend))
	require.True(t, writer.IsFull())
	for i := range 40 {
		if writer = f.takeOver(); i%3 == 0 {
			writer.commit(1)
		}
	}
	state := f.find(0)
	require.Zero(t, state.FirstEntry)
	f.requireEntries(state)

	require.False(t, f.runUntil(time.Minute, writer.CanAppend))
	canAppend := false
	writer.SetCallback(func() { canAppend = writer.CanAppend() })
	writer.SetCoveredSize(writer.head.Size)
	require.True(t, f.runUntil(time.Second, func() bool { return canAppend }))
}

func TestLostReadDelaysACarryingClaimBriefly(t *testing.T) {
	f := newFixture(t, 1, 8, 0)
	f.takeOver().commit(8)
	state, start := f.find(0), f.now
	f.options.Store = f.network.Connect(f.bucket, f.After, func() bool { return f.now.Sub(start) < time.Second })
	f.claim(state)
	require.Less(t, f.now.Sub(start), 2*time.Second)
	f.requireEntries(f.find(0))
}

// The chain's last header must name no object that an orphan has replaced.
func TestOrphanReplacesNoObjectOfTheLastHeader(t *testing.T) {
	f := newFixture(t, 1, 8, 0)
	writer := f.takeOver()
	writer.commit(8)
	writer.SetCoveredSize(8)
	f.holdPuts(2)
	writer.send(f.newCommit(writer.head, 1))
	if f.runUntil(5*time.Second, writer.CanAppend) {
		writer.send(f.newCommit(writer.head, 1))
		f.runFor(time.Second)
	}
	f.requireEntries(f.find(0))
}

func TestIncompleteBucketDoesNotWait(t *testing.T) {
	f := newFixture(t, 1, 8, 0)
	writer := f.takeOver()
	writer.head = f.newCommit(writer.head, 100).Head
	writer.commit(30)
	state := f.find(0)
	require.False(t, state.IsComplete() || writer.IsComplete())
	require.EqualValues(t, 126, state.FirstEntry)
	f.requireEntries(state)
	_, err := state.ReadRun(t.Context(), f.bucket, 125)
	require.ErrorIs(t, err, ring.ErrEntryAbsent)

	writer.SetCoveredSize(126)
	writer.commit(4)
	require.True(t, f.find(0).IsComplete() && writer.IsFull())
	writer.SetCoveredSize(0)
	writer.commit(20)
	require.False(t, f.find(0).IsComplete())
	_, err = state.ReadRun(t.Context(), f.bucket, 126)
	require.ErrorIs(t, err, ring.ErrEntryAbsent)
}

func TestCommitThatDoesNotFollowTheChain(t *testing.T) {
	for name, test := range map[string]struct {
		parentSize      int
		isDiscontinuous bool
		entryCount      int
		firstEntry      ct.TreeSize
	}{
		"repeated entries": {2, false, 3, 0}, "another history": {2, true, 3, 2}, "smaller tree": {1, false, 1, 1}, "gap": {5, false, 0, 5},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 8, 0)
			heads := []protocol.Head{{}}
			commits := []ring.Commit{}
			for i := range 5 {
				commits = append(commits, f.newCommit(heads[i], 1))
				heads = append(heads, commits[i].Head)
			}
			first := f.takeOver()
			for _, commit := range commits[:3] {
				first.send(commit)
			}
			first.waitForResults()
			writer, commit := f.takeOver(), f.newCommit(heads[test.parentSize], test.entryCount)
			if name == "repeated entries" {
				commit = commits[4]
				commit.Start, commit.Blocks = 2, [][]byte{f.trees[commit.Head.Root][2*entryBytes:]}
				commit.Issuers = commit.Blocks
			}
			commit.IsDiscontinuous = test.isDiscontinuous
			writer.send(commit)
			writer.waitForResults()
			state := f.find(0)
			require.Equal(t, test.firstEntry, state.FirstEntry)
			f.requireEntries(state)
		})
	}
}

func TestDamagedEntriesMakeTheBucketIncomplete(t *testing.T) {
	f := newFixture(t, 1, 8, 0)
	f.takeOver().commit(8)
	snapshot := f.bucket.TakeSnapshot()
	content := snapshot[2].Content
	content[len(content)-40] ^= 1
	_, err := f.find(0).ReadRun(t.Context(), f.bucket, 0)
	require.ErrorIs(t, err, ring.ErrEntryAbsent)
	f.takeOver()
	state := f.find(0)
	require.EqualValues(t, 1, state.FirstEntry)
	f.requireEntries(state)
}

// BenchmarkAppend reports the event loop's share of an object of 10 MB.
func BenchmarkAppend(b *testing.B) {
	f := newFixture(b, 1, 0, 0)
	writer, blocks := f.takeOver(), slices.Repeat([][]byte{make([]byte, 100_000)}, 100)
	writer.commit(25)
	var duration time.Duration
	for b.Loop() {
		commit := f.newCommit(writer.head, 1)
		commit.Blocks, writer.head = blocks, commit.Head
		f.runUntil(time.Minute, writer.CanAppend)
		start := time.Now()
		writer.Append(commit)
		duration += time.Since(start)
		writer.SetCoveredSize(commit.Head.Size - 25)
	}
	b.ReportMetric(float64(duration.Microseconds())/float64(b.N), "append-µs")
}
