package public

import (
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/refusal"
)

// headerTimeout must be shorter than readTimeout.
const headerTimeout = 4 * time.Second

// headerTimers answers 408 when the first header of a connection is late, where
// net/http would close the connection without a response.
type headerTimers struct {
	refusals *refusal.Writer
	// timers maps each net.Conn in http.StateNew to its *time.Timer.
	timers sync.Map
}

func (h *headerTimers) observeState(connection net.Conn, state http.ConnState) {
	if state == http.StateNew {
		h.timers.Store(connection, time.AfterFunc(headerTimeout, func() { h.refuseConnection(connection) }))
	} else if timer, ok := h.timers.LoadAndDelete(connection); ok {
		timer.(*time.Timer).Stop()
	}
}

func (h *headerTimers) refuseConnection(connection net.Conn) {
	defer connection.Close()
	kind, message := h.refusals.Count(refusal.OtherEndpoint,
		refusal.RequestTimeout.Errorf("the request header did not arrive within %s", headerTimeout))
	response := http.Response{
		StatusCode: kind.Status, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header: http.Header{"Content-Type": {"text/plain; charset=utf-8"}, "Cache-Control": {"no-store"}},
		Body:   io.NopCloser(strings.NewReader(message + "\n")),
	}
	// A write error means that the client has gone.
	_ = response.Write(connection)
}
