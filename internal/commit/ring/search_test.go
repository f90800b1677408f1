package ring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
)

func TestHintSavesRoundTrips(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	writer := f.takeOver()
	writer.commitCovered(600)
	end := writer.getNumber()
	for hint, roundTripCount := range map[uint64]int{end: 1, end - 6: 1, end - 14: 2, end - 256: 1, end - 100: 6, end + 50: 6, 0: 8} {
		start := f.now
		require.Equal(t, end, f.find(hint).Number)
		require.Equal(t, time.Duration(roundTripCount)*f.network.MedianLatency, f.now.Sub(start), "hint %d", hint)
	}
	f.bucket.GetCount, f.bucket.ListCount = 0, 0
	f.find(end)
	require.Equal(t, ring.FindRequestCount, f.bucket.GetCount+f.bucket.ListCount)
}

func TestSearchReadsTheTagsThatTheListingOmits(t *testing.T) {
	const slotCount = 64
	f := newFixture(t, 1, slotCount, 0)
	f.bucket.ListsOnlyKeys = true
	writer := f.takeOver()
	writer.commitCovered(slotCount + 1)
	require.Empty(t, f.find(writer.getNumber()).RestoreEvidence)

	// With this record, a key without a tag adds no evidence, which would also end the use of the hint.
	const reason = "a witness is ahead"
	_, err := f.tryClaim(f.find(0), ring.Claim{Epoch: f.newEpoch(), BehindReason: reason})
	require.NoError(t, err)
	state := f.find(writer.getNumber())
	require.Equal(t, reason, state.RestoreEvidence)
	writer = f.claim(state)
	writer.commitCovered(slotCount + 1)

	f.bucket.Delete(int(writer.getNumber()+slotCount/2) % slotCount)
	require.Contains(t, f.find(writer.getNumber()).RestoreEvidence, "missing")
}

func TestSearchOfEveryKeyRepeatsNoReadOnASlowService(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	writer := f.takeOver()
	writer.commitCovered(300)
	f.network.MedianLatency, f.network.P99Latency = 2*time.Second, 2*time.Second
	f.bucket.GetCount = 0
	require.Equal(t, writer.getNumber(), f.find(0).Number)
	f.runFor(ring.AnswerTimeout)
	require.Equal(t, 256, f.bucket.GetCount)
}

// BenchmarkTakeover reports simulated time, with requests whose median is 100 ms and whose p99 is 400 ms.
func BenchmarkTakeover(b *testing.B) {
	f := newFixture(b, 1, 0, 0)
	writer := f.takeOver()
	writer.commitCovered(300)
	f.network.P99Latency = 400 * time.Millisecond
	durations := map[string][]time.Duration{}
	for b.Loop() {
		start := f.now
		state := f.find(writer.getNumber() - 3)
		durations["find"] = append(durations["find"], f.now.Sub(start))
		writer = f.claim(state)
		writer.commitCovered(1)
		durations["first-head"] = append(durations["first-head"], f.now.Sub(start))
		start = f.now
		f.find(0)
		durations["find-without-hint"] = append(durations["find-without-hint"], f.now.Sub(start))
	}
	for name, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(float64(samples[len(samples)/2].Milliseconds()), name+"-p50-ms")
		b.ReportMetric(float64(samples[len(samples)*99/100].Milliseconds()), name+"-p99-ms")
	}
}

