package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// verificationFileName is an empty file that makes the next Open read all of a shard's files.
const verificationFileName = "verify"

// Run reads and verifies the stored bytes that Open has skipped, and compacts the WAL
// and detects suspensions until ctx ends.
func (s *Set) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.verifyReplicas(ctx) })
	tasks.Go(func() { s.watchSuspensions(ctx) })
	for {
		select {
		case <-s.compactionRequests:
			s.compactJournal()
		case <-ctx.Done():
			return nil
		}
	}
}

// verifyReplicas overlaps the reads of several shards. Each is as small as a batch, so
// after a reboot the disk's latency is the limit.
func (s *Set) verifyReplicas(ctx context.Context) {
	const workerCount = 8
	err := parallel.Visit(ctx, workerCount, s.replicas.List(), func(ctx context.Context, r *Replica) error {
		err := r.verifyFiles(ctx)
		if r.isRemoved.Load() {
			return nil
		} else if err != nil && ctx.Err() == nil {
			return r.reportDiskFault(err)
		}
		return err
	})
	s.isVerified.Store(err == nil)
}

// Unverified lists what keeps the node from being ready. Until then its disk counts as stale.
func (s *Set) Unverified() []string {
	if s.isVerified.Load() {
		return nil
	}
	return []string{"the verification of the write-ahead log"}
}

func (r *Replica) verifyFiles(ctx context.Context) error {
	verifyPage := func(start, limit ct.TreeSize) (ct.TreeSize, error) {
		r.filesMutex.RLock()
		defer r.filesMutex.RUnlock()
		t := r.getState().tail
		if start = max(start, t.base.Size()); start >= t.end.Size() {
			return limit, nil
		}
		end := t.findPageEnd(start, t.end.Size(), r.options.MaxChunkBytes)
		_, err := r.readVerifiedEntries(nil, t, start, end)
		return end, cmp.Or(err, ctx.Err())
	}
	for start, limit := ct.TreeSize(0), r.getState().tail.end.Size(); start < limit; {
		var err error
		if start, err = verifyPage(start, limit); err != nil {
			return err
		}
	}
	if err := r.verifyRootFile(ctx.Err); err != nil {
		return err
	}
	return r.issuers.Verify(ctx.Err)
}

// CountDamage returns how often this boot has discarded a part of a WAL or rebuilt an issuer index.
func (s *Set) CountDamage() uint64 {
	count := s.discardCount.Load()
	for _, r := range s.replicas.List() {
		count += r.issuers.CountRebuilds()
	}
	return count
}

func (r *Replica) requestVerification() {
	// If this fails, the next boot finds the damage again.
	if file, err := r.options.FS.Create(r.joinPath(verificationFileName)); err == nil {
		_ = file.Close()
	}
}

func (r *Replica) isVerificationRequested() bool {
	_, err := r.options.FS.Stat(r.joinPath(verificationFileName))
	return err == nil
}

// reportDiskFault restarts the node, which then replaces what is damaged from its peers.
func (r *Replica) reportDiskFault(err error) error {
	if r.isRemoved.Load() {
		return errRemoved // Its files may be closed.
	}
	return r.reportSnapshotFault(err)
}

// reportSnapshotFault is reportDiskFault under Set.snapshotMutex, which keeps the files open.
func (r *Replica) reportSnapshotFault(err error) error {
	if errors.Is(err, wal.ErrCorrupt) || isUnreadable(err) {
		r.requestVerification()
	}
	err = fmt.Errorf("WAL of shard %s: %w", r.log.Name, err)
	r.options.Fail(err)
	return err
}
