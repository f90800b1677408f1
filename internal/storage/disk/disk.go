// Package disk stores one node's segment files and tracks its inventory.
//
// A copy is DIRECTORY/<log ID>/<index>.seg. A damaged copy is renamed to
// <index>.damaged and serves its intact blocks until the segment is recovered.
// The only memory per segment is its bit in the inventory.
package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	intactSuffix  = ".seg"
	damagedSuffix = ".damaged"
	// foreignSuffix marks a file from another tree, which is never read again.
	foreignSuffix      = ".foreign"
	temporaryDirectory = "tmp"
)

var (
	// ErrNotHeld reports that the node has no copy of a segment.
	ErrNotHeld = errors.New("segment is not on this node")
	// ErrFull reports that free space is below the reserve.
	ErrFull = errors.New("disk is nearly full")
)

// Options configures a Disk.
type Options struct {
	Directory string
	LogIDs    []ct.LogID
	// IsReadOnly is for a process without the directory's lock. Only Read and ReadCachedTile may be called, and no file changes.
	IsReadOnly bool
	// ReserveBytes is the free space below which no segment is accepted. Zero
	// selects 2 GiB, but at least 1% and at most 10% of the file system.
	ReserveBytes uint64
	// ReadRoot returns the published root of a segment, or writeset.ErrNotCreated.
	ReadRoot func(context.Context, segment.ID) (ct.Hash, error)
	// IsRootInWAL, unless nil, reports whether the node's own WAL, which is no copy, has that root for the segment.
	IsRootInWAL func(segment.ID, ct.Hash) bool
	// CheckImportedRoot returns an error if a copy with the given root may not belong to an unfinished import.
	CheckImportedRoot func(context.Context, segment.ID, ct.Hash) error
	// Fail is called after an unrecoverable disk error.
	Fail   func(error)
	Logger *slog.Logger
}

// Disk is a directory of segment files. It is safe for concurrent use.
type Disk struct {
	options Options
	changed chan struct{}

	// transientCopies maps a segment.ID to the *segment.Reader of BuildTransient.
	transientCopies sync.Map

	// nameMutex makes a change of file names and the matching inventory update
	// atomic. It is held across I/O, and taken before mutex.
	nameMutex sync.Mutex

	mutex sync.Mutex
	// inventories has one entry per configured log, replaced at each change.
	inventories map[ct.LogID]catalog.Inventory
	// lossFound and archived keep their entries for a removed log.
	lossFound   map[ct.LogID]chan struct{}
	damageCount uint64
	// archived has one entry per configured log. It may include segments that are no longer held.
	archived map[ct.LogID]*roaring.Bitmap
	// openCopies has a nil value while the file is being opened.
	openCopies map[copyKey]*segment.Reader
}

// Open lists the segment files without opening any of them.
func Open(options Options) (*Disk, error) {
	d := &Disk{
		options: options, changed: make(chan struct{}, 1), lossFound: make(map[ct.LogID]chan struct{}),
		inventories: make(map[ct.LogID]catalog.Inventory), openCopies: make(map[copyKey]*segment.Reader),
		archived: make(map[ct.LogID]*roaring.Bitmap),
	}
	if !options.IsReadOnly {
		temporaryPath := filepath.Join(options.Directory, temporaryDirectory)
		if err := errors.Join(os.RemoveAll(temporaryPath), os.MkdirAll(temporaryPath, 0o700)); err != nil {
			return nil, err
		}
		if err := durable.SyncDirectory(vfs.Default, filepath.Dir(options.Directory)); err != nil {
			return nil, err
		}
	}
	return d, d.AddLogs(options.LogIDs...)
}

// AddLogs adds to Options.LogIDs, and lists their segment files.
func (d *Disk) AddLogs(logIDs ...ct.LogID) (err error) {
	for _, logID := range logIDs {
		var held *roaring.Bitmap
		if d.options.IsReadOnly {
			held, _ = readSegmentNames(d.getLogPath(logID)) // A segment that is not listed is read from other nodes.
		} else if held, err = listSegments(d.getLogPath(logID)); err != nil {
			return err
		}
		d.mutex.Lock()
		d.inventories[logID] = catalog.Inventory{Held: held, Lost: roaring.New()}
		d.archived[logID], d.lossFound[logID] = roaring.New(), make(chan struct{}, 1)
		d.mutex.Unlock()
	}
	if d.options.IsReadOnly {
		return nil
	}
	return durable.SyncDirectory(vfs.Default, d.options.Directory)
}

// RemoveLog makes a log unconfigured, and keeps its files.
func (d *Disk) RemoveLog(logID ct.LogID) {
	d.nameMutex.Lock()
	defer d.nameMutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.inventories, logID)
}

func listSegments(path string) (*roaring.Bitmap, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	held, err := readSegmentNames(path)
	if err != nil || held.IsEmpty() {
		return held, err
	}
	// The previous process may have stopped between a rename and its fsync.
	return held, durable.SyncDirectory(vfs.Default, path)
}

