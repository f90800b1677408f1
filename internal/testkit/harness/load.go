package harness

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// Load is recorded traffic that runs in the harness's process.
type Load struct {
	recordFile string
	cancel     context.CancelFunc
	done       chan struct{}
	report     *load.Report // set before done is closed
	err        error
}

// NewLoadOptions returns the workload of fault tests: rate submissions per
// second with duplicates, monitors and checkpoint probes, until it is stopped.
func NewLoadOptions(rate float64) load.Options {
	options := load.DefaultOptions()
	options.Rate = rate
	options.Duration = 0
	options.KeyMix = "p256"
	options.PollInterval = 200 * time.Millisecond
	return options
}

// StartLoad sends traffic to all nodes and returns once its schedule has started.
// It sets options.Target, options.RecordFile and a nil options.TLS.
func (cluster *Cluster) StartLoad(ctx context.Context, options load.Options) (*Load, error) {
	ctx, cancel := context.WithCancel(ctx)
	started := make(chan struct{})
	options.Target, options.TLS = cluster.Target, cmp.Or(options.TLS, cluster.clientTLS)
	options.RecordFile = filepath.Join(cluster.Directory, fmt.Sprintf("load-%d.record", len(cluster.loads)))
	options.OnStart = func(time.Time) { close(started) }
	traffic := &Load{recordFile: options.RecordFile, cancel: cancel, done: make(chan struct{})}
	cluster.loads = append(cluster.loads, traffic)
	go func() {
		defer close(traffic.done)
		traffic.report, traffic.err = load.Run(ctx, options)
	}()
	select {
	case <-started:
		return traffic, nil
	case <-traffic.done:
		return traffic, traffic.err
	}
}

// RunLoad is StartLoad followed by Wait.
func (cluster *Cluster) RunLoad(ctx context.Context, options load.Options) (*load.Report, error) {
	traffic, err := cluster.StartLoad(ctx, options)
	if err != nil {
		return nil, err
	}
	return traffic.Wait()
}

// Wait returns the report once the schedule and the pending submissions have ended.
func (traffic *Load) Wait() (*load.Report, error) {
	<-traffic.done
	return traffic.report, traffic.err
}

// Stop ends the schedule and calls Wait.
func (traffic *Load) Stop() (*load.Report, error) {
	traffic.cancel()
	return traffic.Wait()
}

// ForEachEvent visits the record of a load that has ended.
func (traffic *Load) ForEachEvent(visit func(*history.Event) error) error {
	reader, err := history.OpenRecord(traffic.recordFile, new(history.Header))
	if err != nil {
		return err
	}
	defer reader.Close()
	return reader.ForEach(visit)
}

// VerifyHistory stops all load and checks every record against the final tree.
// Each valid submission must have received a receipt, and no write gap may
// exceed maxWriteGap unless that is zero.
func (cluster *Cluster) VerifyHistory(ctx context.Context, maxWriteGap time.Duration) (*history.Result, error) {
	options := history.VerifyOptions{MaxWriteGap: maxWriteGap, TLS: cluster.clientTLS}
	for _, traffic := range cluster.loads {
		if _, err := traffic.Stop(); err != nil {
			return nil, err
		}
		options.RecordFiles = append(options.RecordFiles, traffic.recordFile)
	}
	result, err := history.Verify(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := result.Err(); err != nil {
		return nil, err
	}
	if result.Unanswered > 0 {
		return nil, fmt.Errorf("%d valid submissions received no receipt despite retries", result.Unanswered)
	}
	if err := cluster.verifyReceipts(ctx); err != nil {
		return nil, err
	}
	return result, nil
}
