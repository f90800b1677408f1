package public

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestLargeTileIsNotChunkedForHTTP10(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{plainHTTP1, tlsHTTP1} {
		f := newProtocolFixture(t, protocol, nil)
		f.AppendRandomEntries(ct.TileWidth, 20_000)
		for method, expected := range map[string][]byte{"HEAD": nil, "GET": segment.CompressTile(f.BuildTile(ct.Tile{Kind: ct.DataTile, Width: ct.TileWidth}))} {
			var text []byte
			// With the race detector, compressing the first pages can exceed a read's timeout.
			testutil.WaitUntil(t, time.Minute, "the read is not refused", func() bool {
				text = testutil.Must(io.ReadAll(f.sendRaw(method + " /2027h1/tile/data/000 HTTP/1.0\r\n\r\n")))
				return !bytes.HasPrefix(text, []byte("HTTP/1.1 503"))
			})
			header, body, _ := bytes.Cut(text, []byte("\r\n\r\n"))
			require.Contains(t, string(header), "Content-Encoding: gzip")
			require.NotContains(t, string(header), "Transfer-Encoding")
			require.True(t, bytes.Equal(expected, body), method)
		}
	}
}

func TestOversizedHTTP2HeaderGetsTheDocumentedRefusal(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP2, nil)
	request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+"/2027h1/checkpoint", nil))
	request.Header["Padding"] = []string{strings.Repeat("x", 9000), strings.Repeat("y", 9000)}
	response, err := f.client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.StatusCode)
	require.Regexp(t, "^header_too_large: ", string(testutil.Must(io.ReadAll(response.Body))))
}

func TestIncompleteHTTP2HeaderClosesOnlyItsConnection(t *testing.T) {
	t.Parallel()
	f := newProtocolFixture(t, tlsHTTP2, nil)
	const preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	// Each frame is HEADERS of stream 1, for GET https /.
	const complete = "\x00\x00\x03\x01\x05\x00\x00\x00\x01\x82\x87\x84"
	const withoutEndHeaders = "\x00\x00\x03\x01\x01\x00\x00\x00\x01\x82\x87\x84"
	sendFrames := func(frames string) *tls.Conn {
		dialer := tls.Dialer{Config: &tls.Config{RootCAs: f.tlsConfig.RootCAs, NextProtos: []string{tlsHTTP2}}}
		connection := testutil.Must(dialer.DialContext(t.Context(), "tcp", f.address))
		t.Cleanup(func() { connection.Close() })
		testutil.Must(io.WriteString(connection, preface+frames))
		return connection.(*tls.Conn)
	}
	readUntil := func(connection *tls.Conn, timeout time.Duration) error {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
		_, err := io.Copy(io.Discard, connection)
		return err
	}
	idle := sendFrames(complete)
	for _, connection := range []*tls.Conn{sendFrames(withoutEndHeaders), sendFrames(complete[:len(complete)-1])} {
		require.NotErrorIs(t, readUntil(connection, 4*readTimeout), os.ErrDeadlineExceeded)
	}
	require.ErrorIs(t, readUntil(idle, time.Second), os.ErrDeadlineExceeded)
}
