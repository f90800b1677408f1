package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

const rootFileName = "segment-roots"

// rootFile is the concatenation of the full tiles of sealed segments' roots. A snapshot has only the root
// of each tile, against which every read is verified, so neither a snapshot nor a start handles all segment roots.
type rootFile struct {
	fileSystem      vfs.FS
	directory, path string
	// file is nil until there is a tile.
	file atomic.Pointer[vfs.File]
	// tileRoots has the root of each durable tile. Set.snapshotMutex guards it.
	tileRoots []ct.Hash
}

// restore opens the file that a snapshot with tileRoots refers to.
func (f *rootFile) restore(tileRoots []ct.Hash) error {
	if f.tileRoots = tileRoots; len(tileRoots) == 0 {
		return nil
	}
	if _, err := f.fileSystem.Stat(f.path); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
	}
	_, err := f.open()
	return err
}

func (f *rootFile) open() (vfs.File, error) {
	if file := f.file.Load(); file != nil {
		return *file, nil
	}
	file, err := f.fileSystem.OpenReadWrite(f.path)
	if err != nil {
		return nil, err
	}
	f.file.Store(&file)
	return file, durable.SyncDirectory(f.fileSystem, f.directory)
}

func (f *rootFile) close() error {
	if file := f.file.Load(); file != nil {
		return (*file).Close()
	}
	return nil
}

// storeTiles makes the first tileCount tiles of roots durable.
func (f *rootFile) storeTiles(roots rootTree, tileCount int) error {
	tileRoots, tileWidth := roots.listTileRoots(tileCount), 1<<roots.tileHeight
	var file vfs.File
	for index, tileRoot := range tileRoots {
		if index < len(f.tileRoots) && f.tileRoots[index] == tileRoot {
			continue
		}
		var err error
		if file, err = f.open(); err != nil {
			return err
		}
		if _, err := file.WriteAt(ct.EncodeHashes(roots.getTile(0, index, tileWidth)), int64(index*tileWidth*ct.HashSize)); err != nil {
			return err
		}
	}
	if f.tileRoots = tileRoots; file == nil {
		return nil
	}
	return file.SyncData()
}

// readTile returns a full tile of segment roots, if its root is expected.
func (f *rootFile) readTile(index, tileWidth int, expected ct.Hash) ([]ct.Hash, error) {
	content := make([]byte, tileWidth*ct.HashSize)
	if _, err := (*f.file.Load()).ReadAt(content, int64(index*len(content))); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	hashes, err := ct.ParseHashes(content)
	if err != nil || tree.ComputeRoot(hashes) != expected {
		return nil, fmt.Errorf("%w: tile %d of %s does not match its root", wal.ErrCorrupt, index, f.path)
	}
	return hashes, nil
}

// verifyRootFile reads every tile that the last snapshot refers to.
func (r *Replica) verifyRootFile(checkCanceled func() error) error {
	verifyTile := func(index int) (isEnd bool, err error) {
		r.set.snapshotMutex.Lock()
		defer r.set.snapshotMutex.Unlock()
		if isEnd = r.set.snapshotErr != nil || index >= len(r.rootFile.tileRoots); !isEnd {
			_, err = r.rootFile.readTile(index, 1<<r.options.TileHeight, r.rootFile.tileRoots[index])
		}
		return isEnd, err
	}
	for index := 0; ; index++ {
		if isEnd, err := verifyTile(index); isEnd || err != nil {
			return err
		} else if err := checkCanceled(); err != nil {
			return err
		}
	}
}
