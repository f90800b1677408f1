package history

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRealDataTileMatchesHashTile(t *testing.T) {
	data, hashes := testutil.ReadRealFile(t, "navigli2025h2/tile/data/001"), testutil.ReadRealFile(t, "navigli2025h2/tile/0/001")
	entries, err := parseDataTile(data, TileWidth)
	if err != nil {
		t.Fatal(err)
	}
	for i, entry := range entries {
		index, _ := parseLeafIndex(entry.extensions)
		if index != int64(TileWidth+i) || tlog.RecordHash(entry.appendMerkleLeaf(nil)) != tlog.Hash(hashes[i*tlog.HashSize:]) {
			t.Fatalf("entry %d has index %d or the wrong hash", TileWidth+i, index)
		}
	}
}

func TestGapTrackerIgnoresIdleTimeAndDuplicates(t *testing.T) {
	var tracker GapTracker
	for _, event := range []Event{
		{FirstStart: 5000, End: 5900, Receipt: &Receipt{Timestamp: 5890}},
		{FirstStart: 5600, End: 5700, Receipt: &Receipt{Timestamp: 5690}},
		{FirstStart: 5200, End: 5300, Receipt: &Receipt{Timestamp: 5290}, Class: ClassDuplicate},
		{FirstStart: 5200, End: 5400, Receipt: &Receipt{Timestamp: 5}}, // Its batch has had a receipt.
		{FirstStart: 0, End: 10, Receipt: &Receipt{Timestamp: 5}},
		{FirstStart: 7000, End: 8999},
	} {
		event.Last, event.FirstStart, event.End = true, time.Duration(int64(event.FirstStart)*1e6), time.Duration(int64(event.End)*1e6)
		tracker.AddEvent(&event, time.Unix(0, 0))
	}
	var actual []float64
	tracker.VisitGaps("log", time.Unix(0, 0), func(gap Gap) { actual = append(actual, float64(gap.Start.UnixMilli()), gap.Seconds) })
	if expected := []float64{0, 0.01, 5000, 0.7, 5701, 0.199, 7000, 2}; !slices.Equal(actual, expected) {
		t.Errorf("gap starts and lengths are %v, expected %v", actual, expected)
	}
}

func TestRetryEndsGapOnlyWithNewEntry(t *testing.T) {
	start := time.UnixMilli(1_000_000)
	for timestamp, expected := range map[uint64][]float64{1_000_100: {2}, 1_001_000: {1.1, 0.899}} {
		var tracker GapTracker
		tracker.AddEvent(&Event{Last: true, End: 2 * time.Second, Receipt: &Receipt{Timestamp: 1_001_990}}, start)
		tracker.AddEvent(&Event{Last: true, Start: time.Second, End: 1100 * time.Millisecond, Receipt: &Receipt{Timestamp: timestamp}}, start)
		var actual []float64
		tracker.VisitGaps("log", start, func(gap Gap) { actual = append(actual, gap.Seconds) })
		if !slices.Equal(actual, expected) {
			t.Errorf("with timestamp %d the gaps are %v, expected %v", timestamp, actual, expected)
		}
	}
}

func TestLateReceiptDoesNotSplitGap(t *testing.T) {
	start := time.UnixMilli(0)
	for name, test := range map[string]struct {
		// Each receipt is its arrival time and its timestamp, in milliseconds.
		receipts [][2]uint64
		expected float64
	}{
		"last batches of a failed sequencer": {[][2]uint64{{50, 10}, {600, 20}, {620, 30}, {2050, 2010}}, 1.999},
		"one commit between two failures":    {[][2]uint64{{50, 10}, {600, 560}, {2050, 2010}}, 1.449},
		"stopped clock":                      {[][2]uint64{{50, 10}, {600, 11}, {750, 12}, {900, 13}, {1050, 14}}, 0.699},
	} {
		var tracker GapTracker
		for _, receipt := range test.receipts {
			tracker.AddEvent(&Event{Last: true, End: time.Duration(receipt[0]) * time.Millisecond, Receipt: &Receipt{Timestamp: receipt[1]}}, start)
		}
		var longest float64
		tracker.VisitGaps("log", start, func(gap Gap) { longest = max(longest, gap.Seconds) })
		if longest != test.expected {
			t.Errorf("%s: the longest gap is %v s, expected %v s", name, longest, test.expected)
		}
	}
}

