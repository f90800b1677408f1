package replica

import (
	"cmp"
	"maps"
	"slices"

	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// An entry stays in its journal file until less than 1/journalAmplification of that
	// file is unsealed. It then moves to its shard's files, where shardAmplification applies.
	// That bounds the disk space by a multiple of the tails, and few entries are written twice.
	journalAmplification = 4
	shardAmplification   = 16
	// maxSnapshotLag, in journal files, bounds the replay and the issuers in memory.
	maxSnapshotLag = 2
)

// requestCompaction follows the start of a journal file. If Run does not keep up, writes wait.
func (s *Set) requestCompaction(current wal.FileNumber) {
	if uint64(current) > s.snapshotFile.Load()+maxSnapshotLag {
		s.compactJournal()
		return
	}
	s.scheduleCompaction()
}

func (s *Set) scheduleCompaction() {
	select {
	case s.compactionRequests <- struct{}{}:
	default:
	}
}

// compactJournal compacts unless the snapshots have reached the newest journal file, and no file is sparse.
func (s *Set) compactJournal() {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if s.hasSparseFiles || s.snapshotFile.Load() < uint64(s.journal.GetDurableEnd().File) {
		_ = s.compactFiles() // It reports the fault.
	}
}

// compactFiles writes a snapshot of each shard, and removes the files that nothing
// refers to any more. The caller holds snapshotMutex.
func (s *Set) compactFiles() error {
	if s.snapshotErr != nil {
		return s.snapshotErr
	}
	current, journalUsage := s.journal.GetDurableEnd().File, fileUsage{}
	usages := make([]fileUsage, len(s.replicas.List()))
	for i, r := range s.replicas.List() {
		usages[i] = fileUsage{}.addEntries(r.getState().tail, 0)
		for number, length := range usages[i] {
			if number.IsJournal() {
				journalUsage[number] += length
			}
		}
	}
	journalPlan := s.selectSparseFiles(journalUsage, current, journalAmplification)
	for number := range journalPlan {
		delete(journalUsage, number)
	}
	if s.hasSparseFiles = len(s.selectSparseFiles(journalUsage, current, journalAmplification)) > 0; s.hasSparseFiles {
		s.scheduleCompaction()
	}
	for i, r := range s.replicas.List() {
		plan := s.selectSparseFiles(usages[i], r.wal.End().File, shardAmplification)
		for number := range journalPlan {
			if usages[i][number] > 0 {
				plan[number] = 0
			}
		}
		if err := r.writeSnapshot(plan); err != nil {
			s.snapshotErr = r.reportSnapshotFault(err)
			return s.snapshotErr
		}
	}
	if s.snapshotErr = s.removeJournalFiles(current); s.snapshotErr != nil {
		s.options.Fail(s.snapshotErr)
	}
	return s.snapshotErr
}

// selectSparseFiles plans to empty the files below limit that hold the least, up to one file's length in all.
func (s *Set) selectSparseFiles(usage fileUsage, limit wal.FileNumber, amplification int64) relocationPlan {
	plan, plannedBytes := relocationPlan{}, int64(0)
	for _, number := range slices.SortedFunc(maps.Keys(usage), func(a, b wal.FileNumber) int { return cmp.Or(cmp.Compare(usage[a], usage[b]), cmp.Compare(a, b)) }) {
		if number < limit && usage[number] < s.options.MaxFileBytes/amplification && plannedBytes+usage[number] <= s.options.MaxFileBytes {
			plan[number], plannedBytes = 0, plannedBytes+usage[number]
		}
	}
	return plan
}

// removeJournalFiles follows a snapshot of every shard at a position in or after snapshotFile.
func (s *Set) removeJournalFiles(snapshotFile wal.FileNumber) error {
	s.snapshotFile.Store(uint64(snapshotFile))
	return s.journal.Log.RemoveFiles(func(number wal.FileNumber) bool {
		return number >= snapshotFile || slices.ContainsFunc(s.replicas.List(), func(r *Replica) bool { return r.referencedFiles[number] > 0 })
	})
}

// Trim discards the entries of the published segments below size. The caller
// guarantees that those segments are durable on f+1 nodes.
func (r *Replica) Trim(size ct.TreeSize) error {
	r.set.snapshotMutex.Lock()
	defer r.set.snapshotMutex.Unlock()
	if !r.trimTails(size) {
		return nil
	}
	return r.set.compactFiles()
}

func (r *Replica) trimTails(size ct.TreeSize) bool {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	for _, queued := range r.pending {
		if queued.acceptsHead {
			size = min(size, queued.start) // Its record is replayed on the trimmed tail.
		}
	}
	segmentHeight := 2 * r.options.TileHeight
	if size = min(size, r.state.published) >> segmentHeight << segmentHeight; size <= r.state.tail.base.Size() {
		return false
	}
	r.staged, r.state.tail = nil, r.state.tail.trim(size)
	for _, queued := range r.pending {
		queued.tail = queued.tail.trim(size)
	}
	return true
}
