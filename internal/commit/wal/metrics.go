package wal

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/base/vfs"
)

// MeasureSyncs returns a file system for Open that times the fsync of each record, and reports it to observe too.
func MeasureSyncs(fs vfs.FS, registerer prometheus.Registerer, observe func(time.Duration)) vfs.FS {
	histogram := promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name: "tilelog_wal_sync_duration_seconds", Help: "Duration of an fsync of a write-ahead log.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
	})
	return measuredFS{fs, prometheus.ObserverFunc(func(seconds float64) {
		histogram.Observe(seconds)
		observe(time.Duration(seconds * float64(time.Second)))
	})}
}

type measuredFS struct {
	vfs.FS
	duration prometheus.Observer
}

func (fs measuredFS) Create(name string) (vfs.File, error) {
	file, err := fs.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return measuredFile{file, fs.duration}, nil
}

type measuredFile struct {
	vfs.File
	duration prometheus.Observer
}

func (file measuredFile) SyncData() error {
	defer prometheus.NewTimer(file.duration).ObserveDuration()
	return file.File.SyncData()
}
