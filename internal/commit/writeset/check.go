package writeset

import (
	"context"
	"errors"
	"fmt"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// CheckMemberFiles has member run replica.Replica.CheckFiles. It needs an operator's certificate.
func (c *Client) CheckMemberFiles(ctx context.Context, member topology.NodeName, name ct.ShardName) error {
	tiles := writesetpb.NewTilesClient(c.options.Transport.Pool.Conn(member, peer.Repair))
	response, err := tiles.CheckFiles(ctx, &writesetpb.CheckRequest{Shard: string(name)})
	if response.GetProblem() != "" {
		return errors.New(response.Problem)
	}
	return err
}

// CheckFiles implements the Tiles service.
func (t *tileServer) CheckFiles(ctx context.Context, request *writesetpb.CheckRequest) (*writesetpb.CheckResponse, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	response := &writesetpb.CheckResponse{}
	if s := t.shards.Find(ct.ShardName(request.Shard)); s == nil || s.local == nil {
		return nil, fmt.Errorf("shard %q is not stored on this node", request.Shard)
	} else if err := s.local.CheckFiles(ctx); err != nil {
		response.Problem = err.Error()
	}
	return response, nil
}
