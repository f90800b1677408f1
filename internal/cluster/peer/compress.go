package peer

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	compressorName = "s2"
	// minCompressedBytes exempts the appends of up to about 4,000 entries/s. Far above that
	// rate the sequencer's link is the limit. See journal/commit-throughput.md.
	minCompressedBytes    = 64 << 10
	compressionBlockBytes = 256 << 10
)

func init() { encoding.RegisterCompressor(compressor{}) }

// invokeCompressed compresses a large request. A peer without the compressor refuses
// that before its handler runs, and then receives it uncompressed.
func invokeCompressed(ctx context.Context, connection grpc.ClientConnInterface, method string, request, response any, options ...grpc.CallOption) error {
	if message, _ := request.(proto.Message); proto.Size(message) >= minCompressedBytes {
		err := connection.Invoke(ctx, method, request, response, append(slices.Clip(options), grpc.UseCompressor(compressorName))...)
		if status.Code(err) != codes.Unimplemented {
			return err
		}
	}
	return connection.Invoke(ctx, method, request, response, options...)
}

type compressor struct{}

var (
	writers = sync.Pool{New: func() any {
		return s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(compressionBlockBytes))
	}}
	readers = sync.Pool{New: func() any { return s2.NewReader(nil, s2.ReaderMaxBlockSize(compressionBlockBytes)) }}
)

func (compressor) Name() string { return compressorName }

func (compressor) Compress(output io.Writer) (io.WriteCloser, error) {
	writer := writers.Get().(*s2.Writer)
	writer.Reset(output)
	return pooledWriter{writer}, nil
}

func (compressor) Decompress(input io.Reader) (io.Reader, error) {
	reader := readers.Get().(*s2.Reader)
	reader.Reset(input)
	return pooledReader{reader}, nil
}

type pooledWriter struct{ *s2.Writer }

func (w pooledWriter) Close() error {
	defer writers.Put(w.Writer)
	return w.Writer.Close()
}

type pooledReader struct{ *s2.Reader }

// Close is called once by gRPC, after the last Read.
func (r pooledReader) Close() error {
	readers.Put(r.Reader)
	return nil
}
