package fsck

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

func TestOnlyAgreeingHostsReplaceReadingTheEntries(t *testing.T) {
	table := placement.Table{{Name: "a", Host: "1"}, {Name: "b", Host: "1"}, {Name: "c", Host: "2"}, {Name: "d", Host: "3"}}
	newSummary := func(contentHash uint64) *storagepb.EntrySummary {
		return &storagepb.EntrySummary{ContentHash: contentHash, KeyDigests: slices.Repeat([]*storagepb.KeyDigest{{}}, keystore.PartitionCount)}
	}
	a, b, c := storage.CopyReport{Node: "a", Summary: newSummary(1)}, storage.CopyReport{Node: "b", Summary: newSummary(1)}, storage.CopyReport{Node: "c", Summary: newSummary(1)}
	for name, test := range map[string]struct {
		reports               []storage.CopyReport
		isAccepted, isProblem bool
	}{
		"two hosts":                 {reports: []storage.CopyReport{a, c}, isAccepted: true},
		"two hosts and a bad copy":  {reports: []storage.CopyReport{a, c, {Node: "d", Err: segment.ErrCorrupt}}, isAccepted: true},
		"one node":                  {reports: []storage.CopyReport{a}},
		"two nodes of one host":     {reports: []storage.CopyReport{a, b}},
		"summary with a wrong root": {reports: []storage.CopyReport{a, {Node: "c", Summary: newSummary(1), Err: segment.ErrWrongRoot}}},
		"holder without a summary":  {reports: []storage.CopyReport{a, c, {Node: "d"}}},
		"different content":         {reports: []storage.CopyReport{a, c, {Node: "d", Summary: newSummary(2)}}, isProblem: true},
	} {
		summary, err := selectSummary(test.reports, table)
		require.Equal(t, test.isAccepted, summary != nil, name)
		require.Equal(t, test.isProblem, err != nil, name)
	}
}
