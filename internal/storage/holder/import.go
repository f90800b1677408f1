package holder

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// importSlotCount bounds the memory of imports, about 10 MB and one tile each. It exceeds
	// the processors, because most imports from a distant source are waiting for it.
	importSlotCount = 32
	// probeTimeout is the time within which a source's URL must answer this node.
	probeTimeout = 5 * time.Second
)

type importStream = grpc.BidiStreamingServer[storagepb.ImportRequest, storagepb.ImportResponse]

// Import implements the Segments service.
func (s *Server) Import(stream importStream) error {
	ctx := stream.Context()
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return err
	}
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	id, err := request.GetSegment().Parse()
	if err != nil {
		return err
	}
	if len(request.Root) != ct.HashSize {
		return status.Errorf(codes.InvalidArgument, "root has %d bytes, expected %d", len(request.Root), ct.HashSize)
	}
	root := ct.Hash(request.Root)
	if err := s.importSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.importSlots.Release(1)
	if err := s.checkImportRoot(ctx, id, root); err != nil {
		return err
	}
	source, err := openSource(stream, request.SourceUrl)
	if err != nil {
		return err
	}
	build := &importBuild{server: s, stream: stream, source: source, precertificates: staticlog.NewPrecertificateChecker(source)}
	defer build.releaseProcessor()
	err = s.options.Disk.Build(id, disk.KeepReserve, disk.Source{Root: root, ReadEntries: build.readEntries, Confirm: func() error {
		build.releaseProcessor()
		return s.checkImportRoot(ctx, id, root)
	}})
	if errors.Is(err, segment.ErrCorrupt) {
		return newSourceError(err)
	} else if err != nil {
		return convertError(err)
	}
	s.publishInventory(ctx, id.Log)
	return nil
}

// checkImportRoot refuses a root other than that of the published tree, or of the node's present copy.
func (s *Server) checkImportRoot(ctx context.Context, id segment.ID, root ct.Hash) error {
	existing, _ := s.Stat(ctx, storagepb.EncodeID(id))
	knownRoot := existing.GetRoot()
	if published, err := s.options.ReadRoot(ctx, id); err == nil {
		knownRoot = published[:]
	} else if !errors.Is(err, writeset.ErrNotCreated) {
		return status.Error(codes.Unavailable, err.Error())
	}
	if len(knownRoot) > 0 && !bytes.Equal(knownRoot, root[:]) {
		return status.Errorf(codes.AlreadyExists, "%s is stored with root %x, the new copy has root %x", id, knownRoot, root[:])
	}
	return nil
}

func newSourceError(cause error) error { return status.Error(codes.FailedPrecondition, cause.Error()) }

// openSource returns the source at sourceURL or, if that is empty, the one that the caller relays.
func openSource(stream importStream, sourceURL string) (staticlog.Source, error) {
	if sourceURL == "" {
		return func(_ context.Context, path string) ([]byte, error) { return readRelayedObject(stream, path) }, nil
	}
	source, err := staticlog.OpenURL(sourceURL)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	ctx, cancel := context.WithTimeout(stream.Context(), probeTimeout)
	defer cancel()
	if _, err := source(ctx, ct.CheckpointPath); err != nil {
		return nil, newSourceError(err)
	}
	return source, nil
}

func readRelayedObject(stream importStream, path string) (content []byte, _ error) {
	if err := stream.Send(&storagepb.ImportResponse{ReadPath: path}); err != nil {
		return nil, err
	}
	for len(content) <= segment.MaxTileBytes {
		part, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		if part.IsLast && content == nil {
			return part.Content, nil
		}
		if content = append(content, part.Content...); part.IsLast {
			return content, nil
		}
	}
	return nil, fmt.Errorf("the object exceeds %d bytes", segment.MaxTileBytes)
}

// importBuild supplies the entries of one imported segment. It holds one of Server.processorSlots except while it waits,
// so that imports do not lengthen the queue of runnable goroutines, which delays heartbeats.
type importBuild struct {
	server          *Server
	stream          importStream
	source          staticlog.Source
	precertificates *staticlog.PrecertificateChecker
	issuers         issuerSet
	// previousCost is that of the previous tile, for the scheduler.
	previousCost int
	hasProcessor bool
}

func (b *importBuild) releaseProcessor() {
	if b.hasProcessor {
		b.server.processorSlots.Release(1)
	}
	b.hasProcessor = false
}

// readObject reads from the source, and then waits for a processor.
func (b *importBuild) readObject(ctx context.Context, path string) ([]byte, error) {
	content, err := b.source(ctx, path)
	if err == nil {
		err = b.server.processorSlots.Acquire(ctx, 1)
	}
	b.hasProcessor = err == nil
	return content, err
}

// readEntries reports each issuer to the caller before it returns an entry with that issuer.
func (b *importBuild) readEntries(tile ct.Tile) ([]byte, error) {
	ctx := b.stream.Context()
	b.releaseProcessor()
	if err := b.server.options.Scheduler.WaitForTurn(ctx, scheduler.Repair, b.previousCost); err != nil {
		return nil, err
	}
	content, leaves, err := staticlog.Source(b.readObject).ReadLeaves(ctx, tile)
	if err == nil {
		err = b.precertificates.CheckLeaves(ctx, tile, leaves...)
	}
	if err != nil {
		return nil, newSourceError(err)
	}
	b.previousCost = segment.EstimatePageCost(content)
	var fingerprints []byte
	for i, leaf := range leaves {
		if fingerprints = b.issuers.appendNew(fingerprints, leaf); len(fingerprints) >= maxFingerprintBytes || i == len(leaves)-1 {
			if err := b.stream.Send(&storagepb.ImportResponse{Fingerprints: fingerprints}); err != nil {
				return nil, err
			}
			fingerprints = nil
		}
	}
	return content, nil
}
