package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/history"
)

// normalLatency is the longest request that counts as normal service.
const normalLatency = 500 * time.Millisecond

// StallOptions configures MeasureStall. The load runs for WarmUp before the stall, and for Observation after it.
type StallOptions struct {
	Rate                       float64
	WarmUp, Stall, Observation time.Duration
}

// StallReport gives times from the stall's end.
type StallReport struct {
	// LastFailure is the end of the last request that failed, and LastDelay of the last that exceeded normalLatency.
	LastFailure, LastDelay time.Duration
	LostIssuanceSeconds    float64
}

// String formats the report as one line.
func (report StallReport) String() string {
	return fmt.Sprintf("last failed request %.2f s and last request over %s %.2f s after the stall; %.2f lost issuance seconds",
		report.LastFailure.Seconds(), normalLatency, report.LastDelay.Seconds(), report.LostIssuanceSeconds)
}

// MeasureStall pauses all nodes at once under load.
func MeasureStall(ctx context.Context, cluster *harness.Cluster, options StallOptions) (report StallReport, err error) {
	loadOptions := harness.NewLoadOptions(options.Rate)
	loadOptions.Duration = options.WarmUp + options.Stall + options.Observation
	traffic, err := cluster.StartLoad(ctx, loadOptions)
	if err != nil {
		return report, err
	}
	wait.Sleep(ctx, options.WarmUp)
	for _, node := range cluster.Nodes {
		err = errors.Join(err, node.Process().Pause())
	}
	wait.Sleep(ctx, options.Stall)
	for _, node := range cluster.Nodes {
		err = errors.Join(err, node.Process().Resume())
	}
	resumeTime := time.Now()
	result, loadErr := traffic.Wait()
	if err := errors.Join(err, loadErr); err != nil {
		return report, err
	}
	report.LostIssuanceSeconds = result.LostIssuanceSeconds
	err = traffic.ForEachEvent(func(event *history.Event) error {
		elapsed := result.Start.Add(event.End).Sub(resumeTime)
		// The end of the load cancels the pending reads, which then have no status.
		if event.Status >= 500 || event.Kind == history.KindSubmission && event.Receipt == nil {
			report.LastFailure = max(report.LastFailure, elapsed)
		}
		if event.End-event.Start > normalLatency {
			report.LastDelay = max(report.LastDelay, elapsed)
		}
		return nil
	})
	return report, err
}
