package stress

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// OverloadOptions configures MeasureOverload.
type OverloadOptions struct {
	// CapacityEntries are submitted in a closed loop to measure the capacity.
	CapacityEntries int
	// Factor times the capacity is the offered rate of new entries.
	Factor float64
}

// MeasureOverload measures the capacity for P-384 issuers and the cost of a
// refusal, and then offers a multiple of that capacity without retries. Of the new
// entries, 10% are precertificates, which should all fit, 40% certificates and 50% old.
func (b *Benchmark) MeasureOverload(ctx context.Context, overload OverloadOptions) (err error) {
	var saturation load.Options
	var saturated phase
	// The first phase only builds the nodes' tables for the issuer keys.
	for _, entryCount := range []int{overload.CapacityEntries / 8, overload.CapacityEntries} {
		if saturation, err = b.newSaturation(ctx, "p384", entryCount); err != nil {
			return err
		}
		if saturated, err = b.runPhase(ctx, saturation); err != nil {
			return err
		}
	}
	refusalCost, err := b.measureRefusalCost(ctx, saturation)
	if err != nil {
		return err
	}
	capacity, receiptCost := saturated.ReceiptsPerSecond, saturated.computeMicrosecondsPerRequest()
	fmt.Fprintf(b.Output, "capacity %.0f/s; CPU %.0f us per receipt, %.0f us per refusal\n", capacity, receiptCost, refusalCost)

	const duplicateShare = 0.05
	options := b.newWorkload("p384", overload.Factor*capacity/(1-duplicateShare))
	options.OldShare, options.PrecertificateShare, options.DuplicateShare, options.RetryTimeout = 0.5, 0.2, duplicateShare, 0
	if err := b.writeCorpus(ctx, &options, countLeaves(options)); err != nil {
		return err
	}
	result, err := b.runPhase(ctx, options, b.saveProfile)
	if err != nil {
		return err
	}
	// remaining*receiptCost + (offered-remaining)*refusalCost = capacity*receiptCost.
	offered := float64(result.Submissions) / result.Seconds
	remaining := (capacity*receiptCost - offered*refusalCost) / (receiptCost - refusalCost)
	fmt.Fprintf(b.Output, "offered %.0f/s, served %.0f/s: %.0f%% of the %.0f/s left after refusals\n",
		offered, result.ReceiptsPerSecond, 100*result.ReceiptsPerSecond/remaining, remaining)
	for _, name := range history.ClassNames[:history.ClassInvalid] {
		class := result.Classes[name]
		fmt.Fprintf(b.Output, "%s: %.1f%% served, p99 %.0f ms\n", name, 100*float64(class.Receipts)/float64(class.Submissions), class.Latency.P99)
	}
	precertificates := result.Classes[history.ClassNames[history.ClassPrecertificate]]
	fmt.Fprintf(b.Output, "precertificate p99 ms by second: %v\n", listP99(precertificates, 0))
	fmt.Fprintf(b.Output, "attempts: %s, %d transport errors\n%s\n", formatLatency(result.AttemptLatency), result.TransportErrors, result.formatUsage())
	return nil
}

// measureRefusalCost sends the corpus of options to the second shard, which reads
// and parses each request, as for shedding, and then rejects its NotAfter.
func (b *Benchmark) measureRefusalCost(ctx context.Context, options load.Options) (microseconds float64, err error) {
	logs := slices.Clone(options.Target.Logs)
	logs[0].Endpoints, options.Target.Logs = logs[1].Endpoints, logs
	var result phase
	result.Usage, err = scenario.MeasureUsage(b.Cluster, func() (err error) {
		result.Report, err = load.Run(ctx, options)
		return err
	})
	if err != nil {
		return 0, err
	}
	if result.FinalErrors != result.Submissions || !strings.Contains(result.FirstError, "not_after_out_of_range") {
		return 0, fmt.Errorf("shard %s rejected %d of %d submissions with %q, expected all for their NotAfter",
			logs[1].Name, result.FinalErrors, result.Submissions, result.FirstError)
	}
	return result.computeMicrosecondsPerRequest(), nil
}
