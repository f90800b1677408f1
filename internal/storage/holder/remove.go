package holder

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// Remove implements the Segments service.
//
// The node stops confirming its copy before it asks the retained holders to verify
// theirs. Among concurrent removals, the one that started last therefore counts
// only copies that none of the others deletes. An archived copy does not replace a complete one.
func (s *Server) Remove(ctx context.Context, request *storagepb.RemoveRequest) (*storagepb.Empty, error) {
	id, err := authorizeMaintenance(ctx, request.GetSegment())
	if err != nil {
		return nil, err
	}
	if _, isRemoving := s.removing.LoadOrStore(id, struct{}{}); isRemoving {
		return nil, status.Errorf(codes.Aborted, "%s is already being removed", id)
	}
	defer s.removing.Delete(id)

	var root ct.Hash
	var isArchived bool
	err = s.options.Disk.Inspect(id, func(reader *segment.Reader) error {
		root, isArchived = reader.Root(), reader.IsArchived()
		return nil
	})
	if err != nil {
		return nil, convertError(err)
	}
	client := s.options.Client
	copies := client.VerifyCopies(ctx, id, client.GetTable().Select(storagepb.ParseNames(request.GetRetainedHolders())).Names(), 0)
	copies = slices.DeleteFunc(copies, func(reply remote.Copy) bool { return reply.Value.GetIsArchived() && !isArchived })
	if hostCount := client.CountDurableHosts(copies, root); hostCount < placement.CopyCount {
		return nil, status.Errorf(codes.FailedPrecondition, "%s is verified on %d other hosts, removal needs %d (errors: %v)",
			id, hostCount, placement.CopyCount, remote.JoinErrors(copies))
	}
	if err := s.options.Disk.Remove(id); err != nil {
		return nil, err
	}
	s.publishInventory(ctx, id.Log)
	return &storagepb.Empty{}, nil
}

// DeleteLog implements the Segments service.
func (s *Server) DeleteLog(ctx context.Context, request *storagepb.LogRequest) (*storagepb.Empty, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	logID, err := storagepb.ParseLogID(request.GetLogId())
	if err != nil {
		return nil, err
	}
	return &storagepb.Empty{}, s.options.Disk.DeleteLog(logID)
}
