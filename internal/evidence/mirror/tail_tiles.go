package mirror

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"

	"github.com/minio/minio-go/v7"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/commit/mirrortail"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// issuerPageLength issuers take eight round trips.
	issuerPageLength = 8 * workerCount
	// An offset in the issuers is the first offsetDigitCount hexadecimal digits of the next fingerprint.
	offsetDigitCount = 15
)

var errAbsent = errors.New("the object is absent")

// tileSource is the part of a mirrortail.Source that reads the tiles and issuers.
type tileSource struct {
	shard       *Shard
	coveredSize ct.TreeSize
}

// ReadIssuers implements mirrortail.Source.
func (s tileSource) ReadIssuers(ctx context.Context, offset int64, maxBytes int) (certificates [][]byte, nextOffset int64, _ error) {
	fingerprints, err := s.listIssuers(ctx, offset, issuerPageLength+1)
	if err != nil {
		return nil, 0, err
	}
	certificates = make([][]byte, min(len(fingerprints), issuerPageLength))
	err = parallel.VisitRange(ctx, workerCount, 0, len(certificates), func(ctx context.Context, i int) (err error) {
		certificates[i], err = s.readRequiredObject(ctx, fingerprints[i].Path(), segment.MaxTileBytes)
		if err == nil && ct.NewIssuer(certificates[i]).Fingerprint != fingerprints[i] {
			return fmt.Errorf("%s has another fingerprint; replace it with that certificate", s.shard.formatKey(fingerprints[i].Path()))
		}
		return err
	})
	count := 0
	for length := 0; count < len(certificates) && length < maxBytes; count++ {
		length += len(certificates[count])
	}
	if count == len(fingerprints) {
		return certificates, mirrortail.EndOfIssuers, err
	}
	return certificates[:count], int64(binary.BigEndian.Uint64(fingerprints[count][:]) >> (64 - 4*offsetDigitCount)), err
}

// listIssuers returns up to limit fingerprints from offset on, in order.
func (s tileSource) listIssuers(ctx context.Context, offset int64, limit int) (fingerprints []ct.Fingerprint, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	bucket, prefix := s.shard.bucket, s.shard.formatKey(ct.IssuerPathPrefix)+"/"
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: fmt.Sprintf("%s%0*x", prefix, offsetDigitCount, offset), MaxKeys: limit}
	for object := range bucket.client.ListObjectsIter(ctx, bucket.name, options) {
		if object.Err != nil {
			return nil, bucket.wrapError("LIST", prefix, object.Err)
		}
		if fingerprint, err := ct.ParseIssuerPath(ct.IssuerPathPrefix + path.Base(object.Key)); err == nil {
			fingerprints = append(fingerprints, fingerprint)
		}
		if len(fingerprints) == limit {
			break
		}
	}
	return fingerprints, bucket.wrapError("LIST", prefix, ctx.Err())
}

// ReadSegmentRoots implements mirrortail.Source. It reads only full tiles, because a partial one exists only at the size of a checkpoint.
func (s tileSource) ReadSegmentRoots(ctx context.Context, first, end int) ([]ct.Hash, error) {
	var list []ct.Tile
	for index := first / ct.TileWidth; index < end/ct.TileWidth; index++ {
		list = append(list, ct.Tile{Level: ct.SegmentLevel, Index: uint64(index), Width: ct.TileWidth})
	}
	for index := end / ct.TileWidth * ct.TileWidth; index < end; index++ {
		list = append(list, ct.Tile{Level: ct.SegmentLevel - 1, Index: uint64(index), Width: ct.TileWidth})
	}
	roots := make([]ct.Hash, end-first)
	return roots, parallel.Visit(ctx, workerCount, list, func(ctx context.Context, tile ct.Tile) error {
		content, err := s.readRequiredObject(ctx, tile.Path(), maxObjectBytes)
		hashes, parseErr := ct.ParseHashes(content)
		if err != nil || parseErr != nil || len(hashes) != tile.Width {
			return cmp.Or(err, fmt.Errorf("%s has %d bytes, expected %d", s.shard.formatKey(tile.Path()), len(content), tile.Width*ct.HashSize))
		}
		if tile.Level < ct.SegmentLevel {
			hashes = []ct.Hash{tree.ComputeRoot(hashes)}
		}
		copy(roots[int(tile.Start()/ct.SegmentSize)-first:], hashes)
		return nil
	})
}

func (s tileSource) readRequiredObject(ctx context.Context, objectPath string, maxBytes int64) ([]byte, error) {
	content, _, err := s.shard.bucket.readObject(ctx, s.shard.formatKey(objectPath), maxBytes)
	if err == nil && content == nil {
		err = s.shard.bucket.wrapError("GET", s.shard.formatKey(objectPath), errAbsent)
	}
	return content, err
}

// readTileRun returns entries from start on, which is below coveredSize. It holds about one page of each tile.
func (s tileSource) readTileRun(ctx context.Context, start ct.TreeSize) (run mirrortail.Run, _ error) {
	first := uint64(start / ct.TileWidth)
	parts := make([][]ct.Leaf, min(mirrortail.RunTileCount, ct.CountTiles(s.coveredSize, 0)-first))
	err := parallel.VisitRange(ctx, mirrortail.RunTileCount, 0, len(parts), func(ctx context.Context, i int) (err error) {
		tile := ct.GetTile(s.coveredSize, 0, first+uint64(i))
		tile.Kind = ct.DataTile
		// A partial tile is deleted once the full one exists.
		if parts[i], err = s.readLeaves(ctx, tile, start); errors.Is(err, errAbsent) && tile != tile.Full() {
			parts[i], err = s.readLeaves(ctx, tile.Full(), start)
		}
		return err
	})
	if err != nil {
		return run, err
	}
	for _, leaves := range parts {
		if ct.TreeSize(leaves[0].Index()) == start+ct.TreeSize(len(run.Leaves)) {
			run.Leaves = append(run.Leaves, leaves...)
		}
	}
	return run, nil
}

// readLeaves returns at least one of the entries of tile that are in [start, coveredSize).
func (s tileSource) readLeaves(ctx context.Context, tile ct.Tile, start ct.TreeSize) (selected []ct.Leaf, _ error) {
	bucket, key := s.shard.bucket, s.shard.formatKey(tile.Path())
	ctx, cancel := context.WithTimeout(ctx, 3*requestTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	options.Set("Accept-Encoding", "gzip") // A service or a proxy may otherwise decompress the object.
	body, _, _, err := minio.Core{Client: bucket.client}.GetObject(ctx, bucket.name, key, options)
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == minio.NoSuchKey {
		err = errAbsent
	}
	if err != nil {
		return nil, bucket.wrapError("GET", key, err)
	}
	defer body.Close()
	next, length := ct.TreeSize(tile.Start()), 0
	// The scan continues to the end, where gzip has its checksum.
	err = segment.ScanTile(body, func(page []byte) error {
		leaves, err := ct.ParseLeaves(bytes.Clone(page))
		for _, leaf := range leaves {
			if ct.TreeSize(leaf.Index()) != next {
				return fmt.Errorf("entry %d has leaf_index %d", next, leaf.Index())
			}
			if next >= start && next < s.coveredSize && length < segment.PageBytes {
				selected, length = append(selected, leaf), length+len(leaf.Bytes())
			}
			next++
		}
		return err
	})
	if err == nil && next != tile.End() {
		err = fmt.Errorf("the tile ends at entry %d, expected %d", next, tile.End())
	}
	return selected, bucket.wrapError("GET", key, err)
}
