// Package staticlog reads any c2sp.org/static-ct-api log from a URL or a
// directory, and authenticates what it reads against a tree head.
package staticlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// ErrNotFound reports an object that the source does not have.
var ErrNotFound = errors.New("not found")

// Source returns the object at a path below a log's monitoring prefix, or
// ErrNotFound. A data tile may be compressed. It is safe for concurrent use.
type Source func(ctx context.Context, path string) ([]byte, error)

// ObjectError names an object that is missing or has the wrong content, as
// opposed to one that could not be read.
type ObjectError struct {
	Path string
	Err  error
}

func (e *ObjectError) Error() string { return e.Path + ": " + e.Err.Error() }
func (e *ObjectError) Unwrap() error { return e.Err }

func (s Source) readObject(ctx context.Context, path string) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	content, err := s(ctx, path)
	if errors.Is(err, ErrNotFound) {
		return nil, &ObjectError{path, err}
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

// ReadCheckpoint returns the published checkpoint, if log has signed it.
func (s Source) ReadCheckpoint(ctx context.Context, log *ct.Log) (ct.Checkpoint, error) {
	signedNote, err := s.readObject(ctx, ct.CheckpointPath)
	if err != nil {
		return ct.Checkpoint{}, err
	}
	checkpoint, err := log.VerifyCheckpoint(signedNote)
	if err != nil {
		origin, _, _ := bytes.Cut(signedNote, []byte("\n"))
		return checkpoint, &ObjectError{ct.CheckpointPath, fmt.Errorf("first line is %.100q; the key or the origin differs, or it is damaged: %w", origin, err)}
	}
	return checkpoint, nil
}

// ReadIssuer returns the certificate that has the fingerprint.
func (s Source) ReadIssuer(ctx context.Context, fingerprint ct.Fingerprint) ([]byte, error) {
	path := fingerprint.Path()
	der, err := s.readObject(ctx, path)
	if actual := ct.NewIssuer(der).Fingerprint; err == nil && actual != fingerprint {
		return nil, &ObjectError{path, fmt.Errorf("content has fingerprint %x", actual)}
	}
	return der, err
}

// ReadUncompressed returns an object that may be stored with gzip. A data tile
// cannot be mistaken for gzip, because the first byte of a timestamp is zero.
func (s Source) ReadUncompressed(ctx context.Context, path string) ([]byte, error) {
	content, err := s.readObject(ctx, path)
	if err == nil && bytes.HasPrefix(content, []byte("\x1f\x8b")) {
		if content, err = segment.DecompressTile(content); err != nil {
			return nil, &ObjectError{path, err}
		}
	}
	return content, err
}

// readTile returns unauthenticated content. A log may delete a partial tile once
// the full one exists.
func (s Source) readTile(ctx context.Context, tile ct.Tile) ([]byte, error) {
	read := s.readObject
	if tile.Kind == ct.DataTile {
		read = s.ReadUncompressed
	}
	content, err := read(ctx, tile.Path())
	if !errors.Is(err, ErrNotFound) || tile == tile.Full() {
		return content, err
	}
	content, fullErr := read(ctx, tile.Full().Path())
	if errors.Is(fullErr, ErrNotFound) {
		return nil, err
	} else if fullErr != nil {
		return nil, fullErr
	}
	if content, err = ct.TruncateTile(tile, content); err != nil {
		return nil, &ObjectError{tile.Full().Path(), err}
	}
	return content, nil
}

// ReadLeaves returns a well-formed, unauthenticated data tile and its leaves.
func (s Source) ReadLeaves(ctx context.Context, tile ct.Tile) ([]byte, []ct.Leaf, error) {
	content, err := s.readTile(ctx, tile)
	if err != nil {
		return nil, nil, err
	}
	leaves, rest := make([]ct.Leaf, tile.Width), content
	for i := range leaves {
		index := tile.Start() + ct.LeafIndex(i)
		if leaves[i], rest, err = ct.CutLeaf(rest); err == nil && leaves[i].Index() != index {
			err = fmt.Errorf("leaf_index is %d", leaves[i].Index())
		}
		if err != nil {
			return nil, nil, &ObjectError{tile.Path(), fmt.Errorf("entry %d: %w", index, err)}
		}
	}
	if len(rest) > 0 {
		return nil, nil, &ObjectError{tile.Path(), fmt.Errorf("%d bytes follow the last entry", len(rest))}
	}
	return content, leaves, nil
}

func (s Source) readHashes(ctx context.Context, tile ct.Tile) ([]ct.Hash, error) {
	content, err := s.readTile(ctx, tile)
	if err != nil {
		return nil, err
	}
	if len(content) != tile.Width*ct.HashSize {
		return nil, &ObjectError{tile.Path(), fmt.Errorf("has %d bytes, expected %d", len(content), tile.Width*ct.HashSize)}
	}
	return ct.ParseHashes(content)
}

// recomputeHashes derives a hash tile from the unauthenticated tiles directly below it.
func (s Source) recomputeHashes(ctx context.Context, tile ct.Tile) (hashes []ct.Hash, _ error) {
	if tile.Level == 0 {
		tile.Kind = ct.DataTile
		_, leaves, err := s.ReadLeaves(ctx, tile)
		for _, leaf := range leaves {
			hashes = append(hashes, leaf.Hash())
		}
		return hashes, err
	}
	for i := range uint64(tile.Width) {
		children, err := s.readHashes(ctx, ct.Tile{Level: tile.Level - 1, Index: tile.Index*ct.TileWidth + i, Width: ct.TileWidth})
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, tree.ComputeRoot(children))
	}
	return hashes, nil
}
