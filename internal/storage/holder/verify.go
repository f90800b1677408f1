package holder

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// Stat implements the Segments service. A missing copy is not an error.
func (s *Server) Stat(_ context.Context, request *storagepb.SegmentID) (*storagepb.CopyStatus, error) {
	id, err := request.Parse()
	if err != nil {
		return nil, err
	}
	isSealing, isRebuilding := s.options.IsSealing(id), s.options.IsRebuilding(id)
	report, err := s.confirmCopy(id, func(*segment.Reader) error { return nil })
	if errors.Is(err, disk.ErrNotHeld) {
		report = &storagepb.CopyStatus{}
	} else if err != nil {
		return nil, convertError(err)
	}
	report.IsSealing, report.IsRebuilding, report.WalRoot = isSealing, isRebuilding, s.options.ReadWALRoot(id)
	return report, nil
}

// Verify implements the Segments service.
func (s *Server) Verify(ctx context.Context, request *storagepb.VerifyRequest) (*storagepb.CopyStatus, error) {
	id, err := authorizeMaintenance(ctx, request.GetSegment())
	if err != nil {
		return nil, err
	}
	if err := s.verifySlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.verifySlots.Release(1)
	report, err := s.VerifyCopy(ctx, id, scheduler.Verification, io.Discard)
	if err == nil && request.GetVerifyEntries() {
		var summary *storagepb.EntrySummary
		report, err = s.confirmCopy(id, func(reader *segment.Reader) (err error) {
			summary, err = s.summarizeEntries(ctx, id, reader, request.GetChallenge())
			return err
		})
		if err == nil {
			report.Summary = summary
		}
		s.options.Disk.EvictPages(id) // A pass over all segments would otherwise displace the index's filters.
	}
	return report, convertError(err)
}

// VerifyCopy verifies the checksums and the root of the local copy of segment
// id, which it writes to output. A copy that fails is quarantined.
func (s *Server) VerifyCopy(ctx context.Context, id segment.ID, class scheduler.Class, output io.Writer) (*storagepb.CopyStatus, error) {
	return s.confirmCopy(id, func(reader *segment.Reader) error {
		if _, err := reader.WriteTo(s.paceFile(ctx, class, output)); err != nil {
			return err
		}
		verifyRoot, err := s.newRootVerifier(ctx, id)
		if err != nil {
			return err
		}
		return verifyRoot(reader)
	})
}

// VerifyChecksums reads the local copy of segment id from the device.
func (s *Server) VerifyChecksums(ctx context.Context, id segment.ID) error {
	return s.options.Disk.VerifyChecksums(id, func() error {
		return s.options.Scheduler.WaitForTurn(ctx, scheduler.Verification, scheduler.ConvertBytes(disk.ScanBytes))
	})
}

// verifyEntries recomputes the hashes and keys of a copy.
func (s *Server) verifyEntries(ctx context.Context, class scheduler.Class, reader *segment.Reader) error {
	return reader.VerifyEntries(func(page []byte) error {
		return s.options.Scheduler.WaitForTurn(ctx, class, segment.EstimatePageCost(page))
	})
}

// confirmCopy reports on the local copy of segment id, if it passes check.
// Peers rely on the report when they trim a WAL or delete a copy.
func (s *Server) confirmCopy(id segment.ID, check func(*segment.Reader) error) (*storagepb.CopyStatus, error) {
	var report storagepb.CopyStatus
	err := s.options.Disk.Inspect(id, func(reader *segment.Reader) error {
		root := reader.Root()
		report.Root, report.Size = root[:], reader.Size()
		report.HeaderHash, report.IsArchived = reader.HashHeader(), reader.IsArchived()
		return check(reader)
	})
	if err != nil {
		return nil, err
	}
	// Remove clears its mark after it deletes the copy, so this order of tests
	// cannot miss a removal that started before them.
	if _, isRemoving := s.removing.Load(id); isRemoving || !s.options.Disk.Holds(id) {
		return nil, status.Errorf(codes.Aborted, "%s is being removed", id)
	}
	report.IsCataloged = s.options.Publisher.IsCataloged(id)
	return &report, nil
}

// newRootVerifier returns a function that compares a copy's root with the published
// root. It fails while the write set is unreachable, so no copy is then received or
// reported as verified. A shard that is being imported has published nothing; the
// importer compares the roots itself.
func (s *Server) newRootVerifier(ctx context.Context, id segment.ID) (func(*segment.Reader) error, error) {
	root, err := s.options.ReadRoot(ctx, id)
	if errors.Is(err, writeset.ErrNotCreated) {
		return func(*segment.Reader) error { return nil }, nil
	} else if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return func(reader *segment.Reader) error { return reader.VerifyRoot(root) }, nil
}
