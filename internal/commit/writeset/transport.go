package writeset

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// keyWaitTimeout bounds a member's wait for further keys.
const keyWaitTimeout = time.Second

// queryLink carries checkpoint reads and watches of promises, which a member answers from memory.
var queryLink = peer.LinkService{Name: "query", ServerRole: topology.RoleStorage}

// Transport delivers requests to write set members.
type Transport struct {
	Pool *peer.Pool
	// Replicas is nil on a node without the storage role.
	Replicas *replica.Set
	// Scheduler paces the copies between members. It may be nil.
	Scheduler *scheduler.Scheduler
}

// Call sends request to member. A call to the local node can outlast ctx while
// the disk stalls.
func (t Transport) Call(ctx context.Context, member topology.NodeName, request *protocolpb.Request) (*protocolpb.Response, error) {
	if t.Replicas != nil && member == t.Replicas.Name() {
		return t.handleRequest(ctx, request)
	}
	if isCheckpointRead(request) {
		response := &protocolpb.Response{}
		if err := t.Pool.Link(member, queryLink).Invoke(ctx, request, response, 0); err != nil {
			return nil, err
		}
		return response, nil
	}
	return protocolpb.NewReplicaClient(t.Pool.Conn(member, classifyRequest(request))).Call(ctx, request)
}

func classifyRequest(request *protocolpb.Request) peer.Class {
	switch request.Operation.(type) {
	case *protocolpb.Request_ReadTail, *protocolpb.Request_Append:
		return peer.Repair
	case *protocolpb.Request_ReadIssuerFingerprint, *protocolpb.Request_ReadSealed:
		return peer.Read
	default:
		return peer.Commit
	}
}

func (t Transport) handleRequest(ctx context.Context, request *protocolpb.Request) (*protocolpb.Response, error) {
	if request.GetPull() != nil {
		return t.handlePull(ctx, request)
	}
	if local := t.Replicas.Get(ct.ShardName(request.Shard)); local != nil && request.GetReadKeys().GetWait() {
		ctx, cancel := context.WithTimeout(ctx, keyWaitTimeout)
		defer cancel()
		local.WaitForEntry(ctx, ct.LeafIndex(request.GetReadKeys().Start))
	}
	response, err := t.Replicas.Handle(request)
	return response, cmp.Or(err, t.waitAfterChunk(ctx, request, response))
}

// RegisterServer serves the local replicas to other nodes.
func (c *Client) RegisterServer(registrar *peer.Server) {
	s := &server{transport: c.options.Transport, replicas: c.options.Transport.Replicas, watches: semaphore.NewWeighted(maxHeldWatches)}
	registrar.RegisterLink(WriteLink, s.handleRound)
	registrar.RegisterLink(ControlLink, s.handleRound)
	registrar.RegisterLink(queryLink, s.handleQuery)
	registrar.RegisterLink(tileLink, c.tiles.handleLinkCall)
	protocolpb.RegisterReplicaServer(registrar, s)
	writesetpb.RegisterTilesServer(registrar, c.tiles)
}

type server struct {
	protocolpb.UnimplementedReplicaServer
	transport Transport
	replicas  *replica.Set
	watches   *semaphore.Weighted
}

func (s *server) Call(ctx context.Context, request *protocolpb.Request) (*protocolpb.Response, error) {
	if !request.IsPublishedRead() {
		roles := []topology.Role{topology.RoleSequencer}
		if request.GetReadTail() != nil {
			roles = append(roles, topology.RoleStorage) // Any storage node may become a member, and then holds these entries.
		}
		if err := peer.RequireRole(ctx, roles...); err != nil {
			return nil, err
		}
	}
	return s.transport.handleRequest(ctx, request)
}

func isCheckpointRead(request *protocolpb.Request) bool {
	return request.GetQuery() != nil || request.GetWriteBackNote() != nil
}

func (s *server) handleQuery(encoded []byte, responder peer.Responder) {
	var request protocolpb.Request
	switch err := proto.Unmarshal(encoded, &request); {
	case err != nil:
		responder.Queue(nil, err)
	case request.GetWatchPromises() != nil:
		s.handleWatch(request.GetWatchPromises(), responder)
	case isCheckpointRead(&request):
		responder.Queue(s.replicas.Handle(&request))
	default:
		responder.Queue(nil, errors.New("the request is neither a checkpoint read nor a watch"))
	}
}
