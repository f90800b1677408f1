// Package httpclient configures the outbound HTTP clients.
package httpclient

import (
	"net/http"
	"time"
)

// Default replaces http.DefaultClient.
var Default = &http.Client{Transport: NewTransport()}

// NewTransport returns a copy of http.DefaultTransport that closes an HTTP/2 connection which answers
// no ping. A request's timeout only resets its stream, so a lost connection would otherwise be reused.
func NewTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 10 * time.Second}
	return transport
}
