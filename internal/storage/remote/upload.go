package remote

import (
	"context"
	"errors"
	"io"
	"math"

	"navarretrust.example/tilelog/internal/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/topology"
)

const uploadChunkBytes = 256 << 10

// Upload stores file as target's copy of segment id.
func (c *Client) Upload(ctx context.Context, target topology.NodeName, id segment.ID, file io.ReaderAt) error {
	upload := func(ctx context.Context, node storagepb.SegmentsClient) (*storagepb.CopyStatus, error) {
		stream, err := node.Upload(ctx)
		if err != nil {
			return nil, err
		}
		output := storagepb.ChunkWriter(func(chunk []byte) error { return stream.Send(&storagepb.UploadRequest{Content: chunk}) })
		if err = stream.Send(&storagepb.UploadRequest{Segment: storagepb.EncodeID(id)}); err == nil {
			_, err = io.CopyBuffer(output, io.NewSectionReader(file, 0, math.MaxInt64), make([]byte, uploadChunkBytes))
		}
		// Send returns io.EOF once the node has answered; CloseAndRecv has the answer.
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		return stream.CloseAndRecv()
	}
	return JoinErrors(callAll(ctx, c, []topology.NodeName{target}, TransferTimeout, upload))
}
