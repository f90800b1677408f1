package load

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/testkit/history"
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
	// MaxPending, if positive, bounds the open loop's concurrent submissions, and so
	// its connections. Beyond it the schedule waits, which the report shows as send lag.
	MaxPending int
	// Duration is how long submissions are scheduled. Zero means until the context ends.
	Duration time.Duration
	// RampUp is the first part of Duration, in which the rate or the number of connections rises linearly from zero.
	RampUp time.Duration
	// StartTime, if it is in the future, delays the schedule.
	StartTime time.Time

	// KeyMix is "rsa2048", "p256", "p384" or "mix".
	KeyMix string
	// PrecertificateShare and OldShare are fractions of the new leaves.
	PrecertificateShare, OldShare float64
	SizeOptions
	// DuplicateShare and InvalidShare are fractions of all submissions.
	DuplicateShare, InvalidShare float64
	// CorpusFile, if set, supplies the new leaves (see WriteCorpus), and with
	// them KeyMix, PrecertificateShare, OldShare and SizeOptions.
	CorpusFile string

	// TailingMonitors follow the end of a log, BulkMonitors download it
	// repeatedly from different offsets, and Pollers fetch only checkpoints.
	TailingMonitors, BulkMonitors, Pollers int
	// PollInterval is the period of tailing monitors and pollers.
	PollInterval time.Duration
	// BulkConnections is the number of concurrent requests of each bulk monitor. One connection reads 256 entries in two round trips.
	BulkConnections int
	// BulkRate limits each bulk monitor, in entries per second. Zero means no limit.
	BulkRate float64
	// ProbeRate limits, per second, the checkpoint reads that directly follow
	// a receipt on another endpoint.
	ProbeRate float64
	// StalledConnections are held open in the middle of a request or response.
	StalledConnections int

	// AttemptTimeout is when an unanswered attempt moves to the next endpoint.
	// With one endpoint, a submission's attempt lasts until RetryTimeout.
	AttemptTimeout time.Duration
	// RetryTimeout is how long after its first attempt a submission may be retried.
	RetryTimeout time.Duration
	// DrainTimeout is how long after the end of the run submissions may be retried.
	DrainTimeout time.Duration
	// Instances, if positive, spreads the submissions over this many CA instances. Each keeps only
	// idleConnectionsPerInstance, opens another connection when none of its own is idle, and has one backoff.
	Instances int
	// AbandonAfter, if positive, is how long after its scheduled time a submission ends without a receipt, and closes its connection.
	AbandonAfter time.Duration
	// FollowWeights splits the traffic by the weights that the endpoints' health checks announce, instead of equally.
	FollowWeights bool
	// HTTP2 replaces HTTP/1.1, except on StalledConnections.
	HTTP2 bool
	// TLS configures https endpoints; nil uses the system's roots.
	TLS *tls.Config

	// RecordFile, if set, receives every request and response. It must not exist.
	RecordFile string
	// Progress, if set, receives one line per second.
	Progress io.Writer
	// Retries, if set, tracks the submissions that are being retried.
	Retries *RetryTracker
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
		SizeOptions:         SizeOptions{LeafPaddingBytes: 60_000},
		DuplicateShare:      0.05,
		TailingMonitors:     2,
		BulkConnections:     1,
		Pollers:             2,
		PollInterval:        time.Second,
		ProbeRate:           50,
		AttemptTimeout:      2 * time.Second,
		RetryTimeout:        time.Minute,
		DrainTimeout:        10 * time.Second,
	}
}

func (options *Options) hasSubmissions() bool { return options.Rate > 0 || options.Connections > 0 }

// newRun validates options and opens the test CA.
func newRun(options Options) (*run, error) {
	if err := options.checkRanges(); err != nil {
		return nil, err
	}
	logs, err := options.selectLogs()
	if err != nil {
		return nil, err
	}
	if options.Seed == 0 {
		options.Seed = 1 + rand.Uint64N(1<<53-1) // exact as a JSON number
	}
	r := &run{
		options: options, logs: logs, statistics: newStatistics(logs), backoffs: make([]backoff, options.Instances),
		probeLimiter: rate.NewLimiter(rate.Limit(options.ProbeRate), 1),
	}
	if r.digests, err = newDigestCache(); err == nil && options.hasSubmissions() {
		r.issuers, err = openIssuers(options.Target.CADirectory)
	}
	return r, err
}

