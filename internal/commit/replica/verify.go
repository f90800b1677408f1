package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/commit/wal"
)

// verificationFileName is an empty file that makes the next Open read all of a shard's files.
const verificationFileName = "verify"

// Run reads and verifies the stored bytes that Open has skipped, and then waits
// for the end of ctx.
func (s *Set) Run(ctx context.Context) error {
	for _, r := range s.replicas {
		if err := r.verifyFiles(ctx); err != nil && ctx.Err() == nil {
			return r.reportDiskFault(err)
		}
	}
	s.isVerified.Store(true)
	<-ctx.Done()
	return nil
}

// Waiting lists what keeps the node from being ready. Until then its disk counts as stale.
func (s *Set) Waiting() []string {
	if s.isVerified.Load() {
		return nil
	}
	return []string{"the verification of the write-ahead log"}
}

func (r *Replica) verifyFiles(ctx context.Context) error { return r.issuers.Verify(ctx.Err) }

// reportDiskFault restarts the node, which then replaces what is damaged from its peers.
func (r *Replica) reportDiskFault(err error) error {
	if errors.Is(err, wal.ErrCorrupt) {
		// If this fails, the next boot finds the damage again.
		if file, err := r.options.FS.Create(r.joinPath(verificationFileName), vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Close()
		}
	}
	err = fmt.Errorf("WAL of shard %s: %w", r.log.Name, err)
	r.options.Fail(err)
	return err
}
