package cluster

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/clusterpb"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

type service struct {
	clusterpb.UnimplementedMembershipServer
	registry *Registry
}

func (s *service) Probe(context.Context, *clusterpb.ProbeRequest) (*clusterpb.ProbeResponse, error) {
	self, _ := s.registry.FindNode(s.registry.options.Self.Name)
	return &clusterpb.ProbeResponse{BootId: string(s.registry.bootID), State: string(self.State)}, nil
}

func (s *service) Announce(ctx context.Context, request *clusterpb.AnnounceRequest) (*clusterpb.AnnounceResponse, error) {
	r, name, bootID := s.registry, peer.CallerName(ctx), BootID(request.GetBootId())
	if _, _, err := net.SplitHostPort(request.GetAddress()); err != nil || bootID == "" {
		return nil, status.Errorf(codes.InvalidArgument, "invalid address %q or boot ID %q", request.GetAddress(), bootID)
	}
	// A new node becomes known only through the lock.
	if known, isKnown := r.FindNode(name); isKnown {
		if known.Address != request.GetAddress() {
			if err := r.checkNoOtherBoot(ctx, name, known.Address, bootID); err != nil {
				return nil, status.Errorf(codes.AlreadyExists, "node %s is already running at %s", name, known.Address)
			}
			if ctx.Err() != nil { // An interrupted probe proves nothing.
				return nil, status.FromContextError(ctx.Err()).Err()
			}
		}
		r.acceptAnnouncement(name, bootID, request.GetAddress())
	}
	response := &clusterpb.AnnounceResponse{LockAddresses: map[string]string{}}
	for _, node := range r.Nodes() {
		if node.HasRole(topology.RoleLock) {
			response.LockAddresses[string(node.Name)] = node.Address
		}
	}
	return response, nil
}

func (r *Registry) acceptAnnouncement(name topology.NodeName, bootID BootID, address string) {
	now := time.Now()
	r.mutex.Lock()
	known, isKnown := r.table[name]
	_, previousBootID := known.resolve(now)
	if isKnown {
		known.announced = announcement{bootID: bootID, address: address, expiry: now.Add(r.options.DownAfter)}
		r.table[name] = known
	}
	r.mutex.Unlock()
	if bootID != previousBootID {
		r.schedulePublish()
	}
	if bootID != known.BootID {
		time.AfterFunc(r.options.DownAfter, r.schedulePublish)
	}
}
