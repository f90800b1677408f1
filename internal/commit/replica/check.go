package replica

import (
	"cmp"
	"context"

	"navarretrust.example/tilelog/internal/commit/wal"
)

// CheckFiles reads all that the replica needs after a restart. It reports no disk fault, because the
// restart that follows one would lose what only the running process still has.
func (r *Replica) CheckFiles(ctx context.Context) error {
	if err := r.checkReplayedFiles(); err != nil {
		return err
	}
	return r.verifyFiles(ctx)
}

func (r *Replica) checkReplayedFiles() error {
	s := r.set
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if s.snapshotErr != nil {
		return s.snapshotErr
	}
	return cmp.Or(r.wal.CheckFiles(r.wal.End().File, r.wal.End()),
		s.journal.Log.CheckFiles(wal.FileNumber(s.snapshotFile.Load()), s.journal.GetDurableEnd()), r.issuers.CheckFileExists())
}
