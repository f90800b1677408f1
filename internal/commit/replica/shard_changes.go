package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
)

var errRemoved = errors.New("the shard has left the node's configuration")

// CheckAddition returns an error if the shard has a directory. Only Open reads one: no boot can tell whether a
// directory was replaced while it was not open, and the boot ID must not vouch for two states of one shard.
func (s *Set) CheckAddition(name ct.ShardName) error {
	directory := filepath.Join(s.options.Directory, string(name))
	switch _, err := s.options.FS.Stat(directory); {
	case err == nil || s.replicas.Get(name) != nil:
		return fmt.Errorf("shard %s has had a WAL in %s, which only a starting node reads", name, directory)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	default:
		return err
	}
}

// ListUnconfiguredShards returns the shards that have a directory, but no replica.
func (s *Set) ListUnconfiguredShards() ([]ct.ShardName, error) {
	names, err := s.listShardDirectories()
	return slices.DeleteFunc(names, func(name ct.ShardName) bool { return s.replicas.Find(name) != nil }), err
}

// IsStoredWithoutReplica reports whether a shard that is not configured has a head or a promise on this disk.
func (s *Set) IsStoredWithoutReplica(name ct.ShardName) bool { return s.storedShards.Find(name) }

// AddShard adds an empty, unrecovered replica, which is suspect if Options.WasCopied. The proposed settings
// must include the shard. An error other than that of CheckAddition is a disk fault.
func (s *Set) AddShard(log *ct.Log) error {
	if err := s.CheckAddition(log.Name); err != nil {
		return err
	}
	r, err := s.openReplica(log, s.options.WasCopied)
	if err != nil {
		return err
	}
	// The first snapshot names the journal file from which a replay starts. No compaction may remove that file.
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if err = s.snapshotErr; err == nil {
		err = r.writeSnapshot(nil)
	}
	if err != nil {
		return errors.Join(err, r.closeFiles())
	}
	s.replicas.Add(log.Name, r)
	return nil
}

// RemoveShard closes a configured shard's replica, and leaves its directory as an Open without the
// shard would: complete without the journal. An error is a disk fault.
func (s *Set) RemoveShard(name ct.ShardName) error {
	r := s.replicas.Find(name)
	r.writeMutex.Lock()
	r.isRemoved.Store(true)
	r.writeMutex.Unlock()
	// A write may wait for a compaction, so snapshotMutex is not held yet.
	if err := s.journal.SyncAndWait(); err != nil {
		return err
	}
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if s.snapshotErr == nil {
		r.unsynced = nil // The snapshot of Open has written them again.
		s.snapshotErr = r.detachFromJournal()
	}
	if s.snapshotErr != nil {
		return s.snapshotErr
	}
	s.recordStoredShard(r) // A query must never get the empty report of a shard that this disk does not know.
	s.replicas.Remove(name)
	r.updateState(func(current *state) { current.recovered = false })
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	return r.closeFiles()
}

// checkWritable must succeed before a request queues a record.
func (r *Replica) checkWritable() error {
	if r.isRemoved.Load() {
		return errRemoved
	}
	return r.set.journal.CheckCapacity()
}
