package admin

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"navarretrust.example/tilelog/internal/base/descriptors"
)

// Options configures the admin server.
type Options struct {
	ReadStatus   func(context.Context) Status
	ReadOverview func(context.Context) Overview
	// ListWaits returns what keeps the node from serving, without a call to another node.
	ListWaits func() []string
	Gatherer  prometheus.Gatherer
}

// NewServer returns the server for the admin listener. No endpoint changes anything.
func NewServer(options Options) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", servePage)
	mux.Handle("GET /live", newProbeHandler(func() []string { return nil }))
	mux.Handle("GET /ready", newProbeHandler(options.ListWaits))
	mux.Handle("GET /status.json", newJSONHandler(options.ReadStatus))
	mux.Handle("GET /overview.json", newJSONHandler(options.ReadOverview))
	mux.Handle("GET /metrics", promhttp.HandlerFor(options.Gatherer, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	connections := descriptors.NewConnectionLimit()
	return &http.Server{
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				connections.Remove(connection)
			} else {
				connections.Add(connection)
			}
		},
		Handler:           mux,
		ReadHeaderTimeout: 5 * time.Second,
		WriteTimeout:      30 * time.Second, // pprof extends it by the profile's duration.
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
	}
}

func newProbeHandler(listWaits func() []string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		if waits := listWaits(); len(waits) > 0 {
			http.Error(writer, "waiting for: "+strings.Join(waits, "; "), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(writer, "ok\n") // An error means that the client has gone.
	}
}

func newJSONHandler[Document any](readDocument func(context.Context) Document) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Cache-Control", "no-store")
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		_ = encoder.Encode(readDocument(request.Context())) // It fails only if the client disconnected.
	}
}
