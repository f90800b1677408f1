package evidence

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/evidence/evidencepb"
	"navarretrust.example/tilelog/internal/format/ct"
)

func (s *uploadServer) Verify(ctx context.Context, request *evidencepb.VerifyRequest) (*evidencepb.VerifyResponse, error) {
	if err := peer.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	if request.Location != "" && request.Location != s.options.Location {
		return nil, status.Errorf(codes.FailedPrecondition, "its mirror is %s, expected %s", s.options.Location, request.Location)
	}
	response := &evidencepb.VerifyResponse{Location: s.options.Location}
	err := s.runVerification(ctx, request, response)
	if damage, isDamage := errors.AsType[*staticlog.ObjectError](err); isDamage {
		response.Damage, err = damage.Error(), nil
	}
	return response, err
}

func (s *uploadServer) runVerification(ctx context.Context, request *evidencepb.VerifyRequest, response *evidencepb.VerifyResponse) (err error) {
	verifier := s.options.Bucket.OpenTileWriter(ct.ShardName(request.Shard), s.options.Tiles).NewVerifier()
	switch tiles := request.Tiles; {
	case len(request.Issuers) > 0:
		issuers, err := parseFingerprints(request.Issuers)
		if err != nil {
			return err
		}
		return verifier.VerifyIssuers(ctx, issuers)
	case tiles == nil:
		response.Checkpoint, err = verifier.ReadCheckpoint(ctx)
		return err
	case len(tiles.Root) != ct.HashSize || tiles.TreeSize >= ct.MaxTreeSize || tiles.Start > tiles.End || tiles.End > tiles.TreeSize || tiles.End-tiles.Start > evidencepb.MaxVerifiedEntries:
		return fmt.Errorf("the entries from %d to %d of %d, or the root's length %d, are invalid", tiles.Start, tiles.End, tiles.TreeSize, len(tiles.Root))
	default:
		head := ct.TreeHead{Size: ct.TreeSize(tiles.TreeSize), Root: ct.Hash(tiles.Root)}
		issuers, err := verifier.VerifyTiles(ctx, head, ct.TreeSize(tiles.Start), ct.TreeSize(tiles.End))
		response.Issuers = encodeFingerprints(issuers)
		return err
	}
}
