// Package operatorserver is a node's side of package operator: it answers and
// logs the calls of operators.
package operatorserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/version"
	"navarretrust.example/tilelog/internal/cluster"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// ServerOptions configures a node's side of the operator's calls.
type ServerOptions struct {
	Registry     *cluster.Registry
	DescribeNode func() operatorpb.NodeDescription
	RetireShard  func(ct.ShardName, ct.LogID) error
	// ReadMirrorSize is nil on a node that publishes no outside evidence.
	ReadMirrorSize func(context.Context, ct.ShardName) (size ct.TreeSize, hasMirror bool, _ error)
	MirrorLocation string
	// DescribeSources is set together with ReadMirrorSize.
	DescribeSources func(context.Context, ct.ShardName) (operatorpb.SourcesDescription, error)
	// Roots is nil on a node without the submit role.
	Roots *roots.Manager
}

// RegisterServer serves the Operator service.
func RegisterServer(registrar grpc.ServiceRegistrar, options ServerOptions) {
	operatorpb.RegisterOperatorServer(registrar, &server{options: options})
}

type server struct {
	operatorpb.UnimplementedOperatorServer
	options ServerOptions
}

func encodeDocument[T any](ctx context.Context, read func() T) (*operatorpb.Document, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	content, err := json.Marshal(read())
	return &operatorpb.Document{Json: content}, err
}

func (s *server) ListNodes(ctx context.Context, _ *operatorpb.Empty) (*operatorpb.Document, error) {
	return encodeDocument(ctx, s.options.Registry.Nodes)
}

func (s *server) DescribeNode(ctx context.Context, _ *operatorpb.Empty) (*operatorpb.Document, error) {
	return encodeDocument(ctx, func() operatorpb.NodeDescription {
		description := s.options.DescribeNode()
		description.Version = version.Get()
		return description
	})
}

func (s *server) SetDraining(ctx context.Context, request *operatorpb.SetDrainingRequest) (*operatorpb.Empty, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	return &operatorpb.Empty{}, s.options.Registry.SetDraining(ctx, topology.NodeName(request.Node), request.Draining)
}

// RemoveNode drops the membership record last, so that a failed call can be repeated.
func (s *server) RemoveNode(ctx context.Context, request *operatorpb.RemoveNodeRequest) (*operatorpb.Empty, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	name := topology.NodeName(request.Node)
	node, isKnown := s.options.Registry.FindNode(name)
	if !isKnown || node.State != topology.StateDown {
		return nil, fmt.Errorf("node %q is unknown or is not down", name)
	}
	if s.options.Roots != nil {
		if err := s.options.Roots.RemoveNode(ctx, name); err != nil {
			return nil, fmt.Errorf("withdraw the roots of node %s: %w", name, err)
		}
	}
	return &operatorpb.Empty{}, s.options.Registry.Remove(ctx, name)
}

func (s *server) RetireShard(ctx context.Context, request *operatorpb.RetireShardRequest) (*operatorpb.Empty, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	logID, err := storagepb.ParseLogID(request.LogId)
	if err != nil {
		return nil, err
	}
	return &operatorpb.Empty{}, s.options.RetireShard(ct.ShardName(request.Shard), logID)
}

func (s *server) DescribeSources(ctx context.Context, request *operatorpb.SourcesRequest) (*operatorpb.Document, error) {
	var describeErr error
	document, err := encodeDocument(ctx, func() (description operatorpb.SourcesDescription) {
		if s.options.DescribeSources != nil {
			description, describeErr = s.options.DescribeSources(ctx, ct.ShardName(request.Shard))
		}
		return description
	})
	return document, errors.Join(err, describeErr)
}

func (s *server) ReadMirrorSize(ctx context.Context, request *operatorpb.MirrorSizeRequest) (*operatorpb.MirrorSize, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil || s.options.ReadMirrorSize == nil {
		return &operatorpb.MirrorSize{}, err
	}
	size, hasMirror, err := s.options.ReadMirrorSize(ctx, ct.ShardName(request.Shard))
	return &operatorpb.MirrorSize{HasMirror: hasMirror, Size: uint64(size), Location: s.options.MirrorLocation}, err
}