func TestRestoreEvidence(t *testing.T) {
	const slotCount, snapshotEnd, lastEnd = 16, 41, 46
	for name, test := range map[string]struct {
		damage        func(f *fixture, snapshot ringtest.Snapshot)
		evidence      string
		isOverridable bool
		end           uint64
	}{
		"restore by upload": {func(f *fixture, s ringtest.Snapshot) { f.bucket.RestoreByUpload(s) }, "was modified at", true, snapshotEnd},
		"another location":  {func(f *fixture, _ ringtest.Snapshot) { f.options.Location = "copy" }, "another bucket", true, lastEnd},
		"last key deleted":  {func(f *fixture, _ ringtest.Snapshot) { f.bucket.Delete(lastEnd % slotCount) }, "missing", false, lastEnd - 1},
		"last key emptied":  {func(f *fixture, _ ringtest.Snapshot) { f.bucket.Overwrite(lastEnd%slotCount, nil) }, "no authentic object", false, lastEnd - 1},
		"object at another key": {func(f *fixture, s ringtest.Snapshot) {
			f.bucket.Overwrite(lastEnd%slotCount, s[0].Content)
		}, "another key", false, lastEnd - 1},
		"restore and deletion": {func(f *fixture, s ringtest.Snapshot) {
			f.bucket.RestoreByUpload(s)
			f.bucket.Delete((snapshotEnd + 1) % slotCount)
		}, "missing", false, snapshotEnd},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, slotCount, 0)
			writer := f.takeOver()
			writer.commitCovered(snapshotEnd - 1)
			snapshot := f.bucket.TakeSnapshot()
			writer.commitCovered(lastEnd - snapshotEnd)
			f.runFor(3 * time.Second)
			test.damage(f, snapshot)
			requireEvidence := func(text string) {
				t.Helper()
				for _, hint := range []uint64{0, snapshotEnd, lastEnd} {
					state := f.find(hint)
					require.Contains(t, state.RestoreEvidence, text)
					require.Equal(t, test.isOverridable, state.IsOverridable)
				}
			}
			requireEvidence(test.evidence)
			state := f.find(0)
			require.Equal(t, test.end, state.Number)

			// The evidence outlasts new keys and claims, and only a head clears it.
			f.createKeys(state)
			requireEvidence(test.evidence)
			f.takeOver()
			writer = f.takeOver()
			requireEvidence(test.evidence)
			for range slotCount + 1 {
				writer.commitCovered(1)
				require.Empty(t, f.find(0).RestoreEvidence)
			}
		})
	}
}

func TestHeaderRecordsALaterObjectThanTheEnd(t *testing.T) {
	f := newFixture(t, 1, 16, 0)
	writer := f.takeOver()
	writer.commitCovered(19)
	snapshot := f.bucket.TakeSnapshot()
	writer.commitCovered(2)
	// Object 24 is sent while only object 22 is confirmed.
	release := f.holdPuts(23 % 16)
	writer.send(f.newCommit(writer.head, 1))
	writer.send(f.newCommit(writer.head, 1))
	release()
	writer.waitForResults()
	snapshot[24%16] = f.bucket.TakeSnapshot()[24%16]
	f.bucket.RestoreVolume(snapshot)
	state := f.find(0)
	require.Equal(t, "ring object 24 records object 22, but the chain ends at 20", state.RestoreEvidence)
	require.False(t, state.IsOverridable)
}

func TestClaimRecordsItsVerdict(t *testing.T) {
	f := newFixture(t, 1, 16, 0)
	f.takeOver().commit(1)
	f.options.Location = "copy"
	_, err := f.tryClaim(f.find(0), ring.Claim{Epoch: f.newEpoch(), BehindReason: "a witness is ahead"})
	require.NoError(t, err)
	state := f.find(1)
	require.Equal(t, "a witness is ahead", state.RestoreEvidence)
	require.False(t, state.IsOverridable)
}

func TestNodeClockGivesNoEvidence(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		f := newFixture(t, 1, 8, 0)
		f.bucket = ringtest.NewBucket(func() time.Time { return f.now.Add(offset) })
		f.options.Store = f.network.Connect(f.bucket, f.After, nil)
		writer := f.takeOver()
		for range 20 {
			writer.commitCovered(1)
			f.runFor(10 * time.Minute)
			require.Empty(t, f.find(0).RestoreEvidence)
		}
	}
}

func TestRingOfAnotherKeyHasNoHead(t *testing.T) {
	f := newFixture(t, 1, 8, 0)
	f.takeOver().commit(3)
	f.options.Signer = newSigner(8)
	state := f.find(2)
	require.False(t, state.Head.Exists())
	require.Contains(t, state.RestoreEvidence, "no authentic object")
}
