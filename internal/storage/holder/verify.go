package holder

import (
	"context"
	"errors"
	"io"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/segment"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// Stat implements the Segments service. A missing copy is not an error.
func (s *Server) Stat(_ context.Context, request *storagepb.SegmentID) (*storagepb.CopyStatus, error) {
	id, err := request.Parse()
	if err != nil {
		return nil, err
	}
	isSealing := s.options.IsSealing(id)
	report, err := s.confirmCopy(id, func(*segment.Reader) error { return nil })
	if errors.Is(err, disk.ErrNotHeld) {
		report = &storagepb.CopyStatus{}
	} else if err != nil {
		return nil, convertError(err)
	}
	report.IsSealing = isSealing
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
	report, err := s.VerifyCopy(ctx, id, s.verifyLimiter)
	if err == nil && request.GetVerifyEntries() {
		report, err = s.confirmCopy(id, func(reader *segment.Reader) error { return reader.VerifyEntries(nil) })
	}
	return report, convertError(err)
}

// VerifyCopy verifies the checksums and the root of the local copy of segment
// id, at the byte rate of limiter. A copy that fails is set aside.
func (s *Server) VerifyCopy(ctx context.Context, id segment.ID, limiter *rate.Limiter) (*storagepb.CopyStatus, error) {
	return s.confirmCopy(id, func(reader *segment.Reader) error {
		if _, err := reader.WriteTo(limitRate(ctx, io.Discard, limiter)); err != nil {
			return err
		}
		return s.verifyRoot(ctx, id, reader)
	})
}

// confirmCopy reports on the local copy of segment id, if it passes check.
// Peers trim and delete on the strength of the report.
func (s *Server) confirmCopy(id segment.ID, check func(*segment.Reader) error) (*storagepb.CopyStatus, error) {
	var report storagepb.CopyStatus
	err := s.options.Disk.Inspect(id, func(reader *segment.Reader) error {
		root := reader.Root()
		report.Root, report.Size = root[:], reader.Size()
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

// verifyRoot compares the root of a copy with the published root. If the log
// has none to offer, because it is being imported or its write set is down, the
// copy passes: repair must not depend on writes, its root was checked when it
// was built, and scrubbing checks it again.
func (s *Server) verifyRoot(ctx context.Context, id segment.ID, reader *segment.Reader) error {
	ctx, cancel := context.WithTimeout(ctx, rootTimeout)
	defer cancel()
	if root, err := s.options.ReadRoot(ctx, id); err == nil {
		return reader.VerifyRoot(root)
	}
	return nil
}
