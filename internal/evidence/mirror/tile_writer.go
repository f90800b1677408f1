package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

var errWrongEntries = errors.New("the tile does not match its leaf hashes")

// TilePair is a full data tile and its hash tile.
type TilePair struct {
	Index uint64
	// Root is the hash of their entries in the tree that is being uploaded.
	Root ct.Hash
}

// TileWriter uploads single tiles of one shard. It has no state, and needs no key.
type TileWriter struct {
	bucket *Bucket
	name   ct.ShardName
	tiles  *tiles.Reader
}

// OpenTileWriter returns the writer of a shard. Uploads require that reader includes it.
func (b *Bucket) OpenTileWriter(name ct.ShardName, reader *tiles.Reader) TileWriter {
	return TileWriter{bucket: b, name: name, tiles: reader}
}

func (w TileWriter) formatKey(objectPath string) string {
	return path.Join(w.bucket.prefix, string(w.name), objectPath)
}

// UploadPair writes both tiles if the entries have pair.Root. It returns their issuers, which it does not upload.
func (w TileWriter) UploadPair(ctx context.Context, pair TilePair) ([]ct.Fingerprint, error) {
	issuers, err := w.writePair(ctx, pair)
	// The node that had the pair before this one may just have written it.
	if isWriteLimitError(err) && wait.Sleep(ctx, keyWriteInterval) {
		return w.writePair(ctx, pair)
	}
	return issuers, err
}

func (w TileWriter) writePair(ctx context.Context, pair TilePair) ([]ct.Fingerprint, error) {
	hashTile := ct.Tile{Index: pair.Index, Width: ct.TileWidth}
	dataTile := ct.Tile{Kind: ct.DataTile, Index: pair.Index, Width: ct.TileWidth}
	var hashUpload errgroup.Group
	issuers, err := w.uploadDataTile(ctx, dataTile, func(leafHashes []ct.Hash) bool {
		if len(leafHashes) != ct.TileWidth || tree.ComputeRoot(leafHashes) != pair.Root {
			return false
		}
		hashUpload.Go(func() error {
			return w.bucket.writeImmutableObject(ctx, w.formatKey(hashTile.Path()), ct.EncodeHashes(leafHashes), hashTileHeaders)
		})
		return true
	})
	return slices.Collect(maps.Keys(issuers)), cmp.Or(err, hashUpload.Wait())
}

// uploadTile uploads only content that hashes authenticates. It returns the issuers of a data tile.
func (w TileWriter) uploadTile(ctx context.Context, hashes tlog.HashReader, tile ct.Tile) ([]ct.Fingerprint, error) {
	expected, err := readTileHashes(tile, hashes)
	if err != nil {
		return nil, err
	}
	if tile.Kind == ct.HashTile {
		return nil, w.bucket.writeImmutableObject(ctx, w.formatKey(tile.Path()), expected, hashTileHeaders)
	}
	issuers, err := w.uploadDataTile(ctx, tile, func(leafHashes []ct.Hash) bool { return bytes.Equal(ct.EncodeHashes(leafHashes), expected) })
	return slices.Collect(maps.Keys(issuers)), err
}

func (w TileWriter) writeIssuer(ctx context.Context, fingerprint ct.Fingerprint) error {
	der, err := w.tiles.ReadIssuer(ctx, w.name, fingerprint)
	if err != nil {
		return err
	}
	return w.bucket.writeImmutableObject(ctx, w.formatKey(fingerprint.Path()), der, issuerHeaders)
}
