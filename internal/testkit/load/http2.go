package load

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/testkit/history"
)

// newTransports returns HTTP/2 transports whose connections close when ctx ends. Without TLS, they use prior knowledge.
func (r *run) newTransports(ctx context.Context, count int, onConnect func()) (transports []*http.Transport) {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	dial := func(_ context.Context, network, address string) (net.Conn, error) {
		socket, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, network, address)
		if err == nil {
			r.connectionCount.Add(1)
			onConnect()
			context.AfterFunc(ctx, func() { _ = socket.Close() })
		}
		return socket, err
	}
	for range count {
		transports = append(transports, &http.Transport{
			Protocols: &protocols, DialContext: dial, TLSClientConfig: r.options.TLS.Clone(), TLSHandshakeTimeout: handshakeTimeout, DisableCompression: true,
		})
	}
	return transports
}

func (c *client) sendHTTP2Request(request call, response *fasthttp.Response) error {
	ctx, cancel := context.WithTimeout(context.Background(), request.timeout)
	defer cancel()
	// The transport may read the body after an error, so this request is not pooled.
	var encoded fasthttp.Request
	request.encodeRequest(&encoded)
	converted, err := http.NewRequestWithContext(ctx, string(encoded.Header.Method()), history.JoinURL(request.prefix, request.path), bytes.NewReader(encoded.Body()))
	if err != nil {
		return err
	}
	for name, value := range encoded.Header.All() {
		converted.Header.Set(string(name), string(value))
	}
	answer, err := c.transports[request.instance].RoundTrip(converted)
	if err == nil {
		defer answer.Body.Close()
		response.Reset()
		response.SetStatusCode(answer.StatusCode)
		for name := range answer.Header {
			response.Header.Set(name, answer.Header.Get(name))
		}
		_, err = io.Copy(response.BodyWriter(), http.MaxBytesReader(nil, answer.Body, history.MaxResponseBytes))
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return os.ErrDeadlineExceeded
	}
	return err
}
