package holder

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// Fetch implements the Segments service.
func (s *Server) Fetch(ctx context.Context, request *storagepb.TransferRequest) (*storagepb.CopyStatus, error) {
	id, err := authorizeMaintenance(ctx, request.GetSegment())
	if err != nil {
		return nil, err
	}
	slots := s.transferSlots[classifyTransfer(request)]
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	verifiedHeaderHash, err, _ := s.fetches.Do(fmt.Sprintf("%x/%d", id.Log, id.Index), func() (any, error) { return s.fetchCopy(ctx, id, request) })
	if err != nil {
		return nil, convertError(err)
	}
	report, err := s.announceCopy(ctx, id)
	if err == nil {
		report.VerifiedHeaderHash = verifiedHeaderHash.([]byte)
	}
	return report, err
}

// fetchCopy tries the sources in random order, unless the local copy is intact. It returns
// the hash of the new copy's header if it has verified the entries.
func (s *Server) fetchCopy(ctx context.Context, id segment.ID, request *storagepb.TransferRequest) (verifiedHeaderHash []byte, err error) {
	class := classifyTransfer(request)
	if _, err = s.VerifyCopy(ctx, id, class, io.Discard); err == nil {
		return nil, nil
	}
	defer s.evictCopy(id, class)
	verifyContent := func(reader *segment.Reader) error {
		if bytes.Equal(reader.HashHeader(), request.GetVerifiedHeaderHash()) {
			verifiedHeaderHash = nil
			_, err := reader.WriteTo(io.Discard)
			return err
		}
		verifiedHeaderHash = reader.HashHeader()
		return s.verifyEntries(ctx, class, reader)
	}
	sources := storagepb.ParseNames(request.GetSources())
	for _, i := range rand.Perm(len(sources)) {
		download := func(output io.Writer) error {
			return s.options.Client.Download(ctx, s.paceFile(ctx, class, output), sources[i], request)
		}
		if err = s.installCopy(ctx, id, download, verifyContent); err == nil {
			return verifiedHeaderHash, nil
		}
		err = fmt.Errorf("copy from node %s: %w", sources[i], err)
	}
	return nil, err
}

// installCopy stores the file that receive writes, if it has the published root and
// passes verifyContent. It never replaces a copy that has another root.
func (s *Server) installCopy(ctx context.Context, id segment.ID, receive func(io.Writer) error, verifyContent func(*segment.Reader) error) error {
	verifyRoot, err := s.newRootVerifier(ctx, id)
	if err != nil {
		return err
	}
	write := func(file io.WriterAt) error { return receive(io.NewOffsetWriter(file, 0)) }
	return s.options.Disk.Install(id, write, func(reader *segment.Reader) error {
		if err := verifyRoot(reader); err != nil {
			return err
		}
		if err := verifyContent(reader); err != nil {
			return err
		}
		root := reader.Root()
		if existing, _ := s.Stat(ctx, storagepb.EncodeID(id)); len(existing.GetRoot()) > 0 && !bytes.Equal(existing.GetRoot(), root[:]) {
			return status.Errorf(codes.AlreadyExists, "%s is stored with root %x, the new copy has root %x", id, existing.GetRoot(), root[:])
		}
		return nil
	})
}

// announceCopy adds a new copy to the catalog and confirms it. If the lock is
// down the report says so, and the periodic publication adds the copy later.
func (s *Server) announceCopy(ctx context.Context, id segment.ID) (*storagepb.CopyStatus, error) {
	s.publishInventory(ctx, id.Log)
	report, err := s.confirmCopy(id, func(*segment.Reader) error { return nil })
	return report, convertError(err)
}

func (s *Server) publishInventory(ctx context.Context, logID ct.LogID) {
	if s.options.Publisher.HasPublished(logID) {
		_ = s.options.Publisher.Publish(ctx)
	}
}
