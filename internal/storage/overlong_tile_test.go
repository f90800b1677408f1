package storage_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// compressToLength pads the gzip header.
func compressToLength(t *testing.T, entries []byte, length int) []byte {
	compress := func(paddingBytes int) []byte {
		var output bytes.Buffer
		writer := gzip.NewWriter(&output)
		writer.Extra = make([]byte, paddingBytes)
		_, err := writer.Write(entries)
		require.NoError(t, errors.Join(err, writer.Close()))
		return output.Bytes()
	}
	return compress(length - len(compress(0)))
}

// requireRefusalOfOverlongTiles replaces data tiles of segment 0 by objects that begin with the right content.
func requireRefusalOfOverlongTiles(t *testing.T, bucket *fakeBucket, store *storage.Store) {
	tileIndex := 0
	for name, extend := range map[string]func(entries, stored []byte) []byte{
		"one more byte":    func(_, stored []byte) []byte { return slices.Concat(stored, []byte{0}) },
		"one more MiB":     func(_, stored []byte) []byte { return slices.Concat(stored, make([]byte, 1<<20)) },
		"a second stream":  func(_, stored []byte) []byte { return slices.Concat(stored, stored) },
		"repeated entries": func(entries, _ []byte) []byte { return segment.CompressTile(slices.Concat(entries, entries)) },
		"valid up to the limit of an archived tile's read": func(entries, stored []byte) []byte {
			return slices.Concat(compressToLength(t, entries, 2*len(stored)+4<<10), stored)
		},
	} {
		tileIndex++
		tile := getID(0).GetDataTile(tileIndex)
		bucket.objects.Store(tile.Path(), extend(testutil.Must(testContent.ReadTile(tile)), bucket.getObject(tile.Path())))
		_, err := store.ReadTile(t.Context(), testShard, tile)
		require.ErrorIs(t, err, remote.ErrBucketDamaged, name)
	}
	checkTile(t, store, getID(0).GetDataTile(0))
}

func TestOverlongTileOfAnArchivedSegmentIsRefused(t *testing.T) {
	t.Parallel()
	bucket := &fakeBucket{}
	bucket.size.Store(2 * ct.SegmentSize)
	c := startArchivingCluster(t, 3, 2, bucket, func() error { return nil })
	for _, node := range c.nodes {
		node.waitForArchivedCount(1)
	}
	requireRefusalOfOverlongTiles(t, bucket, c.openClient(topology.RoleRead))
}

func TestOverlongTileOfASegmentWithoutACopyIsRefused(t *testing.T) {
	t.Parallel()
	c, bucket := newMirroredCluster(t, 1, 1, refuseCopies)
	c.startUntilServing()
	requireRefusalOfOverlongTiles(t, bucket, c.nodes[0].store)

	hashTile := ct.Tile{Index: 200, Width: ct.TileWidth}
	bucket.objects.Store(hashTile.Path(), slices.Concat(bucket.getObject(hashTile.Path()), make([]byte, ct.HashSize)))
	_, err := c.nodes[0].store.ReadTile(t.Context(), testShard, hashTile)
	require.ErrorIs(t, err, remote.ErrBucketDamaged)
}
