package public

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// framedRequest is what a parser made of a request. endOffset is where the next one begins.
type framedRequest struct {
	method, path, body string
	endOffset          int
}

// deadlineFreeConnection supports only SetReadDeadline.
type deadlineFreeConnection struct{ net.Conn }

func (deadlineFreeConnection) SetReadDeadline(time.Time) error { return nil }

// frameRequests returns the complete requests that readRequest finds in stream, up to one that closes the connection.
func frameRequests(stream string, input *strings.Reader, countBuffered func() int, readRequest func() (*http.Request, error)) (requests []framedRequest) {
	for {
		request, err := readRequest()
		if err != nil {
			return requests
		}
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return requests
		}
		requests = append(requests, framedRequest{request.Method, request.URL.Path, string(body), len(stream) - input.Len() - countBuffered()})
		if request.Close {
			return requests
		}
	}
}

func frameWithServer(client *net.TCPConn, stream string, wrapInput func(io.Reader) io.Reader) []framedRequest {
	input := strings.NewReader(stream)
	first := bufio.NewReaderSize(wrapInput(input), usualHeaderBytes)
	c := &http1Connection{Conn: deadlineFreeConnection{}, client: &socket{TCPConn: client}, input: first}
	countBuffered := func() int {
		if c.input == first {
			return first.Buffered()
		}
		return first.Buffered() + c.input.Buffered()
	}
	return frameRequests(stream, input, countBuffered, func() (*http.Request, error) {
		request, err := c.readRequest()
		if err != nil {
			return nil, err
		}
		return &request.Request, nil
	})
}

func frameWithNetHTTP(stream string) []framedRequest {
	input := strings.NewReader(stream)
	buffered := bufio.NewReaderSize(input, maxHeaderBytes)
	return frameRequests(stream, input, buffered.Buffered, func() (*http.Request, error) { return http.ReadRequest(buffered) })
}

// A proxy and a node that disagree on the end of a request would let one client answer another's.
// Either parser may refuse a request, but two that accept it must agree, however its bytes arrive.
func FuzzHTTP1FramingAgreesWithNetHTTP(f *testing.F) {
	const post, next = "POST /a HTTP/1.1\r\nHost: log\r\n", "GET /next HTTP/1.1\r\nHost: log\r\n\r\n"
	const chunked = post + "Transfer-Encoding: chunked\r\n\r\n"
	for _, request := range []string{
		post + "\r\n",
		post + "Content-Length: 3\r\n\r\nabc",
		post + "Content-Length:\r\n 3\r\n\r\nabc",
		post + "Content-Length : 3\r\n\r\nabc",
		post + "Content-Length: +3\r\n\r\nabc",
		post + "Content-Length: 3\r\nContent-Length: 3\r\n\r\nabc",
		post + "A: b\nContent-Length: 3\n\nabc",
		post + "A: b\rContent-Length: 3\r\n\r\nabc",
		post + "A: b\r\n Content-Length: 3\r\n\r\nabc",
		post + "A: b\r\n \r\nContent-Length: 3\r\n\r\nabc",
		post + "Expect: 100-continue\r\nContent-Length: 3\r\n\r\nabc",
		post + "Padding: " + strings.Repeat("x", usualHeaderBytes) + "\r\nContent-Length: 3\r\n\r\nabc",
		post + "Content-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		post + "Transfer-Encoding: identity\r\n\r\n",
		post + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
		chunked + "3\r\nabc\r\n0\r\n\r\n",
		chunked + "3;a=b\r\nabc\r\n0\r\nDigest: x\r\n\r\n",
		chunked + "3\nabc\n0\n\n",
		chunked + "0\r\n\n",
		chunked + "0\r\n0\r\n\r\n",
		chunked + "0\r\nDigest: x\n\n",
		"GET /a HTTP/1.1\r\nHost: log\r\nContent-Length: 3\r\n\r\nabc",
		"HEAD /a HTTP/1.1\r\nHost: log\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n",
		"POST /a HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"\r\nGET http://log/a?b HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
	} {
		f.Add(request + next)
	}
	// The server asks its socket whether the client has gone.
	listener := testutil.Must(new(net.ListenConfig).Listen(f.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := testutil.Must(new(net.Dialer).DialContext(f.Context(), "tcp", listener.Addr().String())).(*net.TCPConn)
	defer client.Close()
	f.Fuzz(func(t *testing.T, stream string) {
		actual, expected := frameWithServer(client, stream, func(input io.Reader) io.Reader { return input }), frameWithNetHTTP(stream)
		require.Equal(t, actual, frameWithServer(client, stream, iotest.OneByteReader), "the requests depend on the sizes of reads")
		for i := range min(len(actual), len(expected)) {
			require.Equal(t, expected[i], actual[i], "request %d", i)
		}
	})
}
