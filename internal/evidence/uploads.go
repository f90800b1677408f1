package evidence

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/evidence/evidencepb"
	"navarretrust.example/tilelog/internal/evidence/mirror"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// uploadCallTimeout ends the calls when most uploaders hang, so that none can be compared with the others.
const uploadCallTimeout = 10 * time.Second

// UploadServerOptions configures RegisterUploadServer.
type UploadServerOptions struct {
	Bucket *mirror.Bucket
	// Location is the result of config.OutsideEvidence.GetLocation.
	Location   string
	Tiles      *tiles.Reader
	Registerer prometheus.Registerer
}

type uploadServer struct {
	evidencepb.UnimplementedUploadsServer
	options   UploadServerOptions
	pairCount prometheus.Counter
}

// RegisterUploadServer lets sequencers have this node upload tiles, and operators have it verify them.
func RegisterUploadServer(server grpc.ServiceRegistrar, options UploadServerOptions) {
	evidencepb.RegisterUploadsServer(server, &uploadServer{options: options, pairCount: promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "tilelog_evidence_uploaded_tiles_total", Help: "Full data tiles that this node has uploaded to the mirror for other nodes' sequencers.",
	})})
}

func (s *uploadServer) UploadPair(ctx context.Context, request *evidencepb.UploadPairRequest) (*evidencepb.UploadPairResponse, error) {
	if err := peer.RequireRole(ctx, topology.RoleSequencer); err != nil {
		return nil, err
	}
	name := ct.ShardName(request.Shard)
	switch {
	case request.Location != s.options.Location:
		return nil, fmt.Errorf("the mirror's location is %s here, and %s on the caller", s.options.Location, request.Location)
	case !s.options.Tiles.HasShard(name):
		return nil, fmt.Errorf("shard %q is not configured", name)
	case len(request.Root) != ct.HashSize || request.TileIndex >= ct.MaxTreeSize/ct.TileWidth:
		return nil, fmt.Errorf("tile_index %d or the root's length %d is invalid", request.TileIndex, len(request.Root))
	}
	issuers, err := s.options.Bucket.OpenTileWriter(name, s.options.Tiles).UploadPair(ctx, mirror.TilePair{Index: request.TileIndex, Root: ct.Hash(request.Root)})
	if err != nil {
		return nil, err
	}
	s.pairCount.Inc()
	return &evidencepb.UploadPairResponse{Issuers: encodeFingerprints(issuers)}, nil
}

func (s *Service) listUploaders(log *ct.Log) (uploaders []mirror.Uploader) {
	head, _ := s.options.GetServedHead(log.Name)
	location := s.options.Sources.GetLocation()
	for _, name := range writeset.ListUploaders(s.options.Nodes(), log.ID, head) {
		uploaders = append(uploaders, mirror.Uploader{Name: name, UploadPair: func(ctx context.Context, pair mirror.TilePair) ([]ct.Fingerprint, error) {
			ctx, cancel := context.WithTimeout(ctx, uploadCallTimeout)
			defer cancel()
			request := &evidencepb.UploadPairRequest{Location: location, Shard: string(log.Name), TileIndex: pair.Index, Root: pair.Root[:]}
			response, err := evidencepb.NewUploadsClient(s.options.Pool.Conn(name, peer.Read)).UploadPair(ctx, request)
			if err != nil {
				return nil, err
			}
			return parseFingerprints(response.Issuers)
		}})
	}
	return uploaders
}

func encodeFingerprints(fingerprints []ct.Fingerprint) (encoded []byte) {
	for _, fingerprint := range fingerprints {
		encoded = append(encoded, fingerprint[:]...)
	}
	return encoded
}

func parseFingerprints(encoded []byte) (fingerprints []ct.Fingerprint, _ error) {
	const length = len(ct.Fingerprint{})
	if len(encoded)%length != 0 {
		return nil, fmt.Errorf("the fingerprints have %d bytes, expected a multiple of %d", len(encoded), length)
	}
	for fingerprint := range slices.Chunk(encoded, length) {
		fingerprints = append(fingerprints, ct.Fingerprint(fingerprint))
	}
	return fingerprints, nil
}
