package load

import "github.com/spf13/pflag"

// AddLeafFlags defines the flags that determine new leaves.
func (options *Options) AddLeafFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&options.Shards, "shards", nil, "shard `names` in Zipf rank order (default all)")
	flags.Uint64Var(&options.Seed, "seed", 0, "workload seed (default random)")
	flags.StringVar(&options.KeyMix, "key-mix", options.KeyMix, "issuer keys: rsa2048, p256, p384 or mix")
	flags.Float64Var(&options.PrecertificateShare, "precertificate-share", options.PrecertificateShare, "fraction of new leaves that are precertificates")
	flags.Float64Var(&options.OldShare, "old-share", 0, "fraction of new leaves with a NotBefore 60 days ago")
	options.AddSizeFlags(flags)
}

// AddTrafficFlags defines the flags for the other submissions, the readers and the clients' behavior.
func (options *Options) AddTrafficFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&options.DuplicateShare, "duplicate-share", options.DuplicateShare, "fraction of submissions that repeat an earlier leaf")
	flags.Float64Var(&options.InvalidShare, "invalid-share", 0, "fraction of submissions with a bad signature or truncated DER")
	flags.IntVar(&options.TailingMonitors, "tailing-monitors", options.TailingMonitors, "monitors that download new entries")
	flags.IntVar(&options.BulkMonitors, "bulk-monitors", 0, "monitors that download a whole shard repeatedly, from different offsets")
	flags.IntVar(&options.BulkConnections, "bulk-connections", options.BulkConnections, "concurrent requests of each bulk monitor")
	flags.Float64Var(&options.BulkRate, "bulk-rate", 0, "entries per second of each bulk monitor; 0 is unlimited")
	flags.IntVar(&options.Pollers, "pollers", options.Pollers, "clients that read only checkpoints")
	flags.DurationVar(&options.PollInterval, "poll-interval", options.PollInterval, "period of tailing monitors and pollers")
	flags.Float64Var(&options.ProbeRate, "probe-rate", options.ProbeRate, "maximum checkpoint reads per second that directly follow a receipt on another endpoint")
	flags.IntVar(&options.StalledConnections, "stalled-connections", 0, "connections held open in the middle of a request or response")
	flags.DurationVar(&options.AttemptTimeout, "attempt-timeout", options.AttemptTimeout, "when an unanswered attempt moves to the next endpoint")
	flags.DurationVar(&options.RetryTimeout, "retry-timeout", options.RetryTimeout, "how long a submission is retried")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", options.DrainTimeout, "how long to wait for pending submissions at the end")
	flags.IntVar(&options.Instances, "instances", 0, "CA instances that each keep 100 idle connections and one backoff; 0 shares one pool without that limit")
	flags.DurationVar(&options.AbandonAfter, "abandon-after", 0, "when a submission without a receipt is abandoned, and its connection closed; 0 is never")
	flags.BoolVar(&options.HTTP2, "http2", false, "speak HTTP/2 instead of HTTP/1.1; without TLS, by prior knowledge")
	flags.BoolVar(&options.FollowWeights, "follow-weights", true, "split the traffic by the weights that the endpoints' health checks announce, instead of equally")
}
