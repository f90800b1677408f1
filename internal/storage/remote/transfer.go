package remote

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	uploadChunkBytes = 256 << 10
	// stallTimeout ends a download that has stopped making progress.
	stallTimeout = 5 * time.Second
)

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

// Download writes the file of the requested segment from source to output.
func (c *Client) Download(ctx context.Context, output io.Writer, source topology.NodeName, request *storagepb.TransferRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(stallTimeout, cancel)
	defer stallTimer.Stop()
	stream, err := c.connect(source, peer.Repair).ReadFile(ctx, request, grpc.ForceCodecV2(storagepb.NewChunkCodec()))
	if err != nil {
		return err
	}
	return receiveChunks(stream, func(chunk []byte) error {
		stallTimer.Stop()
		defer stallTimer.Reset(stallTimeout)
		_, err := output.Write(chunk)
		return err
	})
}
