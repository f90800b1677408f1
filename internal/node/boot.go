package node

import (
	"context"
	"log/slog"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// stoppedFile exists from a request to stop until the next start. It affects only a metric.
const stoppedFile = "stopped"

// classifyBoot exports the time of a boot that follows no requested stop, and marks the stop once ctx ends.
func (n *node) classifyBoot(ctx context.Context) {
	path := n.joinDataPath(stoppedFile)
	if os.Remove(path) != nil {
		promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
			Name: "tilelog_node_unplanned_boot_timestamp_seconds", Help: "Start of this boot. It is absent if the previous boot ended on request.",
		}).Set(float64(n.options.Now().Unix()))
	}
	context.AfterFunc(ctx, func() {
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			slog.Warn("the next start will count as unplanned", "error", err)
		}
	})
}
