package operatorserver

import (
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// maxLoggedRequestBytes keeps bulk data out of the log.
const maxLoggedRequestBytes = 1024

// readOnlyMethods lists what is not logged, so that a new method is logged by default.
var readOnlyMethods = regexp.MustCompile(`/((Read|List|Describe|Get)[A-Z]\w*|Range|Watch|Stat|Locate|Probe|Verify|ComputeDigest)$`)

func isReadOnly(method string, request proto.Message) bool {
	switch request := request.(type) {
	case *protocolpb.Request:
		return request.IsPublishedRead()
	case *etcdserverpb.TxnRequest:
		return !slices.ContainsFunc(slices.Concat(request.Success, request.Failure), func(operation *etcdserverpb.RequestOp) bool {
			return operation.GetRequestRange() == nil
		})
	default:
		return readOnlyMethods.MatchString(method)
	}
}

// NewAuditOptions makes a peer server log each call with an operator's certificate
// that can change something, on any of its services.
func NewAuditOptions(logger *slog.Logger) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			message, _ := request.(proto.Message)
			logFailure := logCall(ctx, logger, info.FullMethod, message)
			response, err := handle(ctx, request)
			logFailure(err)
			return response, err
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			logFailure := logCall(stream.Context(), logger, info.FullMethod, nil)
			err := handle(service, stream)
			logFailure(err)
			return err
		}),
	}
}

// logCall runs before the call, so that a crash during the call leaves a record.
func logCall(ctx context.Context, logger *slog.Logger, method string, request proto.Message) (logFailure func(error)) {
	certificate := peer.CallerCertificate(ctx)
	if certificate == nil || !pki.HasRole(certificate, pki.RoleOperator) || isReadOnly(method, request) {
		return func(error) {}
	}
	caller, _ := grpcpeer.FromContext(ctx) // The certificate came from it.
	callLogger := logger.With("operator", pki.HolderName(certificate), "serial", fmt.Sprintf("%X", certificate.SerialNumber.Bytes()),
		"address", caller.Addr.String(), "method", method)
	var text []byte
	if request != nil && proto.Size(request) <= maxLoggedRequestBytes {
		text, _ = protojson.Marshal(request) // A decoded message encodes.
	}
	callLogger.Info("operator call", "request", string(text))
	return func(err error) {
		if err != nil {
			callLogger.Warn("operator call failed", "error", err)
		}
	}
}