func TestStatus403IsValidOnlyForPermanentFreeze(t *testing.T) {
	for name, test := range map[string]struct {
		detail       string
		class        Class
		receiptStart time.Duration
		expected     []Rule
	}{
		"receipt in flight during the freeze": {"shard_frozen: read-only", ClassPrecertificate, 2999 * time.Millisecond, nil},
		"duplicate after the freeze":          {"shard_frozen: read-only", ClassDuplicate, 4 * time.Second, nil},
		"new entry after the freeze":          {"shard_frozen: read-only", ClassPrecertificate, 4 * time.Second, []Rule{RuleFreeze}},
		"another cause":                       {"Forbidden", ClassPrecertificate, 0, []Rule{RuleFinalError, RuleWriteGap}},
	} {
		result := &Result{Violations: map[Rule]*Violation{}}
		key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		publicKey, _ := x509.MarshalPKIXPublicKey(key.Public())
		tree, err := newTreeChecker(Log{PublicKey: publicKey, Endpoints: []Endpoint{{}}}, nil, t.TempDir(), result)
		if err != nil {
			t.Fatal(err)
		}
		s := scanner{tree: tree, result: result, endpoints: []Endpoint{{}}, start: time.Now()}
		receipt := &Receipt{LogID: tree.logID, Extensions: []byte{0, 0, 5, 0, 0, 0, 0, 0}}
		err = errors.Join(
			s.scanEvent(&Event{Kind: KindSubmission, Last: true, End: 3 * time.Second, Status: 403, Detail: test.detail}),
			s.scanEvent(&Event{
				Kind: KindSubmission, Last: true, Class: test.class, FirstStart: test.receiptStart, End: test.receiptStart + 5*time.Millisecond, Status: 200, Receipt: receipt,
			}))
		s.checkFreeze()
		s.checkGaps(time.Second)
		delete(result.Violations, RuleReceiptInTree) // This test has no final tree.
		if actual := slices.Sorted(maps.Keys(result.Violations)); err != nil || !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the violations are %v with error %v, expected %v", name, actual, err, test.expected)
		}
	}
}

func TestRunningMaximumNeverOverestimates(t *testing.T) {
	var maximum runningMaximum
	maximum.addValue(10, 1)
	maximum.addValue(30, 5)
	maximum.addValue(20, 7)
	maximum.addValue(40, 6)
	for at, expected := range map[time.Duration]int64{10: 0, 11: 1, 25: 1, 31: 7, 41: 7} {
		if actual := maximum.getValueBefore(at); actual != expected {
			t.Errorf("value before %d is %d, expected %d", at, actual, expected)
		}
	}
	maximum.addValue(2*retention, 8)
	if actual := maximum.getValueBefore(2 * retention); actual != 7 || len(maximum) != 2 {
		t.Errorf("after pruning, value is %d with %d steps, expected 7 with 2", actual, len(maximum))
	}
}

func FuzzParsers(f *testing.F) {
	f.Add(make([]byte, 17))
	f.Add([]byte("tile/5/x001/002.p/3"))
	f.Add([]byte("log\n1\n" + tlog.Hash{}.String() + "\n\n— log AAAAAAAAAAAAAAAAAAAAAAAA\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		if entries, err := parseDataTile(input, 1); err == nil && !bytes.Equal(slices.Concat(entries[0].timestamped, entries[0].unsigned), input) {
			t.Error("the parsed entry does not cover the input")
		}
		if tile, size, err := parseTilePath(string(input)); err == nil && (FormatTilePath(tile) != string(input) || size < 1) {
			t.Errorf("parsed tile %+v with size %d", tile, size)
		}
		if index, _ := parseLeafIndex(input); index < 0 || index >= maxTreeSize {
			t.Errorf("parsed leaf index %d", index)
		}
		if head, err := parseCheckpoint(input, "log", nil); err == nil && int64(head.TreeSize) < 0 {
			t.Errorf("parsed tree size %d", head.TreeSize)
		}
	})
}
