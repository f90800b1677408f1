package storage

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (s *Store) registerMetrics() {
	if s.options.Registerer == nil {
		return
	}
	factory := promauto.With(s.options.Registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("tilelog_segments_held", "Segment copies on this node.",
		func() float64 { return float64(s.disk.GetCounts().Held) })
	addGauge("tilelog_segments_lost", "Segments that this node lost and has not yet verified on f+1 hosts.",
		func() float64 { return float64(s.disk.GetCounts().Lost) })
	addGauge("tilelog_segments_unsealed", "Complete segments that are still in this node's WAL.",
		func() float64 { return float64(s.sealer.CountPending()) })
	factory.NewCounterFunc(
		prometheus.CounterOpts{Name: "tilelog_segments_damaged_total", Help: "Local segment copies found damaged or missing."},
		func() float64 { return float64(s.disk.GetCounts().Damaged) })

	description := prometheus.NewDesc("tilelog_segments",
		"Segments by the number of live hosts with a copy, from the shard's repair coordinator only.", []string{"shard", "copies"}, nil)
	s.options.Registerer.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for _, log := range s.logs.List() {
			redundancy, err := s.repair.GetRedundancy(log.ID)
			if err != nil {
				continue
			}
			for copyCount, segmentCount := range redundancy {
				metrics <- prometheus.MustNewConstMetric(
					description, prometheus.GaugeValue, float64(segmentCount), string(log.Name), strconv.Itoa(copyCount))
			}
		}
	}))
}
