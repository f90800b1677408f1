package simulation

import (
	"errors"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const (
	walDirectory   = "/wal"
	minSyncLatency = 100 * time.Microsecond
)

var errDiskFault = errors.New("injected disk fault")

// faultyFS tears a write or fails an fsync when the host's countdown expires.
type faultyFS struct {
	vfs.FS
	host *host
}

type faultyFile struct {
	vfs.File
	host *host
}

func (f faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return faultyFile{file, f.host}, err
}

func (f faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return faultyFile{file, f.host}, err
}

// isFaultDue writes nothing without a countdown, because the shards of a starting host write concurrently.
func (f faultyFile) isFaultDue() bool {
	if f.host.writesUntilFault == 0 {
		return false
	}
	f.host.writesUntilFault--
	return f.host.writesUntilFault == 0
}

func (f faultyFile) Write(data []byte) (int, error) {
	if f.isFaultDue() {
		return testutil.Must(f.File.Write(data[:f.host.world.random.IntN(len(data))])), errDiskFault
	}
	return f.File.Write(data)
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.isFaultDue() {
		return testutil.Must(f.File.WriteAt(data[:f.host.world.random.IntN(len(data))], offset)), errDiskFault
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) SyncData() error {
	if f.isFaultDue() {
		return errDiskFault
	}
	return f.File.SyncData()
}

func (w *world) drawSyncDelays() {
	for _, h := range w.hosts {
		h.maxSyncDelay = drawElement(w, []time.Duration{time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond})
	}
}

// startJournalWrite runs write after the disk's latency. The journal starts one write at a time.
func (p *process) startJournalWrite(write func()) {
	startTime := p.world.elapsed
	p.journalWrite = func() {
		p.monitor.RecordDelay(monitor.JournalWrite, p.world.elapsed-startTime)
		write()
	}
	p.After(minSyncLatency+p.syncDelay+p.world.drawDuration(p.maxSyncDelay), p.finishJournalWrite)
}

func (p *process) finishJournalWrite() {
	if write := p.journalWrite; write != nil {
		p.journalWrite = nil
		write()
		p.world.checker.checkReplica(p)
	}
}

// flushJournal must precede a call that blocks until an fsync, because no event runs during that call.
func (p *process) flushJournal() {
	for p.journalWrite != nil {
		p.finishJournalWrite()
	}
}

func (p *process) handleDiskFault(error) {
	if callback := p.onDiskFault; callback != nil {
		p.onDiskFault = nil
		p.After(0, callback) // This precedes the responses of the failed write.
	}
	p.After(p.world.drawDuration(100*time.Millisecond), p.restart)
}

// crashBeforeSync stops the host. Its unsynced data is lost, persisted, or left in the page cache.
func (h *host) crashBeforeSync() {
	h.crash()
	// Other percentages would make the result depend on the iteration order of a map.
	persisted := h.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: h.world.random})
	h.disk = drawElement(h.world, []*vfs.MemFS{h.snapshotDisk(), persisted, h.disk})
}

// snapshotDisk returns what a power loss would leave.
func (h *host) snapshotDisk() *vfs.MemFS { return h.disk.CrashClone(vfs.CrashCloneCfg{}) }

// restoreDisk stops the host and replaces its disk by a copy of snapshot.
func (h *host) restoreDisk(snapshot *vfs.MemFS) {
	h.crash()
	h.disk = snapshot.CrashClone(vfs.CrashCloneCfg{})
}

// flipBit damages one WAL file, also while the host is running.
func (h *host) flipBit() {
	directory := path.Join(walDirectory, drawElement(h.world, []string{string(shardName), replica.JournalDirectory}))
	names, err := h.disk.List(directory)
	if err != nil || len(names) == 0 {
		return // The disk is empty.
	}
	slices.Sort(names)
	if content := testutil.Must(h.disk.UnsafeGetFileDataBuffer(path.Join(directory, drawElement(h.world, names)))); len(content) > 0 {
		content[h.world.random.IntN(len(content))] ^= 1 << h.world.random.IntN(8)
	}
}
