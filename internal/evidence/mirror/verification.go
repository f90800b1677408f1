package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// Verifier reads the content of a shard's objects in the bucket, before the nodes delete theirs. While this node has the
// shard, it replaces what differs. It fails with a *staticlog.ObjectError for a missing or wrong object that it cannot replace.
type Verifier struct {
	writer TileWriter
	source staticlog.Source

	mutex   sync.Mutex
	issuers map[ct.Fingerprint]bool
}

// NewVerifier accepts any shard.
func (w TileWriter) NewVerifier() *Verifier {
	return &Verifier{writer: w, issuers: map[ct.Fingerprint]bool{}, source: func(ctx context.Context, objectPath string) ([]byte, error) {
		content, _, err := w.bucket.readObject(ctx, w.formatKey(objectPath), segment.MaxTileBytes)
		if err == nil && content == nil {
			err = staticlog.ErrNotFound
		}
		return content, err
	}}
}

// ReadCheckpoint returns the unverified note, or nil if the bucket has none.
func (v *Verifier) ReadCheckpoint(ctx context.Context) ([]byte, error) {
	content, _, err := v.writer.bucket.readObject(ctx, v.writer.formatKey(ct.CheckpointPath), maxObjectBytes)
	return content, err
}

// VerifyTiles verifies the tiles of head that hold the entries from start, a multiple of ct.TileWidth, to end.
// It returns the entries' issuers, which it does not verify.
func (v *Verifier) VerifyTiles(ctx context.Context, head ct.TreeHead, start, end ct.TreeSize) (_ []ct.Fingerprint, err error) {
	list := listFullTiles(start, end)
	if end == head.Size {
		list = append(list, listPartialTiles(0, head.Size)...)
	}
	if v.writer.tiles.HasShard(v.writer.name) {
		err = v.compareWithLocalTiles(ctx, head, list)
	} else {
		err = v.compareWithRoot(ctx, head, list)
	}
	return slices.Collect(maps.Keys(v.issuers)), err
}

func (v *Verifier) addIssuers(leaves []ct.Leaf) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, leaf := range leaves {
		for fingerprint := range leaf.Fingerprints() {
			v.issuers[fingerprint] = true
		}
	}
}

func (v *Verifier) visitTiles(ctx context.Context, list []ct.Tile, visit func(context.Context, ct.Tile) error) error {
	return parallel.Visit(ctx, workerCount, list, func(ctx context.Context, tile ct.Tile) error {
		if err := v.writer.bucket.Scheduler.WaitForTurn(ctx, scheduler.Verification, countEntries(tile)); err != nil {
			return err
		}
		return visit(ctx, tile)
	})
}

// compareWithRoot cannot notice an entry whose chain was replaced by other issuers of the bucket, since no hash covers it.
func (v *Verifier) compareWithRoot(ctx context.Context, head ct.TreeHead, list []ct.Tile) error {
	damages := make(chan error, 1)
	tree, err := staticlog.OpenTree(ctx, v.source, head, func(damage *staticlog.ObjectError) {
		select {
		case damages <- damage:
		default:
		}
	})
	if err != nil {
		return err
	}
	precertificates := staticlog.NewPrecertificateChecker(v.source)
	// Authenticating a data tile reads every hash tile above it.
	err = v.visitTiles(ctx, slices.DeleteFunc(list, func(tile ct.Tile) bool { return tile.Kind == ct.HashTile }), func(ctx context.Context, tile ct.Tile) error {
		_, leaves, err := tree.ReadEntries(ctx, tile.Index)
		if err != nil {
			return err
		}
		v.addIssuers(leaves)
		return precertificates.CheckLeaves(ctx, tile, leaves...)
	})
	if len(damages) > 0 {
		return cmp.Or(err, <-damages)
	}
	return err
}

func (v *Verifier) compareWithLocalTiles(ctx context.Context, head ct.TreeHead, list []ct.Tile) error {
	w := v.writer
	hashes, err := w.tiles.OpenTree(ctx, w.name, head.Size)
	if err != nil {
		return err
	}
	if root, err := tlog.TreeHash(int64(head.Size), hashes); err != nil || root != head.Root {
		return cmp.Or(err, errors.New("this node's tree has another root"))
	}
	return v.visitTiles(ctx, list, func(ctx context.Context, tile ct.Tile) error {
		isIntact, err := v.isIntact(ctx, hashes, tile)
		if err == nil && !isIntact {
			slog.Warn("uploading a tile that is missing or altered in the mirror", "shard", w.name, "path", tile.Path())
			_, err = w.uploadTile(ctx, hashes, tile)
		}
		if errors.Is(err, remote.ErrBucketDamaged) {
			return &staticlog.ObjectError{Path: tile.Path(), Err: err}
		}
		return err
	})
}

// isIntact requires that the local entries match the tree, and that the bucket has the same bytes.
func (v *Verifier) isIntact(ctx context.Context, hashes tlog.HashReader, tile ct.Tile) (bool, error) {
	expected, err := readTileHashes(tile, hashes)
	read := v.source
	if err == nil && tile.Kind == ct.DataTile {
		expected, err = v.readLocalEntries(ctx, tile, expected)
		read = v.source.ReadUncompressed
	}
	if err != nil {
		return false, err
	}
	actual, err := read(ctx, tile.Path())
	if errors.Is(err, staticlog.ErrNotFound) || errors.As(err, new(*staticlog.ObjectError)) {
		return false, nil
	}
	return bytes.Equal(actual, expected), err
}

func (v *Verifier) readLocalEntries(ctx context.Context, tile ct.Tile, leafHashes []byte) ([]byte, error) {
	content, err := v.writer.tiles.OpenUncompressed(v.writer.name, tile, 0).ReadAll(ctx)
	if err != nil {
		return nil, err
	}
	leaves, err := ct.ParseLeaves(content)
	if err != nil || !bytes.Equal(ct.EncodeHashes(hashLeaves(leaves)), leafHashes) {
		return nil, cmp.Or(err, errWrongEntries)
	}
	v.addIssuers(leaves)
	return content, nil
}

// VerifyIssuers verifies that the bucket has a certificate for each of fingerprints.
func (v *Verifier) VerifyIssuers(ctx context.Context, fingerprints []ct.Fingerprint) error {
	return parallel.Visit(ctx, workerCount, fingerprints, func(ctx context.Context, fingerprint ct.Fingerprint) error {
		_, err := v.source.ReadIssuer(ctx, fingerprint)
		if errors.As(err, new(*staticlog.ObjectError)) && v.writer.tiles.HasShard(v.writer.name) {
			slog.Warn("uploading an issuer that is missing or altered in the mirror", "shard", v.writer.name, "path", fingerprint.Path())
			return v.writer.writeIssuer(ctx, fingerprint)
		}
		return err
	})
}
