package dedup

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/deduppb"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const keyLength = len(ct.DedupKey{})

// server implements the Index service of a storage node.
type server struct {
	deduppb.UnimplementedIndexServer
	index       *Index
	diskLookups *semaphore.Weighted
}

func (s *server) findReplica(logID []byte) (*replica, error) {
	if len(logID) == len(ct.LogID{}) {
		if r := s.index.replicas.Find(ct.LogID(logID)); r != nil {
			return r, nil
		}
	}
	return nil, status.Errorf(codes.NotFound, "log %.32x is not configured", logID)
}

func (s *server) CheckKey(ctx context.Context, request *deduppb.CheckKeyRequest) (*deduppb.Empty, error) {
	r, err := s.findReplica(request.GetLogId())
	if err != nil {
		return nil, err
	}
	if len(request.GetKey()) != keyLength {
		return nil, status.Errorf(codes.InvalidArgument, "key has %d bytes, expected %d", len(request.GetKey()), keyLength)
	}
	return &deduppb.Empty{}, r.checkKey(ctx, ct.DedupKey(request.GetKey()))
}

func (s *server) GetStatus(ctx context.Context, request *deduppb.StatusRequest) (*deduppb.Status, error) {
	r, err := s.findReplica(request.GetLogId())
	if err != nil {
		return nil, err
	}
	if surplus := keystore.PartitionSet(request.GetSurplusPartitions()); surplus != 0 {
		if err := peer.RequireRole(ctx, topology.RoleStorage); err != nil {
			return nil, err
		}
		r.recordFormerHolder(peer.CallerName(ctx), surplus)
	}
	return encodeStatus(r), nil
}

func (s *server) Build(ctx context.Context, request *deduppb.BuildRequest) (*deduppb.Status, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	r, err := s.findReplica(request.GetLogId())
	if err != nil {
		return nil, err
	}
	size := ct.TreeSize(request.GetSealedSize())
	if size%ct.SegmentSize != 0 || size > ct.MaxTreeSize {
		return nil, status.Errorf(codes.InvalidArgument, "sealed_size %d is not a multiple of %d up to %d", size, ct.SegmentSize, ct.MaxTreeSize)
	}
	r.updateState(func(state *replicaState) {
		if !state.isCreated {
			state.sealedSize = size
		}
	})
	return encodeStatus(r), nil
}

func (s *server) ComputeDigest(ctx context.Context, request *deduppb.DigestRequest) (*deduppb.Digest, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	r, err := s.findReplica(request.GetLogId())
	if err != nil {
		return nil, err
	}
	if request.GetPartition() >= keystore.PartitionCount {
		return nil, status.Errorf(codes.InvalidArgument, "partition %d is not below %d", request.GetPartition(), keystore.PartitionCount)
	}
	partition, size, store := keystore.Partition(request.GetPartition()), ct.TreeSize(request.GetTreeSize()), r.store.Load()
	if store == nil || store.Watermarks()[partition] < size {
		wait.Signal(r.readRequested)
		return nil, status.Errorf(codes.FailedPrecondition, "watermark %d is below tree_size %d", r.getWatermarks()[partition], size)
	}
	digest, err := store.ComputeDigest(ctx, partition, size)
	return &deduppb.Digest{Count: digest.Count, Sum: digest.Sum}, err
}

func (s *server) DeleteLog(ctx context.Context, request *deduppb.DeleteLogRequest) (*deduppb.Empty, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	if len(request.GetLogId()) != len(ct.LogID{}) {
		return nil, status.Errorf(codes.InvalidArgument, "log_id has %d bytes, expected %d", len(request.GetLogId()), len(ct.LogID{}))
	}
	logID := ct.LogID(request.GetLogId())
	if r := s.index.replicas.Find(logID); r != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "shard %s is still in the node's configuration", r.log.Name)
	}
	return &deduppb.Empty{}, deleteStore(getStorePath(s.index.options.Directory, logID))
}

func encodeStatus(r *replica) *deduppb.Status {
	state, _ := r.getState()
	return &deduppb.Status{Watermarks: encodeWatermarks(r.getWatermarks()), HeldPartitions: uint32(state.held), CurrentPartitions: uint32(r.listCurrent())}
}

func encodeWatermarks(watermarks keystore.Watermarks) []uint64 {
	encoded := make([]uint64, len(watermarks))
	for i, watermark := range watermarks {
		encoded[i] = uint64(watermark)
	}
	return encoded
}

// parseWatermarks reads absent values as 0, which claims nothing.
func parseWatermarks(encoded []uint64) (watermarks keystore.Watermarks) {
	for i := range min(len(encoded), len(watermarks)) {
		watermarks[i] = ct.TreeSize(encoded[i])
	}
	return watermarks
}
