package tree

import (
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestFrontierMatchesTlogAtEverySize(t *testing.T) {
	var stored, leaves []ct.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []ct.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	var frontier Frontier
	for size := range int64(600) {
		expected, err := tlog.TreeHash(size, reader)
		if err != nil {
			t.Fatal(err)
		}
		if frontier, err = ParseFrontier(frontier.Size(), frontier.Encode()); err != nil {
			t.Fatal(err)
		}
		var fromSubtrees Frontier
		rest := leaves
		for ; len(rest) >= 8; rest = rest[8:] {
			fromSubtrees.Append(3, ComputeRoot(rest[:8]))
		}
		fromSubtrees.Append(0, rest...)
		if frontier.Root() != expected || fromSubtrees.Root() != expected {
			t.Fatalf("size %d: roots %v and %v, expected %v", size, frontier.Root(), fromSubtrees.Root(), expected)
		}
		hashes, err := tlog.StoredHashes(size, []byte{byte(size), byte(size >> 8)}, reader)
		if err != nil {
			t.Fatal(err)
		}
		stored, leaves = append(stored, hashes...), append(leaves, hashes[0])
		frontier.Append(0, hashes[0])
	}
}

func TestParseFrontierRejectsWrongLength(t *testing.T) {
	for _, length := range []int{0, 32, 63, 96} {
		if _, err := ParseFrontier(3, make([]byte, length)); err == nil {
			t.Errorf("accepted %d bytes for tree size 3", length)
		}
	}
}
