package protocol

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestKeyFilterKeepsPositionsAndPrefixes(t *testing.T) {
	records := []ct.KeyRecord{{Key: ct.DedupKey{0x0f, 1}, Timestamp: 1}, {Key: ct.DedupKey{0x10, 2}, Timestamp: 2}, {Key: ct.DedupKey{0xf0, 3}, Timestamp: 3}}
	for filter, expected := range map[KeyFilter][]ct.KeyRecord{
		AllKeys:            records,
		^KeyFilter(1 << 1): {{Key: ct.DedupKey{0x0f}}, records[1], {Key: ct.DedupKey{0xf0}}},
	} {
		encoded := EncodeKeyRecords(records, filter)
		if actual, err := ParseKeyRecords(encoded, filter); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("filter %b gave %v (error %v), expected %v", filter, actual, err, expected)
		}
		if _, err := ParseKeyRecords(encoded[:len(encoded)-2], filter); err == nil {
			t.Errorf("filter %b accepted a truncated record", filter)
		}
	}
}

func FuzzParseKeyRecords(f *testing.F) {
	f.Add(append(make([]byte, keyRecordLength), 0x10), uint16(2))
	f.Fuzz(func(t *testing.T, encoded []byte, filter uint16) {
		records, err := ParseKeyRecords(encoded, KeyFilter(filter))
		if actual := EncodeKeyRecords(records, KeyFilter(filter)); err == nil && !bytes.Equal(actual, encoded) {
			t.Fatalf("round trip of %x gave %x", encoded, actual)
		}
	})
}

func TestParseKeyRecordsAcceptsTheLargestRead(t *testing.T) {
	records := make([]ct.KeyRecord, MaxReadKeyCount+1)
	parsed, err := ParseKeyRecords(EncodeKeyRecords(records[1:], AllKeys), AllKeys)
	require.NoError(t, err)
	require.Len(t, parsed, MaxReadKeyCount)
	_, err = ParseKeyRecords(EncodeKeyRecords(records, AllKeys), AllKeys)
	require.Error(t, err)
}
