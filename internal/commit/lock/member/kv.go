package member

import (
	"context"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/lock"
)

var errNotServing = status.Error(codes.Unavailable, "the lock member has no quorum or is rejoining")

// RunTransaction executes request in this process, without authorization.
func (m *Member) RunTransaction(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	current := m.getServingInstance()
	if current == nil {
		return nil, errNotServing
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(min(stallTimeout, probeTimeout-current.raftNode.getLeaderSilence()), func() { m.watchLeader(ctx, current) }).Stop()
	wasLeader := current.isLeader()
	response, err := current.runTransaction(ctx, request)
	if err == nil && !wasLeader && slices.ContainsFunc(listOperations(request), writesRecords) {
		m.swapCount.Add(1)
	}
	return response, err
}

// runTransaction repeats request whenever the leader changes, because Raft drops
// the proposals that were sent to the previous one.
func (i *instance) runTransaction(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	for wasLeader := i.isLeader(); ; {
		// A majority has then confirmed this leader since the call began, so the read needs no further round trip.
		if !wasLeader && txn.IsTxnReadonly(request) && i.awaitFirstCommit(ctx) {
			request = newSerializableRead(request)
		}
		attemptCtx, cancel := context.WithCancel(ctx)
		go func(leaderChanged <-chan struct{}) {
			select {
			case <-leaderChanged:
				cancel()
			case <-attemptCtx.Done():
			}
		}(i.Server.LeaderChangedNotify())
		response, err := i.attemptTransaction(attemptCtx, request)
		cancel()
		if code := status.Code(err); ctx.Err() != nil || code != codes.Canceled && code != codes.Unknown && code != codes.Unavailable {
			return response, err
		}
		select {
		case <-i.Server.StoppingNotify():
			return nil, errNotServing
		case <-time.After(2 * time.Millisecond):
		}
	}
}

// attemptTransaction keeps etcd from closing its database, as a removed member does, until
// the call returns. The caller must then cancel ctx.
func (i *instance) attemptTransaction(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	var response *etcdserverpb.TxnResponse
	errs := make(chan error, 1)
	i.Server.GoAttach(func() {
		var err error
		response, err = v3rpc.NewKVServer(i.Server).Txn(ctx, request)
		errs <- err
	})
	select {
	case err := <-errs:
		return response, err
	case <-i.Server.StoppingNotify():
		return nil, errNotServing
	}
}

// awaitFirstCommit reports whether the member leads, once it has applied an entry of its own term.
func (i *instance) awaitFirstCommit(ctx context.Context) bool {
	for i.isLeader() {
		if status := i.raftNode.Status(); status.RaftState == raft.StateLeader && status.GetTerm() == i.Server.Term() {
			return true
		}
		if !wait.Sleep(ctx, time.Millisecond) {
			break
		}
	}
	return false
}

func newSerializableRead(request *etcdserverpb.TxnRequest) *etcdserverpb.TxnRequest {
	request = proto.CloneOf(request)
	for _, operation := range listOperations(request) {
		operation.GetRequestRange().Serializable = true
	}
	return request
}

// kvServer serves etcd's KV and Watch services on the peer port.
type kvServer struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedWatchServer
	member *Member
}

// Txn executes request if the caller may write its keys.
func (s *kvServer) Txn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if err := s.authorizeWrites(ctx, request); err != nil {
		return nil, err
	}
	return s.member.RunTransaction(ctx, request)
}

func listOperations(request *etcdserverpb.TxnRequest) (operations []*etcdserverpb.RequestOp) {
	for _, operation := range slices.Concat(request.GetSuccess(), request.GetFailure()) {
		operations = append(append(operations, operation), listOperations(operation.GetRequestTxn())...)
	}
	return operations
}

func writesRecords(operation *etcdserverpb.RequestOp) bool {
	return writesPrefix(operation, lock.RecordPrefix)
}

func writesPrefix(operation *etcdserverpb.RequestOp, prefix string) bool {
	deletion := operation.GetRequestDeleteRange()
	start, end := string(deletion.GetKey()), string(deletion.GetRangeEnd())
	return strings.HasPrefix(string(operation.GetRequestPut().GetKey()), prefix) ||
		strings.HasPrefix(start, prefix) || start < prefix && (end > prefix || end == "\x00")
}

func newTransaction(operation *etcdserverpb.RequestOp) *etcdserverpb.TxnRequest {
	return &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{operation}}
}

func (s *kvServer) runOperation(ctx context.Context, operation *etcdserverpb.RequestOp) (*etcdserverpb.ResponseOp, error) {
	response, err := s.Txn(ctx, newTransaction(operation))
	if err != nil {
		return nil, err
	}
	return response.Responses[0], nil
}

func (s *kvServer) Range(ctx context.Context, request *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	response, err := s.Txn(ctx, newTransaction(&etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: request}}))
	if err != nil {
		return nil, err
	}
	result := response.Responses[0].GetResponseRange()
	result.Header = response.Header // Only this one has the cluster ID.
	return result, nil
}

func (s *kvServer) Put(ctx context.Context, request *etcdserverpb.PutRequest) (*etcdserverpb.PutResponse, error) {
	result, err := s.runOperation(ctx, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: request}})
	return result.GetResponsePut(), err
}

func (s *kvServer) DeleteRange(ctx context.Context, request *etcdserverpb.DeleteRangeRequest) (*etcdserverpb.DeleteRangeResponse, error) {
	result, err := s.runOperation(ctx, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}})
	return result.GetResponseDeleteRange(), err
}

// Watch ends when etcd stops, which etcd's own handler does not notice.
func (s *kvServer) Watch(stream etcdserverpb.Watch_WatchServer) error {
	current := s.member.getServingInstance()
	if current == nil {
		return errNotServing
	}
	result := make(chan error, 1)
	go func() { result <- v3rpc.NewWatchServer(current.Server).Watch(stream) }()
	select {
	case err := <-result:
		return err
	case <-current.Server.StoppingNotify():
		return errNotServing
	}
}
