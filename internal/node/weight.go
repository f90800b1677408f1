package node

import (
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/frontend/weight"
)

// newWeightMeter must precede adaptProcessorCount. Standbys and the lock's followers count as
// ordinary nodes: their work does not grow with the rate of entries.
func (n *node) newWeightMeter(c *components) *weight.Meter {
	meter := weight.NewMeter(runtime.GOMAXPROCS(0), weight.Node{
		IsOnCommitPath:   func() bool { return n.isWriteSetMember(c) || c.isLeading() },
		IsLate:           func() bool { return c.monitor.IsLate(n.config.Name) },
		CountSubmitNodes: func() int { return len(topology.SelectByRole(c.registry.Nodes(), topology.RoleSubmit)) },
	})
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tilelog_traffic_weight", Help: "The weight, from 1 to 100, that this node reports to load balancers.",
	}, func() float64 { return float64(meter.GetWeight()) })
	return meter
}
