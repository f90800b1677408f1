package public

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httputil"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/frontend/submit"
)

// http1Body reads one request's body from its connection, and nothing beyond it.
type http1Body struct {
	connection *http1Connection
	// chunks is nil if the body has a known length, of which remainingLength is unread.
	chunks          io.Reader
	remainingLength int64
	// err ends the body. It is io.EOF only if all of it has been read.
	err error
}

// open takes a length of -1 for a chunked body.
func (b *http1Body) open(connection *http1Connection, length int64) {
	b.connection, b.remainingLength = connection, length
	if length == 0 {
		b.err = io.EOF
	} else if length < 0 {
		connection.growInput() // A trailer may be as large as a header.
		b.chunks = httputil.NewChunkedReader(connection.input)
	}
}

func (b *http1Body) Read(buffer []byte) (count int, _ error) {
	switch {
	case b.err != nil:
	case b.chunks != nil:
		count, b.err = b.readChunks(buffer)
	default:
		count, b.err = b.connection.input.Read(buffer[:min(int64(len(buffer)), b.remainingLength)])
		if b.remainingLength -= int64(count); b.remainingLength == 0 {
			b.err = io.EOF
		} else if errors.Is(b.err, io.EOF) {
			b.err = io.ErrUnexpectedEOF
		}
	}
	return count, b.err
}

// readChunks tells decoding errors from those of the transport.
func (b *http1Body) readChunks(buffer []byte) (int, error) {
	count, err := b.chunks.Read(buffer)
	if errors.Is(err, io.EOF) {
		if err = new(fasthttp.RequestHeader).ReadTrailer(b.connection.input); err == nil {
			return count, io.EOF
		} else if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
	}
	if _, isNetworkErr := errors.AsType[net.Error](err); err != nil && !isNetworkErr && !b.connection.client.isDisconnected() {
		err = fmt.Errorf("%w: %w", submit.ErrMalformedFraming, err)
	}
	return count, err
}

func (b *http1Body) isComplete() bool { return errors.Is(b.err, io.EOF) }
func (*http1Body) Close() error       { return nil }
