// Package hostmetrics measures and exports how a process's processors spend their time, and what the process writes to disk.
package hostmetrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// The metrics' names.
const (
	CPUSecondsName   = "tilelog_host_cpu_seconds_total"
	WrittenBytesName = "tilelog_disk_written_bytes_total"
)

var (
	cpuSeconds   = prometheus.NewDesc(CPUSecondsName, "Time of the processors that this process may run on, whichever process used it.", []string{"mode"}, nil)
	writtenBytes = prometheus.NewDesc(WrittenBytesName, "Bytes that this process caused to be written to storage.", nil, nil)
)

// Collector omits the metrics that procfs does not provide.
type Collector struct{ PID int }

// Describe implements prometheus.Collector.
func (Collector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- cpuSeconds
	descriptions <- writtenBytes
}

// Collect implements prometheus.Collector.
func (collector Collector) Collect(metrics chan<- prometheus.Metric) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	process, err := fs.Proc(collector.PID)
	if err != nil {
		return
	}
	if transfers, err := process.IO(); err == nil {
		metrics <- prometheus.MustNewConstMetric(writtenBytes, prometheus.CounterValue, float64(transfers.WriteBytes))
	}
	status, statusErr := process.NewStatus()
	host, err := fs.Stat()
	if statusErr != nil || err != nil {
		return
	}
	for mode, seconds := range sumModes(host.CPU, status.CpusAllowedList) {
		metrics <- prometheus.MustNewConstMetric(cpuSeconds, prometheus.CounterValue, seconds, mode)
	}
}

// sumModes counts interrupts as system time, so that the modes add up to the elapsed time.
func sumModes(processors map[int64]procfs.CPUStat, allowed []uint64) map[string]float64 {
	modes := make(map[string]float64)
	for _, number := range allowed {
		processor := processors[int64(number)]
		modes["user"] += processor.User + processor.Nice
		modes["system"] += processor.System + processor.IRQ + processor.SoftIRQ
		modes["iowait"] += processor.Iowait
		modes["steal"] += processor.Steal
		modes["idle"] += processor.Idle
	}
	return modes
}
