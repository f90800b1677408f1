package verdict

import (
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestOnlyRecentEvidenceReplacesASilentSource(t *testing.T) {
	adopted := ct.TreeHead{Size: 10_000, Timestamp: 50_000}
	for evidence, expected := range map[ct.TreeHead]bool{
		{}:           false,
		{Size: 1807}: false,
		{Size: 1808}: true,
		{Size: 9999, Root: ct.Hash{1}, Timestamp: 39_999}: false,
		{Size: 1000, Root: ct.Hash{1}, Timestamp: 40_000}: true,
		{Size: 10_000, Root: ct.Hash{1}, Timestamp: 1}:    true,
	} {
		if isEvidenceRecent(evidence, adopted) != expected {
			t.Errorf("isEvidenceRecent(%+v) = %v", evidence, !expected)
		}
	}
}
