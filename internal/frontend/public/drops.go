package public

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

// dropCause is why a client lost a connection, which can make a CA back off for minutes.
type dropCause string

const (
	// connectionLimit evicts a connection that waits for its client, or else refuses a new one.
	connectionLimit dropCause = "connection_limit"
	// handshakeLimit kept a handshake waiting until its timeout, or until its client left. It also has the
	// kernel drop the new connections of an address whose waiting handshakes would take over maxHandshakeBacklog.
	handshakeLimit dropCause = "handshake_limit"
	// fullLink closes a connection after a refusal, while the kernel drops some of the address's new ones.
	fullLink dropCause = "full_link"
)

const dropWarningInterval = 10 * time.Second

// dropReporter shows dropped connections in a metric and in the log.
type dropReporter struct {
	counts, throttlings *prometheus.CounterVec
	warnings            map[dropCause]*rate.Sometimes
}

func newDropReporter() *dropReporter {
	r := &dropReporter{warnings: map[dropCause]*rate.Sometimes{}, counts: prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "tilelog_http_dropped_connections_total",
		Help: "Connections of the public API that the node dropped.",
	}, []string{"cause"})}
	r.throttlings = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "tilelog_http_address_throttlings_total",
		Help: "Times that the node began to ignore connection attempts of an address.",
	}, []string{"cause"})
	r.throttlings.WithLabelValues(string(handshakeLimit))
	r.throttlings.WithLabelValues(string(fullLink))
	for _, cause := range []dropCause{connectionLimit, handshakeLimit, fullLink} {
		r.warnings[cause] = &rate.Sometimes{Interval: dropWarningInterval}
		r.counts.WithLabelValues(string(cause))
	}
	return r
}

func (r *dropReporter) reportDrop(cause dropCause, client admission.Client) {
	r.counts.WithLabelValues(string(cause)).Inc()
	r.logDrop(cause, client)
}

// reportThrottling stands for the attempts that the kernel drops, which it does not count.
func (r *dropReporter) reportThrottling(cause dropCause, client admission.Client) {
	r.throttlings.WithLabelValues(string(cause)).Inc()
	r.logDrop(cause, client)
}

func (r *dropReporter) logDrop(cause dropCause, client admission.Client) {
	r.warnings[cause].Do(func() { slog.Warn("dropping public connections", "cause", cause, "client", client.String()) })
}

// RegisterMetrics exports the state of the server's connections.
func (s *Server) RegisterMetrics(registerer prometheus.Registerer) {
	registerer.MustRegister(s.drops.counts, s.drops.throttlings)
	addGauge := func(name, help string, getValue func() int) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("tilelog_http_connections", "Open connections of the public API.", s.limiter.countConnections)
	addGauge("tilelog_http_waiting_handshakes", "TLS handshakes that wait for their share of the processors.", s.handshakes.countWaiters)
}
