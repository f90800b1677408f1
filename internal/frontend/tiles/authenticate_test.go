package tiles_test

import (
	"errors"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

func TestVerifyInclusionAtTileBoundaries(t *testing.T) {
	log := tilestest.NewLog(t)
	warmReader := log.NewReader()
	for _, size := range []int{0, 1, 2, 255, 256, 257, 512, 65535, 65536, 65537, 65536 + 256} {
		log.GrowTo(size)
		log.SealSegments()
		for _, reader := range []*tiles.Reader{warmReader, log.NewReader()} {
			for _, index := range []ct.LeafIndex{ct.LeafIndex(size), ct.MaxTreeSize, 1<<64 - 1} {
				if err := reader.VerifyInclusion(t.Context(), shard, index, ct.Hash{}); !errors.Is(err, tiles.ErrNotFound) {
					t.Fatalf("size %d, index %d: error is %v, expected ErrNotFound", size, index, err)
				}
			}
			for index := size - 1; index >= 0; index -= 1 + index/8 {
				hash := log.GetLeaf(index).Hash()
				if err := reader.VerifyInclusion(t.Context(), shard, ct.LeafIndex(index), hash); err != nil {
					t.Fatalf("size %d, index %d: %v", size, index, err)
				}
				hash[index%ct.HashSize] ^= 1
				if err := reader.VerifyInclusion(t.Context(), shard, ct.LeafIndex(index), hash); !errors.Is(err, tiles.ErrNotIncluded) {
					t.Fatalf("size %d, index %d: error is %v, expected ErrNotIncluded", size, index, err)
				}
			}
		}
	}
}

func TestVerifyInclusionDetectsCorruptionOfEveryHash(t *testing.T) {
	const index = 300
	log := tilestest.NewLog(t)
	log.GrowTo(3*ct.SegmentSize + 7*ct.TileWidth + 11)
	log.SealSegments()
	leafHash := log.GetLeaf(index).Hash()
	var inputs []ct.Tile
	log.ModifyTile = func(tile ct.Tile, _ []byte) { inputs = append(inputs, tile) }
	if err := log.NewReader().VerifyInclusion(t.Context(), shard, index, leafHash); err != nil || len(inputs) != 5 {
		t.Fatalf("read %v with error %v, expected 3 partial and 2 full tiles", inputs, err)
	}
	for _, corrupted := range inputs {
		for position := range corrupted.Width {
			log.ModifyTile = func(tile ct.Tile, content []byte) {
				if tile == corrupted {
					content[position*ct.HashSize+position%ct.HashSize] ^= 1
				}
			}
			// At the entry's own position, forgedHash matches the corrupted tile.
			forgedHash := leafHash
			forgedHash[position%ct.HashSize] ^= 1
			reader := log.NewReader()
			for _, hash := range []ct.Hash{leafHash, forgedHash} {
				if err := reader.VerifyInclusion(t.Context(), shard, index, hash); err == nil || errors.Is(err, tiles.ErrNotIncluded) {
					t.Fatalf("%s, hash %d: error is %v, expected a tile mismatch", corrupted.Path(), position, err)
				}
			}
			log.ModifyTile = nil
			if err := reader.VerifyInclusion(t.Context(), shard, index, leafHash); err != nil {
				t.Fatalf("%s, hash %d: the corrupted tile was cached: %v", corrupted.Path(), position, err)
			}
		}
	}
}

func TestVerifyInclusionRequiresSignedMajorityCheckpoint(t *testing.T) {
	log := tilestest.NewLog(t)
	log.GrowTo(3)
	hash := log.GetLeaf(1).Hash()
	otherKeyReader := tiles.NewReader(tiles.Options{Logs: []*ct.Log{tilestest.NewLog(t).Signer.Log}, WriteSet: log})
	if otherKeyReader.VerifyInclusion(t.Context(), shard, 1, hash) == nil {
		t.Error("accepted a checkpoint signed by another key")
	}
	log.HasNoMajority.Store(true)
	if err := log.NewReader().VerifyInclusion(t.Context(), shard, 1, hash); !errors.Is(err, tiles.ErrNoMajority) {
		t.Errorf("with only a local checkpoint, error is %v, expected ErrNoMajority", err)
	}
}

func BenchmarkVerifyInclusionCached(b *testing.B) {
	log := tilestest.NewLog(b)
	log.GrowTo(ct.SegmentSize + 1)
	reader, hash := log.NewReader(), log.GetLeaf(7).Hash()
	for b.Loop() {
		if err := reader.VerifyInclusion(b.Context(), shard, 7, hash); err != nil {
			b.Fatal(err)
		}
	}
}
