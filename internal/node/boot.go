package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/operator/diagnosis"
)

// These files affect only the diagnosis and a metric, so they need not be durable.
const (
	// stoppedFile exists from a request to stop until the next start.
	stoppedFile = "stopped"
	// bootsFile has the times of the recent unplanned boots since the last requested stop.
	bootsFile = "unplanned-boots.json"

	maxRecordedBootCount = 100
)

// classifyBoot records a boot that follows no requested stop, and marks the stop once ctx ends.
func (n *node) classifyBoot(ctx context.Context) {
	stoppedPath, bootsPath := n.joinDataPath(stoppedFile), n.joinDataPath(bootsFile)
	var bootTimes []time.Time
	if os.Remove(stoppedPath) != nil {
		promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
			Name: "tilelog_node_unplanned_boot_timestamp_seconds", Help: "Start of this boot. It is absent if the previous boot ended on request.",
		}).Set(float64(n.options.Now().Unix()))
		if content, err := os.ReadFile(bootsPath); err != nil || json.Unmarshal(content, &bootTimes) != nil {
			bootTimes = nil
		}
		bootTimes = append(bootTimes[max(0, len(bootTimes)-maxRecordedBootCount+1):], n.options.Now())
	}
	n.unplannedBootTimes.Store(&bootTimes)
	content, err := json.Marshal(bootTimes)
	if err == nil {
		err = os.WriteFile(bootsPath, content, 0o600)
	}
	if err != nil {
		slog.Warn("the next start will not count the earlier ones", "error", err)
	}
	context.AfterFunc(ctx, func() {
		if err := os.WriteFile(stoppedPath, nil, 0o600); err != nil {
			slog.Warn("the next start will count as unplanned", "error", err)
		}
	})
}

func (n *node) countUnplannedBoots() int {
	bootTimes := n.unplannedBootTimes.Load()
	if bootTimes == nil {
		return 0
	}
	return len(slices.DeleteFunc(slices.Clone(*bootTimes), func(bootTime time.Time) bool { return n.options.Now().Sub(bootTime).Abs() > diagnosis.RestartWindow }))
}