func (options *Options) checkRanges() error {
	const week = 7 * 24 * 3600
	for _, limit := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"rate", options.Rate, 0, 1e7},
		{"connections", float64(options.Connections), 0, maxPendingSubmissions},
		{"maximum pending submissions", float64(options.MaxPending), 0, maxPendingSubmissions},
		{"duration in seconds", options.Duration.Seconds(), 0, week - 2*3600},
		{"precertificate share", options.PrecertificateShare, 0, 1},
		{"old share", options.OldShare, 0, 1},
		{"large leaf share", options.LargeLeafShare, 0, 1},
		{"leaf padding in bytes", float64(options.LeafPaddingBytes), 0, maxPaddingBytes},
		{"new issuer share", options.NewIssuerShare, 0, 1},
		{"issuer padding in bytes", float64(options.IssuerPaddingBytes), 0, maxPaddingBytes},
		{"duplicate share", options.DuplicateShare, 0, 1},
		{"invalid share", options.InvalidShare, 0, 1},
		{"duplicate share plus invalid share", options.DuplicateShare + options.InvalidShare, 0, 1},
		{"tailing monitors", float64(options.TailingMonitors), 0, 1e5},
		{"bulk monitors", float64(options.BulkMonitors), 0, 1e5},
		{"bulk connections", float64(options.BulkConnections), 1, 1e3},
		{"pollers", float64(options.Pollers), 0, 1e5},
		{"stalled connections", float64(options.StalledConnections), 0, 1e5},
		{"bulk rate", options.BulkRate, 0, 1e9},
		{"probe rate", options.ProbeRate, 0, 1e5},
		{"poll interval in seconds", options.PollInterval.Seconds(), 0.001, 3600},
		{"attempt timeout in seconds", options.AttemptTimeout.Seconds(), 0.001, 3600},
		{"instances", float64(options.Instances), 0, 1e4},
		{"seconds until a submission is abandoned", options.AbandonAfter.Seconds(), 0, week},
		{"retry timeout in seconds", options.RetryTimeout.Seconds(), 0, week},
		{"drain timeout in seconds", options.DrainTimeout.Seconds(), 0, 3600},
	} {
		if inRange := limit.value >= limit.minimum && limit.value <= limit.maximum; !inRange {
			return fmt.Errorf("%s is %g, expected %g to %g", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	if keyMixes[options.KeyMix] == nil {
		return fmt.Errorf("key mix is %q, expected rsa2048, p256, p384 or mix", options.KeyMix)
	}
	return nil
}

func (options *Options) selectLogs() ([]history.Log, error) {
	logs := options.Target.Logs
	if len(options.Shards) > 0 {
		logs = nil
		for _, name := range options.Shards {
			index := slices.IndexFunc(options.Target.Logs, func(log history.Log) bool { return log.Name == name })
			if index < 0 {
				return nil, fmt.Errorf("the target has no shard named %q", name)
			}
			logs = append(logs, options.Target.Logs[index])
		}
	}
	if len(logs) == 0 {
		return nil, errors.New("the target has no shards")
	}
	for _, log := range logs {
		if log.NotAfterLimit.Sub(log.NotAfterStart) < time.Minute {
			return nil, fmt.Errorf("shard %q: NotAfter range from %s to %s is shorter than a minute",
				log.Name, log.NotAfterStart.Format(time.RFC3339), log.NotAfterLimit.Format(time.RFC3339))
		}
	}
	return logs, nil
}

// checkEndpoints validates what traffic needs and a corpus does not.
func checkEndpoints(logs []history.Log) error {
	for _, log := range logs {
		if expected := max(1, len(logs[0].Endpoints)); len(log.Endpoints) != expected {
			return fmt.Errorf("shard %q has %d submission prefixes, expected %d", log.Name, len(log.Endpoints), expected)
		}
		for _, endpoint := range log.Endpoints {
			for _, prefix := range []string{endpoint.SubmissionPrefix, endpoint.MonitoringPrefix} {
				if parsed, err := url.Parse(prefix); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
					return fmt.Errorf("shard %q: prefix %q is not an http or https URL", log.Name, prefix)
				}
			}
		}
		if _, err := x509.ParsePKIXPublicKey(log.PublicKey); err != nil {
			return fmt.Errorf("shard %q: public key: %w", log.Name, err)
		}
	}
	return nil
}
