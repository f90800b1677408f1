package segment_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/segment/segmenttest"
)

// The layout of version 1, restated so that a change to it fails these tests.
const (
	rootOffset  = 56
	tableOffset = 97
	blockCount  = 769
	headerSize  = tableOffset + 8*blockCount + 4
)

var testID = segment.ID{Log: ct.LogID{7}, Index: 3}

func openSegment(t testing.TB, file []byte) *segment.Reader {
	t.Helper()
	reader, err := segment.NewReader(bytes.NewReader(file), testID)
	if err != nil {
		t.Fatal(err)
	}
	return reader
}

func verifyChecksums(file []byte) error {
	reader, err := segment.NewReader(bytes.NewReader(file), testID)
	if err == nil {
		_, err = reader.WriteTo(io.Discard)
	}
	return err
}

// splitBlocks returns the blocks of file, aliasing it.
func splitBlocks(file []byte) [][]byte {
	blocks, rest := make([][]byte, blockCount), file[headerSize:]
	for i := range blocks {
		length := binary.BigEndian.Uint32(file[tableOffset+8*i:])
		blocks[i], rest = rest[:length], rest[length:]
	}
	return blocks
}

func putChecksum(destination, content []byte) {
	binary.BigEndian.PutUint32(destination, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}

func TestRoundTrip(t *testing.T) {
	t.Parallel()
	t.Run("minimal entries", func(t *testing.T) { checkRoundTrip(t, &segmenttest.Log{}) })
	t.Run("real tiles", func(t *testing.T) {
		for _, tile := range segmenttest.ReadRealTiles(t) {
			if actual, err := segment.DecompressTile(segment.CompressTile(tile)); err != nil || !bytes.Equal(actual, tile) {
				t.Fatalf("tile of %d bytes decompressed to %d bytes, error %v", len(tile), len(actual), err)
			}
		}
	})
}

func checkRoundTrip(t *testing.T, log *segmenttest.Log) {
	file := log.BuildSegment(t, testID)
	reader := openSegment(t, file)
	root, err := testID.ReadRoot(log.ReadTile)
	var copied bytes.Buffer
	copiedLength, copyErr := reader.WriteTo(&copied)
	if err := errors.Join(err, copyErr, reader.VerifyRoot(root), reader.VerifyEntries(nil)); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(copied.Bytes(), file) || copiedLength != int64(len(file)) || reader.Size() != copiedLength {
		t.Fatalf("WriteTo wrote %d bytes and Size is %d, expected a copy of %d", copiedLength, reader.Size(), len(file))
	}

	tiles := []ct.Tile{{Level: 1, Index: uint64(testID.Index), Width: ct.TileWidth}}
	for position := range ct.TileWidth {
		tile := testID.GetDataTile(position)
		tiles = append(tiles, tile, ct.Tile{Index: tile.Index, Width: ct.TileWidth})
	}
	var keys []segment.IndexedKey
	overheadBytes := len(file)
	for _, tile := range tiles {
		expected, _ := log.ReadTile(tile)
		actual, err := reader.ReadTile(tile)
		if err == nil && tile.Kind == ct.DataTile {
			overheadBytes -= len(actual)
			var decompressor *gzip.Reader
			if decompressor, err = gzip.NewReader(bytes.NewReader(actual)); err == nil {
				actual, err = io.ReadAll(decompressor)
			}
			leaves, _ := ct.ParseLeaves(expected)
			for _, leaf := range leaves {
				keys = append(keys, segment.IndexedKey{Key: leaf.Key(), Index: leaf.Index(), Timestamp: leaf.Timestamp()})
			}
		}
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("%s differs from the input, error %v", tile.Path(), err)
		}
	}
	if perEntry := float64(overheadBytes) / ct.SegmentSize; perEntry > 68 {
		t.Errorf("file has %.1f bytes per entry above the gzip tiles, limit is 68", perEntry)
	}

	slices.SortFunc(keys, func(a, b segment.IndexedKey) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	if actual, err := reader.ReadKeys(segment.AllKeys); err != nil || !slices.Equal(actual, keys) {
		t.Fatalf("ReadKeys(AllKeys) returned %d keys and error %v, expected %d", len(actual), err, len(keys))
	}
	findPrefix := func(prefix int) int {
		position, _ := slices.BinarySearchFunc(keys, prefix, func(key segment.IndexedKey, prefix int) int {
			return int(binary.BigEndian.Uint16(key.Key[:])) - prefix
		})
		return position
	}
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.IntRange(0, math.MaxUint16).Draw(t, "first")
		last := min(math.MaxUint16, first+rapid.IntRange(0, 1000).Draw(t, "width"))
		actual, err := reader.ReadKeys(segment.KeyRange{First: uint16(first), Last: uint16(last)})
		if expected := keys[findPrefix(first):findPrefix(last+1)]; err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("ReadKeys returned %d keys and error %v, expected %d", len(actual), err, len(expected))
		}
	})
	for _, tile := range []ct.Tile{{Kind: ct.DataTile, Index: 0}, {Level: 1, Index: 4}, {Level: 2}, {Level: -1}} {
		if _, err := reader.ReadTile(tile); err == nil || errors.Is(err, segment.ErrCorrupt) {
			t.Errorf("ReadTile(%+v) returned %v, expected an error that does not report the file as damaged", tile, err)
		}
	}
}

