package evidence

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/evidence/evidencepb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// CosignedPath is the path of the cosigned checkpoint below a monitoring prefix.
const CosignedPath = "checkpoint.witnessed"

type cosignatureServer struct {
	evidencepb.UnimplementedCosignaturesServer
	service *Service
}

// Register lets other nodes read the cosignatures that this node has collected.
func (s *Service) Register(server grpc.ServiceRegistrar) {
	evidencepb.RegisterCosignaturesServer(server, cosignatureServer{service: s})
}

func (s cosignatureServer) ReadCheckpoint(_ context.Context, request *evidencepb.ReadCheckpointRequest) (*evidencepb.ReadCheckpointResponse, error) {
	response := new(evidencepb.ReadCheckpointResponse)
	name := ct.ShardName(request.Shard)
	state := s.service.shards.Find(name)
	if response.HasWitnesses = state != nil && len(state.sizeReaders) > 0; !response.HasWitnesses {
		return response, nil
	}
	// Until its takeover ends, the node may still have the cosignatures of a former term.
	if _, isSequencer := s.service.options.GetServedHead(name); isSequencer {
		response.Note = state.collector.BuildNote()
	}
	return response, nil
}

// CosignedReader fetches cosigned checkpoints from the shards' sequencers, on any node.
type CosignedReader struct {
	Pool      *peer.Pool
	WriteSets *writeset.Client
	// HasWitnesses describes this node's file, which may differ from the sequencer's.
	HasWitnesses bool
}

// ReadNote returns the log's checkpoint with its witnesses' cosignatures.
func (r CosignedReader) ReadNote(ctx context.Context, log *ct.Log) ([]byte, error) {
	description, err := r.WriteSets.Describe(ctx, log.Name)
	if err != nil {
		return nil, err
	}
	client := evidencepb.NewCosignaturesClient(r.Pool.Conn(description.Sequencer, peer.Read))
	response, err := client.ReadCheckpoint(ctx, &evidencepb.ReadCheckpointRequest{Shard: string(log.Name)})
	switch {
	case err != nil && status.Code(err) != codes.Unimplemented: // A node without outside evidence lacks the service.
		return nil, fmt.Errorf("the sequencer does not answer: %w", err)
	case len(response.GetNote()) > 0:
		return response.Note, nil
	case r.HasWitnesses || response.GetHasWitnesses():
		return nil, errors.New("no witness has answered the current sequencer yet, or in the last 10 s")
	default:
		return nil, refusal.UnknownEndpoint.Errorf("shard %s has no witnesses", log.Name)
	}
}
