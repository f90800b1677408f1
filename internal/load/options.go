package load

import (
	"crypto/tls"
	"io"
	"time"
)

// Options configures Run. Start from DefaultOptions.
type Options struct {
	Target Target
	// Shards names the logs to use, in Zipf rank order. Empty means all.
	Shards []string
	// Seed selects the workload. Zero draws a seed, which the report states.
	Seed uint64

	// Rate is the mean number of submissions per second of the open loop,
	// duplicates and invalid ones included. Zero runs only the readers.
	Rate float64
	// Connections, if positive, selects a closed loop with this many
	// concurrent submissions, and Rate is ignored.
	Connections int
	// Duration is how long submissions are scheduled. Zero means until the context ends.
	Duration time.Duration

	// KeyMix is "rsa2048", "p256", "p384" or "mix".
	KeyMix string
	// PrecertificateShare and OldShare are fractions of the new leaves.
	PrecertificateShare, OldShare float64
	// DuplicateShare and InvalidShare are fractions of all submissions.
	DuplicateShare, InvalidShare float64
	// CorpusFile, if set, supplies the new leaves (see WriteCorpus), and with
	// them KeyMix, PrecertificateShare and OldShare.
	CorpusFile string

	// TailingMonitors follow the end of a log, BulkMonitors download it
	// repeatedly from different offsets, and Pollers fetch only checkpoints.
	TailingMonitors, BulkMonitors, Pollers int
	// PollInterval is the period of tailing monitors and pollers.
	PollInterval time.Duration
	// BulkRate limits each bulk monitor, in entries per second. Zero means no limit.
	BulkRate float64
	// ProbeRate limits, per second, the checkpoint reads that directly follow
	// a receipt on another endpoint.
	ProbeRate float64
	// StalledConnections are held open in the middle of a request or response.
	StalledConnections int

	// AttemptTimeout is when an unanswered attempt moves to the next endpoint.
	AttemptTimeout time.Duration
	// RetryTimeout is how long after its first attempt a submission may be retried.
	RetryTimeout time.Duration
	// DrainTimeout is how long after the end of the run submissions may be retried.
	DrainTimeout time.Duration
	// TLS configures https endpoints; nil uses the system's roots.
	TLS *tls.Config

	// RecordFile, if set, receives every request and response. It must not exist.
	RecordFile string
	// Progress, if set, receives one line per second.
	Progress io.Writer
	// OnStart, if set, is called when the schedule starts. It must not block.
	OnStart func(start time.Time)
}

// DefaultOptions returns a light workload that exercises every promise.
func DefaultOptions() Options {
	return Options{
		Rate:                500,
		Duration:            30 * time.Second,
		KeyMix:              "mix",
		PrecertificateShare: 0.7,
		DuplicateShare:      0.05,
		TailingMonitors:     2,
		Pollers:             2,
		PollInterval:        time.Second,
		ProbeRate:           50,
		AttemptTimeout:      2 * time.Second,
		RetryTimeout:        time.Minute,
		DrainTimeout:        10 * time.Second,
	}
}
