package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// relayChunkBytes nearly fills one of gRPC's pooled buffers of 1 MiB.
const relayChunkBytes = 1<<20 - 64

// ErrSource reports that the source of an Import could not be read, or has wrong content.
var ErrSource = errors.New("source")

// Import describes a segment of another log.
type Import struct {
	ID segment.ID
	// Root is the segment's root in the signed tree.
	Root ct.Hash
	// SourceURL is the monitoring prefix that the node reads. If it is empty, the caller relays the objects of Source.
	SourceURL string
	Source    staticlog.Source
	// RecordIssuers receives concatenated fingerprints. Together, the calls list every issuer of the segment.
	RecordIssuers func(fingerprints []byte) error
}

// BuildCopy has builder verify the segment's entries and store a durable copy.
func (c *Client) BuildCopy(ctx context.Context, builder topology.NodeName, imported Import) error {
	// A slow source may take any time, but the node sends a message for each tile.
	return JoinErrors(callAll(ctx, c, []topology.NodeName{builder}, math.MaxInt64, func(ctx context.Context, node storagepb.SegmentsClient) (struct{}, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stallTimer := time.AfterFunc(TransferTimeout, cancel)
		defer stallTimer.Stop()
		stream, err := node.Import(ctx)
		if err == nil {
			err = sendRequest(stream, &storagepb.ImportRequest{Segment: storagepb.EncodeID(imported.ID), Root: imported.Root[:], SourceUrl: imported.SourceURL})
		}
		for err == nil {
			var response *storagepb.ImportResponse
			if response, err = stream.Recv(); err != nil {
				return struct{}{}, convertImportResult(err)
			}
			stallTimer.Reset(TransferTimeout)
			if response.ReadPath != "" {
				err = imported.relayObject(ctx, stream, response.ReadPath)
			} else if len(response.Fingerprints) > 0 {
				err = imported.RecordIssuers(response.Fingerprints)
			}
		}
		return struct{}{}, err
	}))
}

func convertImportResult(err error) error {
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case status.Code(err) == codes.FailedPrecondition:
		return fmt.Errorf("%w: %s", ErrSource, status.Convert(err).Message())
	case status.Code(err) == codes.Unimplemented:
		return errors.New("its release cannot import a segment; upgrade the node")
	default:
		return err
	}
}

type importStream = grpc.BidiStreamingClient[storagepb.ImportRequest, storagepb.ImportResponse]

func sendRequest(stream importStream, request *storagepb.ImportRequest) error {
	// Send returns io.EOF once the node has answered; Recv has the answer.
	if err := stream.Send(request); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// relayObject sends only the segment's data tiles and issuers, because the source may be a directory beside private keys.
func (i Import) relayObject(ctx context.Context, stream importStream, path string) error {
	tile, tileErr := ct.ParseTilePath(path)
	if _, issuerErr := ct.ParseIssuerPath(path); issuerErr != nil && (tileErr != nil || tile.Kind != ct.DataTile || tile.Start().Segment() != i.ID.Index) {
		return fmt.Errorf("it asked for %q, which is no data tile or issuer of %s", path, i.ID)
	}
	content, err := i.Source(ctx, path)
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: read %s: %w", ErrSource, path, err)
	}
	for isLast := false; err == nil && !isLast; {
		length := min(len(content), relayChunkBytes)
		isLast = length == len(content)
		err = sendRequest(stream, &storagepb.ImportRequest{Content: content[:length], IsLast: isLast})
		content = content[length:]
	}
	return err
}
