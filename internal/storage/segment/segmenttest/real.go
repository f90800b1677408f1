package segmenttest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// ReadRealTiles returns uncompressed data tiles of a production log; see testutil.GetRealPath.
func ReadRealTiles(t testing.TB) [][]byte {
	t.Helper()
	pattern := testutil.GetRealPath(t, "*/tile/data/*")
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatalf("no real data tiles match %s", pattern)
	}
	tiles := make([][]byte, len(paths))
	for i, path := range paths {
		var err error
		if tiles[i], err = os.ReadFile(path); err != nil {
			t.Fatal(err)
		}
	}
	return tiles
}

// NewRealisticLog returns a log that repeats the entries of ReadRealTiles. No
// entry repeats within a tile, so its tiles compress like the real ones.
func NewRealisticLog(t testing.TB) *Log {
	t.Helper()
	templates, err := ct.ParseLeaves(slices.Concat(ReadRealTiles(t)...))
	if err != nil {
		t.Fatal(err)
	}
	log := &Log{templates: templates}
	for _, leaf := range templates {
		log.maxLeafBytes = max(log.maxLeafBytes, len(leaf.Bytes()))
	}
	return log
}
