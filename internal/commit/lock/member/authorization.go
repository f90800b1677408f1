package member

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
)

const catalogPrefix = "/segments/"

// writerRoles has the role that a write needs, by key prefix.
var writerRoles = map[string]topology.Role{lock.RecordPrefix: topology.RoleSequencer, "/roots/": topology.RoleSubmit}

var trustedWriterRoles = append([]topology.Role{pki.RoleOperator}, cluster.TrustedRoles...)

// authorizeWrites enforces writerRoles. A caller without trustedWriterRoles may only write the segment
// catalog, as a storage node, and what cluster.RestrictWrite permits, which may modify a value in request.
func (s *kvServer) authorizeWrites(ctx context.Context, request *etcdserverpb.TxnRequest) error {
	operations := listOperations(request)
	for prefix, role := range writerRoles {
		if slices.ContainsFunc(operations, func(operation *etcdserverpb.RequestOp) bool { return writesPrefix(operation, prefix) }) {
			if err := peer.RequireRole(ctx, role); err != nil {
				return err
			}
		}
	}
	if !slices.ContainsFunc(operations, isWrite) {
		return nil
	}
	untrustedErr := peer.RequireRole(ctx, trustedWriterRoles...)
	if untrustedErr == nil || peer.CallerCertificate(ctx) == nil {
		return untrustedErr
	}
	for _, operation := range operations {
		switch put := operation.GetRequestPut(); {
		case operation.GetRequestDeleteRange() != nil:
			return untrustedErr
		case put == nil, bytes.HasPrefix(put.Key, []byte(catalogPrefix)) && peer.RequireRole(ctx, topology.RoleStorage) == nil:
		default:
			value, err := cluster.RestrictWrite(peer.CallerCertificate(ctx), string(put.Key), put.Value, func() ([]byte, error) {
				return s.readReplacedValue(ctx, request, operation)
			})
			if _, isReadError := status.FromError(err); err != nil && isReadError {
				return err
			} else if err != nil {
				return status.Errorf(codes.PermissionDenied, "caller %q may not write %.100q: %v", peer.CallerName(ctx), put.Key, err)
			}
			put.Value = value
		}
	}
	return nil
}

func isWrite(operation *etcdserverpb.RequestOp) bool {
	return operation.GetRequestPut() != nil || operation.GetRequestDeleteRange() != nil
}

// readReplacedValue returns the value at the key of write, a put in request. It fails unless request executes write only on that value.
func (s *kvServer) readReplacedValue(ctx context.Context, request *etcdserverpb.TxnRequest, write *etcdserverpb.RequestOp) ([]byte, error) {
	key := write.GetRequestPut().GetKey()
	response, err := s.Range(ctx, &etcdserverpb.RangeRequest{Key: key})
	if err != nil {
		return nil, err
	}
	if len(response.Kvs) == 0 || !slices.Contains(request.GetSuccess(), write) ||
		!slices.ContainsFunc(request.GetCompare(), func(compare *etcdserverpb.Compare) bool {
			return bytes.Equal(compare.GetKey(), key) && compare.GetTarget() == etcdserverpb.Compare_MOD &&
				compare.GetResult() == etcdserverpb.Compare_EQUAL && compare.GetModRevision() == response.Kvs[0].ModRevision
		}) {
		return nil, errors.New("the write is not conditional on the current revision of the key")
	}
	return response.Kvs[0].Value, nil
}