// readSegmentNames neither sorts nor retains the names, of which a large shard has a million. The result is never nil.
func readSegmentNames(path string) (*roaring.Bitmap, error) {
	const batchSize = 4096
	held := roaring.New()
	directory, err := os.Open(path)
	if err != nil {
		return held, err
	}
	defer directory.Close()
	for {
		names, err := directory.Readdirnames(batchSize)
		for _, name := range names {
			digits, isSegment := strings.CutSuffix(name, intactSuffix)
			if index, err := strconv.ParseUint(digits, 10, 32); isSegment && err == nil && len(digits) == 8 && index < segment.MaxCount {
				held.Add(uint32(index))
			}
		}
		if errors.Is(err, io.EOF) {
			return held, nil
		} else if err != nil {
			return held, err
		}
	}
}

// Changed receives a value after an inventory changes. It is for one receiver.
func (d *Disk) Changed() <-chan struct{} { return d.changed }

// LossFound receives a value after a segment of the log becomes lost. It is for one receiver.
func (d *Disk) LossFound(logID ct.LogID) <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lossFound[logID]
}

// GetInventory returns a snapshot, which is empty for a log that is not configured.
func (d *Disk) GetInventory(logID ct.LogID) catalog.Inventory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if inventory, found := d.inventories[logID]; found {
		return inventory
	}
	return catalog.NewInventory()
}

// Holds reports whether the inventory lists segment id as held.
func (d *Disk) Holds(id segment.ID) bool {
	return d.GetInventory(id.Log).Held.Contains(uint32(id.Index))
}

// Counts are totals over all logs.
type Counts struct {
	Held, Lost uint64
	// Damaged counts the copies found damaged or missing since Open.
	Damaged uint64
}

// GetCounts returns the current totals.
func (d *Disk) GetCounts() Counts {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	counts := Counts{Damaged: d.damageCount}
	for _, inventory := range d.inventories {
		counts.Held += inventory.Held.GetCardinality()
		counts.Lost += inventory.Lost.GetCardinality()
	}
	return counts
}

// MarkMissingAsLost marks the segments of previous that are not held as lost.
func (d *Disk) MarkMissingAsLost(logID ct.LogID, previous catalog.Inventory) {
	d.updateInventory(logID, func(inventory catalog.Inventory) {
		inventory.Lost.Or(roaring.AndNot(roaring.Or(previous.Held, previous.Lost), inventory.Held))
	})
}

// ClearLoss ends the node's responsibility for a lost segment, and deletes
// its damaged copy. The caller has verified f+1 copies.
func (d *Disk) ClearLoss(id segment.ID) error {
	d.nameMutex.Lock()
	defer d.nameMutex.Unlock()
	d.updateInventory(id.Log, func(inventory catalog.Inventory) { inventory.Lost.Remove(uint32(id.Index)) })
	return d.removeFile(d.getPath(id, damagedSuffix))
}

// Remove deletes a copy. The caller has verified enough copies elsewhere.
func (d *Disk) Remove(id segment.ID) error {
	d.nameMutex.Lock()
	defer d.nameMutex.Unlock()
	d.updateInventory(id.Log, func(inventory catalog.Inventory) { inventory.Held.Remove(uint32(id.Index)) })
	return d.removeFile(d.getPath(id, intactSuffix))
}

// DeleteLog deletes every file of a log, which must not be configured.
func (d *Disk) DeleteLog(logID ct.LogID) error {
	if d.isConfigured(logID) {
		return fmt.Errorf("log %x is still in the node's configuration; remove its shard first", logID[:])
	}
	return errors.Join(os.RemoveAll(d.getLogPath(logID)), os.RemoveAll(d.getLogPath(logID)+verifiedSuffix))
}

// CheckLog returns an error unless the log is configured.
func (d *Disk) CheckLog(logID ct.LogID) error {
	if !d.isConfigured(logID) {
		return fmt.Errorf("log %x is not in the node's configuration", logID[:])
	}
	return nil
}

func (d *Disk) isConfigured(logID ct.LogID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, found := d.inventories[logID]
	return found
}

func (d *Disk) updateInventory(logID ct.LogID, modify func(catalog.Inventory)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, found := d.inventories[logID]
	if !found {
		return
	}
	inventory := previous.Clone()
	modify(inventory)
	if inventory.Equal(previous) {
		return
	}
	d.inventories[logID] = inventory
	wait.Signal(d.changed)
	if inventory.Lost.GetCardinality() > previous.Lost.GetCardinality() {
		wait.Signal(d.lossFound[logID])
	}
}

func (d *Disk) removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return d.checkFault(err)
	}
	return nil
}

func (d *Disk) getLogPath(logID ct.LogID) string {
	return fmt.Sprintf("%s/%x", d.options.Directory, logID[:])
}

func (d *Disk) getPath(id segment.ID, suffix string) string {
	return fmt.Sprintf("%s/%08d%s", d.getLogPath(id.Log), id.Index, suffix)
}
