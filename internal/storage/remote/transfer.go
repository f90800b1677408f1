package remote

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// stallTimeout ends a download that has stopped making progress.
	stallTimeout = 5 * time.Second
)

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