// An imported log may hold an entry twice, and timestamps in any order.
func TestRepeatedKeysWithUnorderedTimestamps(t *testing.T) {
	t.Parallel()
	getTimestamp := func(index ct.LeafIndex) ct.Timestamp { return ct.Timestamp(index * 0x9e3779b97f4a7c15) }
	template, _ := (&ct.Entry{Certificate: []byte("same")}).Encode()
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	_, buildErr := segment.Build(file, testID, func(tile ct.Tile) (content []byte, _ error) {
		for index := tile.Start(); index < tile.Start()+ct.TileWidth; index++ {
			template.Assign(index, getTimestamp(index))
			content = append(content, template.Bytes()...)
		}
		return content, nil
	})
	reader, err := segment.NewReader(file, testID)
	if err := errors.Join(buildErr, err); err != nil {
		t.Fatal(err)
	}
	keys, err := reader.ReadKeys(segment.AllKeys)
	if err != nil || len(keys) != ct.SegmentSize {
		t.Fatalf("ReadKeys returned %d keys and error %v", len(keys), err)
	}
	for position, actual := range keys {
		index := testID.Index.Start() + ct.LeafIndex(position)
		if expected := (segment.IndexedKey{Key: template.Key(), Index: index, Timestamp: getTimestamp(index)}); actual != expected {
			t.Fatalf("key %d is %+v, expected %+v", position, actual, expected)
		}
	}
}

func TestDamageIsDetected(t *testing.T) {
	t.Parallel()
	file := (&segmenttest.Log{}).BuildSegment(t, testID)
	checkFlip := func(content []byte, offset int) {
		t.Helper()
		content[offset] ^= 0x10
		if err := verifyChecksums(file); !errors.Is(err, segment.ErrCorrupt) {
			t.Fatalf("flip at offset %d of %d bytes gave %v, expected ErrCorrupt", offset, len(content), err)
		}
		content[offset] ^= 0x10
	}
	for offset := range headerSize {
		checkFlip(file, offset)
	}
	for i, block := range splitBlocks(file) {
		checkFlip(block, i%2*(len(block)-1))
	}
	for _, length := range []int{0, 15, 16, headerSize - 1, headerSize, len(file) / 2, len(file) - 1} {
		if err := verifyChecksums(file[:length]); !errors.Is(err, segment.ErrCorrupt) {
			t.Errorf("truncation to %d bytes gave %v, expected ErrCorrupt", length, err)
		}
	}
	for _, id := range []segment.ID{{Log: ct.LogID{8}, Index: testID.Index}, {Log: testID.Log, Index: testID.Index + 1}} {
		if _, err := segment.NewReader(bytes.NewReader(file), id); !errors.Is(err, segment.ErrCorrupt) {
			t.Errorf("opening the file as %s gave %v, expected ErrCorrupt", id, err)
		}
	}

	// A bit that flips in memory before the checksums are computed.
	for name, getTarget := range map[string]func(file []byte) []byte{
		"root":           func(file []byte) []byte { return file[rootOffset:] },
		"timestamp base": func(file []byte) []byte { return file[rootOffset+ct.HashSize:] },
		"data tile":      func(file []byte) []byte { return splitBlocks(file)[3][100:] },
		"level 0 tile":   func(file []byte) []byte { return splitBlocks(file)[256] },
		"level 1 tile":   func(file []byte) []byte { return splitBlocks(file)[512] },
		"key":            func(file []byte) []byte { return splitBlocks(file)[768] },
	} {
		damaged := bytes.Clone(file)
		getTarget(damaged)[0] ^= 1
		for i, block := range splitBlocks(damaged) {
			putChecksum(damaged[tableOffset+8*i+4:], block)
		}
		putChecksum(damaged[headerSize-4:], damaged[:headerSize-4])
		if err := openSegment(t, damaged).VerifyEntries(nil); !errors.Is(err, segment.ErrCorrupt) {
			t.Errorf("wrong %s under valid checksums gave %v, expected ErrCorrupt", name, err)
		}
	}

	file[11] = segment.Version + 1
	putChecksum(file[12:], file[:12])
	if err := verifyChecksums(file); !errors.Is(err, segment.ErrVersion) || errors.Is(err, segment.ErrCorrupt) {
		t.Errorf("newer version gave %v, expected only ErrVersion", err)
	}
}

// FuzzReader places arbitrary bytes in one block, under valid checksums.
func FuzzReader(f *testing.F) {
	f.Add(uint16(0), byte(2), segment.CompressTile([]byte("entry")))
	f.Add(uint16(600), byte(3), make([]byte, 72))
	header := (&segmenttest.Log{}).BuildSegment(f, testID)[:tableOffset]
	f.Fuzz(func(t *testing.T, block uint16, timestampWidth byte, content []byte) {
		file := slices.Concat(header, make([]byte, headerSize-tableOffset), content)
		file[tableOffset-1] = timestampWidth
		tableEntry := file[tableOffset+8*(int(block)%blockCount):]
		binary.BigEndian.PutUint32(tableEntry, uint32(len(content)))
		putChecksum(tableEntry[4:], content)
		putChecksum(file[headerSize-4:], file[:headerSize-4])
		reader, err := segment.NewReader(bytes.NewReader(file), testID)
		if err == nil {
			_, _ = reader.ReadKeys(segment.AllKeys)
			err = reader.VerifyEntries(nil)
		}
		if !errors.Is(err, segment.ErrCorrupt) {
			t.Fatalf("file with one block gave %v, expected ErrCorrupt", err)
		}
	})
}
