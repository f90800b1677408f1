package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// JournalDirectory is the subdirectory that all shards share. It is no valid shard name.
	JournalDirectory = "_journal"
	// maxConcurrentReplays bounds the memory of Open: each replay holds one WAL record.
	maxConcurrentReplays = 8
)

// Open replays the WAL of every shard. All replicas start unrecovered.
func Open(options Options) (*Set, error) {
	options.BootID = cmp.Or(options.BootID, protocol.BootID(rand.Uint64()|1))
	options.TileHeight = cmp.Or(options.TileHeight, ct.TileHeight)
	options.MaxFileBytes = cmp.Or(options.MaxFileBytes, 16<<20)
	options.MaxChunkBytes = cmp.Or(options.MaxChunkBytes, 2<<20)
	options.MaxPullBytes = cmp.Or(options.MaxPullBytes, 12<<20)
	if options.MonotonicClock == nil {
		options.MonotonicClock = time.Now
	}
	if options.StartTask == nil {
		options.StartTask = func(task func()) { go task() }
	}
	files, err := wal.Open(options.FS, filepath.Join(options.Directory, JournalDirectory))
	if err != nil {
		return nil, err
	}
	s := &Set{options: options, compactionRequests: make(chan struct{}, 1)}
	s.ProposeSettings(options.Settings)
	s.journal = wal.NewJournal(files, wal.JournalOptions{
		MaxFileBytes: options.MaxFileBytes, Clock: options.MonotonicClock, StartTask: options.StartTask, OnRotation: s.requestCompaction,
		Fail: func(err error) { options.Fail(fmt.Errorf("WAL: %w", err)) },
	})
	for _, step := range []func() error{s.openReplicas, s.detachFormerShards, s.startJournal} {
		if err := step(); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

func (s *Set) openReplicas() error {
	opened := make([]*Replica, len(s.options.Logs))
	err := parallel.VisitRange(context.Background(), maxConcurrentReplays, 0, uint64(len(opened)), func(_ context.Context, index uint64) (err error) {
		opened[index], err = s.openReplica(s.options.Logs[index], s.options.WasCopied)
		return err
	})
	for _, r := range opened {
		if r != nil {
			s.replicas.Add(r.log.Name, r)
		}
	}
	return err
}

// detachFormerShards makes the directory of each shard that is no longer configured
// independent of the journal, so that nothing is lost if the shard returns. It also fills s.storedShards.
func (s *Set) detachFormerShards() error {
	names, err := s.listShardDirectories()
	slices.Sort(names)
	for _, name := range names {
		if s.replicas.Find(name) != nil {
			continue
		}
		r, err := s.openReplica(&ct.Log{Name: name}, s.options.WasCopied)
		if err != nil {
			return err
		}
		s.recordStoredShard(r)
		// A snapshot also makes the suspect flag durable.
		if r.state.journalPosition.File.IsJournal() || r.state.suspect {
			err = r.detachFromJournal()
		}
		if err := errors.Join(err, r.closeFiles()); err != nil {
			return err
		}
	}
	return err
}

func (s *Set) recordStoredShard(r *Replica) {
	if current := r.getState(); current.head.Exists() || current.committedHead.Exists() || current.promised.Counter != 0 {
		s.storedShards.Add(r.log.Name, true)
	}
}

// listShardDirectories returns the shards that have a directory, configured or not. No shard name has a dot.
func (s *Set) listShardDirectories() (shards []ct.ShardName, _ error) {
	names, err := s.options.FS.List(s.options.Directory)
	for _, name := range names {
		info, err := s.options.FS.Stat(filepath.Join(s.options.Directory, name))
		if err != nil {
			return nil, err
		}
		if info.IsDir() && name != JournalDirectory && name != "lost+found" && !strings.Contains(name, ".") {
			shards = append(shards, ct.ShardName(name))
		}
	}
	return shards, err
}

// detachFromJournal needs a replica that has queued its last record, and whose records are all applied.
func (r *Replica) detachFromJournal() error {
	if err := r.writeSnapshot(r.unsynced); err != nil {
		return err
	}
	for number := range r.referencedFiles {
		if !number.IsJournal() {
			continue
		}
		if err := r.writeSnapshot(relocationPlan{number: 0}); err != nil {
			return err
		}
	}
	r.isDetached = true
	return r.writeSnapshot(nil)
}

// startJournal starts a journal file and a file of each shard, which discards torn appends.
func (s *Set) startJournal() error {
	var lastReferenced wal.FileNumber
	for _, r := range s.replicas.List() {
		lastReferenced = max(lastReferenced, r.state.journalPosition.File)
	}
	if err := s.journal.Start(lastReferenced); err != nil {
		return err
	}
	err := parallel.Visit(context.Background(), maxConcurrentReplays, s.replicas.List(), func(_ context.Context, r *Replica) error { return r.writeSnapshot(r.unsynced) })
	if err != nil {
		return err
	}
	return s.removeJournalFiles(s.journal.GetDurableEnd().File)
}

// Close closes the WAL files. Everything acknowledged is already durable.
func (s *Set) Close() (err error) {
	s.journal.Stop()
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.snapshotErr = errors.New("replica is closed")
	for _, r := range s.replicas.List() {
		r.filesMutex.Lock()
		r.writeMutex.Lock()
		r.updateState(func(s *state) { s.tail, s.published, s.recovered = &tail{}, 0, false })
		err = errors.Join(err, r.closeFiles())
		r.writeMutex.Unlock()
		r.filesMutex.Unlock()
	}
	return errors.Join(err, s.journal.Log.Close())
}

func (r *Replica) closeFiles() error {
	if r.issuers == nil {
		return r.wal.Close()
	}
	return errors.Join(r.wal.Close(), r.issuers.Close(), r.rootFile.close())
}
