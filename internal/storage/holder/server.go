// Package holder serves one storage node's segment copies to its peers, and
// receives, verifies and removes copies at their request.
package holder

import (
	"context"
	"errors"
	"io"
	"math"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/cluster/pagelink"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// errNoBucket has the code with which an earlier release answers a request for the bucket.
var errNoBucket = status.Error(codes.NotFound, "the node's configuration has no mirror")

// Options configures a Server.
type Options struct {
	Disk      *disk.Disk
	Publisher *catalog.Publisher
	Client    *remote.Client
	// ReadRoot returns the published root of a segment, or writeset.ErrNotCreated.
	ReadRoot func(context.Context, segment.ID) (ct.Hash, error)
	// IsSealing reports whether this node is building or distributing a segment.
	IsSealing func(segment.ID) bool
	// IsRebuilding reports whether this node is rebuilding a segment that had no copy.
	IsRebuilding func(segment.ID) bool
	// ReadWALRoot returns the root of a segment, or nil unless this node's WAL has all of its entries.
	ReadWALRoot func(segment.ID) []byte
	// ReadIssuer returns an issuer of a created shard.
	ReadIssuer func(context.Context, ct.LogID, ct.Fingerprint) ([]byte, error)
	// ReadArchivedTile is that of remote.Options.
	ReadArchivedTile func(context.Context, segment.ID, ct.Tile) ([]byte, error)
	// Bucket is that of remote.Options.
	Bucket    remote.Bucket
	Scheduler *scheduler.Scheduler
}

// Server implements the Segments service.
type Server struct {
	storagepb.UnimplementedSegmentsServer
	options   Options
	pages     segment.PageReader
	linkReads pagelink.Server

	verifySlots, importSlots, processorSlots *semaphore.Weighted
	transferSlots                            map[scheduler.Class]*semaphore.Weighted
	fetches                                  singleflight.Group
	// removing has a key for each segment.ID with a Remove call in progress.
	removing sync.Map
}

// NewServer returns a server, which the caller registers.
func NewServer(options Options) *Server {
	return &Server{
		options:        options,
		pages:          segment.NewPageReader(),
		verifySlots:    semaphore.NewWeighted(int64(max(2, runtime.GOMAXPROCS(0)))),
		importSlots:    semaphore.NewWeighted(importSlotCount),
		processorSlots: semaphore.NewWeighted(int64(max(2, runtime.GOMAXPROCS(0)))),
		transferSlots:  newTransferSlots(),
	}
}

type chunkStream = grpc.ServerStreamingServer[storagepb.Chunk]

func newChunkWriter(stream chunkStream) io.Writer {
	return storagepb.ChunkWriter(func(chunk []byte) error { return stream.Send(&storagepb.Chunk{Content: chunk}) })
}

// ReadKeys implements the Segments service.
func (s *Server) ReadKeys(ctx context.Context, request *storagepb.ReadKeysRequest) (*storagepb.Chunk, error) {
	id, err := request.GetSegment().Parse()
	if err != nil {
		return nil, err
	}
	first, last := request.GetFirstPrefix(), request.GetLastPrefix()
	if max(first, last) > math.MaxUint16 {
		return nil, status.Errorf(codes.InvalidArgument, "key prefix range %d to %d exceeds 16 bits", first, last)
	}
	var keys []segment.IndexedKey
	switch keyRange := (segment.KeyRange{First: uint16(first), Last: uint16(last)}); {
	case !request.GetFromBucket():
		err = s.options.Disk.Read(ctx, id, func(reader *segment.Reader) error {
			keys, err = s.options.Disk.ReadKeys(ctx, id, reader, keyRange)
			return err
		})
	case s.options.Bucket == nil:
		err = errNoBucket
	default:
		keys, err = s.options.Bucket.ReadKeys(ctx, id, keyRange)
	}
	return storagepb.EncodeKeys(keys), convertError(err)
}

// ReadFile implements the Segments service.
func (s *Server) ReadFile(request *storagepb.TransferRequest, stream chunkStream) error {
	id, err := request.GetSegment().Parse()
	if err != nil {
		return err
	}
	output := s.paceFile(stream.Context(), classifyTransfer(request), newChunkWriter(stream))
	defer s.evictCopy(id, classifyTransfer(request))
	return convertError(s.options.Disk.WriteFile(id, output))
}

// ReadInventory implements the Segments service.
func (s *Server) ReadInventory(_ context.Context, request *storagepb.LogRequest) (*storagepb.Inventory, error) {
	logID, err := storagepb.ParseLogID(request.GetLogId())
	if err != nil {
		return nil, err
	}
	// The node may have files of a log that its configuration lacks.
	if err := s.options.Disk.CheckLog(logID); err != nil {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	return s.options.Disk.GetInventory(logID).Encode(), nil
}

// authorizeMaintenance admits storage nodes and operators, and parses encodedID.
func authorizeMaintenance(ctx context.Context, encodedID *storagepb.SegmentID) (segment.ID, error) {
	if err := peer.RequireRole(ctx, topology.RoleStorage, pki.RoleOperator); err != nil {
		return segment.ID{}, err
	}
	return encodedID.Parse()
}

// convertError gives the errors of the disk their gRPC status codes.
func convertError(err error) error {
	switch {
	case errors.Is(err, disk.ErrNotHeld):
		return status.Error(codes.NotFound, err.Error())
	case errors.Is(err, disk.ErrFull):
		return status.Error(codes.ResourceExhausted, err.Error())
	case errors.Is(err, segment.ErrCorrupt), errors.Is(err, remote.ErrBucketDamaged):
		return status.Error(codes.DataLoss, err.Error())
	default:
		return err
	}
}
