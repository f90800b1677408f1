package writeset

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// keyWaitTimeout bounds a member's wait for further keys.
	keyWaitTimeout = time.Second
	// reorderTimeout bounds the wait of a pipelined append for its predecessor.
	reorderTimeout = 500 * time.Millisecond
)

// Transport delivers requests to write set members.
type Transport struct {
	Pool *peer.Pool
	// Replicas is nil on a node without the storage role.
	Replicas *replica.Set
}

// Call sends request to member. A call to the local node can outlast ctx while
// the disk stalls.
func (t Transport) Call(ctx context.Context, member topology.NodeName, request *protocolpb.Request) (*protocolpb.Response, error) {
	if t.Replicas != nil && member == t.Replicas.Name() {
		return handleRequest(ctx, t.Replicas, request)
	}
	return protocolpb.NewReplicaClient(t.Pool.Conn(member, classifyRequest(request))).Call(ctx, request)
}

func classifyRequest(request *protocolpb.Request) peer.Class {
	switch request.Operation.(type) {
	case *protocolpb.Request_ReadTail:
		return peer.Repair
	case *protocolpb.Request_ReadIssuerFingerprint:
		return peer.Read
	default:
		return peer.Commit
	}
}

func handleRequest(ctx context.Context, replicas *replica.Set, request *protocolpb.Request) (*protocolpb.Response, error) {
	switch local := replicas.Get(ct.ShardName(request.Shard)); {
	case local == nil:
	case request.GetAppend().GetIsPipelined():
		ctx, cancel := context.WithTimeout(ctx, reorderTimeout)
		defer cancel()
		local.WaitForTail(ctx, ct.TreeSize(request.GetAppend().Chunk.GetStart()))
	case request.GetReadKeys().GetWait():
		ctx, cancel := context.WithTimeout(ctx, keyWaitTimeout)
		defer cancel()
		local.WaitForEntry(ctx, ct.LeafIndex(request.GetReadKeys().Start))
	}
	return replicas.Handle(request)
}

// RegisterServer serves the local replicas to other nodes.
func (c *Client) RegisterServer(registrar grpc.ServiceRegistrar) {
	protocolpb.RegisterReplicaServer(registrar, &server{replicas: c.options.Transport.Replicas})
	writesetpb.RegisterTilesServer(registrar, c.tiles)
}

type server struct {
	protocolpb.UnimplementedReplicaServer
	replicas *replica.Set
}

func (s *server) Call(ctx context.Context, request *protocolpb.Request) (*protocolpb.Response, error) {
	if !request.IsPublishedRead() {
		if err := peer.RequireRole(ctx, topology.RoleSequencer); err != nil {
			return nil, err
		}
	}
	return handleRequest(ctx, s.replicas, request)
}
