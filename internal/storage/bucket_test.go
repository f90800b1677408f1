package storage_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/archive"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// fakeBucket has the tiles of testContent, and a checkpoint of size.
type fakeBucket struct {
	size   atomic.Uint64
	isDown atomic.Bool
	// objects maps a path to the []byte that replaces the generated content. nil is an absent object.
	objects sync.Map
	// dataTileGate is read-locked while a data tile is read.
	dataTileGate sync.RWMutex

	dataTileReadCount, writeCount atomic.Int64
}

var (
	errBucketDown = errors.New("the bucket is down")
	// storedTiles maps a ct.Tile to its generated object.
	storedTiles sync.Map
)

func (b *fakeBucket) deleteObject(path string) { b.objects.Store(path, []byte(nil)) }

func (b *fakeBucket) getObject(path string) []byte {
	if content, isFound := b.objects.Load(path); isFound {
		return content.([]byte)
	}
	tile, err := ct.ParseTilePath(path)
	if err != nil {
		return nil
	}
	if content, isFound := storedTiles.Load(tile); isFound {
		return content.([]byte)
	}
	content, _ := testContent.ReadTile(tile)
	if tile.Kind == ct.DataTile {
		content = segment.CompressTile(content)
	}
	storedTiles.Store(tile, content)
	return content
}

func (b *fakeBucket) ReadRange(_ context.Context, _ ct.ShardName, path string, offset, maxLength int64, use func(io.Reader, int64) error) error {
	if strings.HasPrefix(path, "tile/data/") {
		b.dataTileGate.RLock()
		b.dataTileReadCount.Add(1)
		b.dataTileGate.RUnlock()
	}
	if b.isDown.Load() {
		return errBucketDown
	}
	content := b.getObject(path)
	if content == nil {
		return archive.ErrNoObject
	}
	content = content[min(int(offset), len(content)):min(int(offset+maxLength), len(content))]
	return use(bytes.NewReader(content), int64(len(content)))
}

func (b *fakeBucket) WriteObject(_ context.Context, _ ct.ShardName, path string, content []byte) error {
	if b.isDown.Load() {
		return errBucketDown
	}
	b.objects.Store(path, bytes.Clone(content))
	b.writeCount.Add(1)
	return nil
}

func (b *fakeBucket) ReadSize(context.Context, *ct.Log) (ct.TreeSize, error) {
	return ct.TreeSize(b.size.Load()), nil
}
