package peer

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestPooledCompressorsRestoreEachMessage(t *testing.T) {
	for _, repeatCount := range []int{compressionBlockBytes, 1, 0, 1000} {
		content := bytes.Repeat([]byte("entry"), repeatCount)
		var compressed bytes.Buffer
		writer, _ := compressor{}.Compress(&compressed)
		_, err := writer.Write(content)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		reader, _ := compressor{}.Decompress(&compressed)
		restored, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, reader.(io.Closer).Close())
		require.Equal(t, content, restored)
	}
}

type peerWithoutCompressor struct {
	grpc.ClientConnInterface
	callCount int
}

func (p *peerWithoutCompressor) Invoke(_ context.Context, _ string, _, _ any, options ...grpc.CallOption) error {
	p.callCount++
	if len(options) > 0 {
		return status.Error(codes.Unimplemented, "no decompressor is installed")
	}
	return nil
}

func TestLargeRequestReachesPeerWithoutCompressor(t *testing.T) {
	for length, expectedCallCount := range map[int]int{minCompressedBytes / 2: 1, minCompressedBytes: 2} {
		connection := &peerWithoutCompressor{}
		require.NoError(t, invokeCompressed(t.Context(), connection, "", wrapperspb.Bytes(make([]byte, length)), nil))
		require.Equal(t, expectedCallCount, connection.callCount)
	}
}
