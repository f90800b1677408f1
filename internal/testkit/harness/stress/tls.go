package stress

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// reconnectionPeriod is how long traffic continues after the sequencer has failed.
const reconnectionPeriod = 5 * time.Second

// MeasureTLS submits over HTTP/1.1, first in plain text and then to the nodes' own
// TLS listeners, and then kills and pauses the sequencer. Every handshake is a full
// one, with a P-256 certificate.
func (b *Benchmark) MeasureTLS(ctx context.Context) error {
	if err := b.measureSteadyState(ctx, "plain"); err != nil {
		return err
	}
	if err := b.enableTLS(ctx); err != nil {
		return err
	}
	if err := b.measureSteadyState(ctx, "TLS"); err != nil {
		return err
	}
	killed, err := b.measureReconnection(ctx, "kill", func(node *harness.Node) error { return harness.KillNodes(node) })
	if err != nil {
		return err
	}
	if err := b.startNode(ctx, killed); err != nil {
		return err
	}
	paused, err := b.measureReconnection(ctx, "pause", func(node *harness.Node) error { return node.Process().Pause() })
	if err != nil {
		return err
	}
	return errors.Join(paused.Process().Resume(), harness.WaitUntilReady(ctx, b.Cluster.Nodes...))
}

func (b *Benchmark) measureSteadyState(ctx context.Context, name string) error {
	// A restarted node must first rebuild its tables for the issuer keys.
	if _, err := b.fillLog(ctx, int(b.Rate*healthyPeriod.Seconds())); err != nil {
		return err
	}
	options := b.newWorkload("p256", b.Rate)
	if err := b.writeCorpus(ctx, &options, countLeaves(options)); err != nil {
		return err
	}
	result, err := b.runPhase(ctx, options, b.saveProfile)
	if err != nil {
		return err
	}
	if result.Receipts != result.Submissions {
		return fmt.Errorf("%s: %d of %d submissions received a receipt", name, result.Receipts, result.Submissions)
	}
	fmt.Fprintf(b.Output, "%s: %s, CPU %.0f us per receipt\n", name, formatLatency(result.Latency), result.computeMicrosecondsPerRequest())
	return nil
}

// measureReconnection applies fail to the sequencer under load, and returns that node.
func (b *Benchmark) measureReconnection(ctx context.Context, name string, fail func(*harness.Node) error) (*harness.Node, error) {
	options := b.newWorkload("p256", b.Rate)
	options.Duration, options.AttemptTimeout = healthyPeriod+reconnectionPeriod, load.ReceiptDeadline
	var handshakeCount atomic.Int64
	options.TLS = b.clientTLS.Clone()
	options.TLS.VerifyConnection = func(tls.ConnectionState) error {
		handshakeCount.Add(1)
		return nil
	}
	if err := b.writeCorpus(ctx, &options, countLeaves(options)); err != nil {
		return nil, err
	}
	traffic, err := b.Cluster.StartLoad(ctx, options)
	if err != nil {
		return nil, err
	}
	wait.Sleep(ctx, healthyPeriod)
	sequencer, err := harness.FindSequencer(ctx, b.Cluster.Nodes...)
	if err != nil {
		return nil, err
	}
	handshakeCount.Store(0)
	if err := fail(sequencer); err != nil {
		return nil, err
	}
	report, err := traffic.Wait()
	if err != nil {
		return nil, err
	}
	survivorLoss := 0.0
	for _, node := range b.Cluster.Exclude(sequencer) {
		survivorLoss = max(survivorLoss, report.Endpoints[node.Name].LostIssuanceSeconds)
	}
	fmt.Fprintf(b.Output, "%s: %d handshakes, write gap %.2f s, lost issuance %.3f s (survivors %.3f), p99 ms by second %v, send lag p99 %.0f ms\n",
		name, handshakeCount.Load(), report.LongestWriteGap.Seconds, report.LostIssuanceSeconds, survivorLoss,
		listP99(report.Summary, healthyPeriod), report.Generator.SendLag.P99)
	return sequencer, nil
}

// MeasureTLSStall pauses all nodes for b.Duration. Each attempt that times out closes its
// connection, and its retry needs a full handshake.
func (b *Benchmark) MeasureTLSStall(ctx context.Context) error {
	const observedPeriod = 15 * time.Second
	if err := b.enableTLS(ctx); err != nil {
		return err
	}
	options := b.newWorkload("p256", b.Rate)
	options.Duration, options.AttemptTimeout = healthyPeriod+b.Duration+observedPeriod, load.ReceiptDeadline
	options.RetryTimeout = attemptTimeout
	if err := b.writeCorpus(ctx, &options, countLeaves(options)); err != nil {
		return err
	}
	result, err := b.runPhase(ctx, options, func(ctx context.Context) (err error) {
		wait.Sleep(ctx, healthyPeriod)
		for _, node := range b.Cluster.Nodes {
			err = errors.Join(err, node.Process().Pause())
		}
		wait.Sleep(ctx, b.Duration)
		for _, node := range b.Cluster.Nodes {
			err = errors.Join(err, node.Process().Resume())
		}
		return err
	})
	if err != nil {
		return err
	}
	var lostPercents []int64
	for _, second := range result.Series[min(int((healthyPeriod+b.Duration).Seconds()), len(result.Series)):] {
		if second.Scheduled > 0 {
			lostPercents = append(lostPercents, 100*second.Lost/second.Scheduled)
		}
	}
	fmt.Fprintf(b.Output, "by second after the stall: percent without a receipt in time %v, p99 ms %v\n%d refusals, %d transport errors; %s\n",
		lostPercents, listP99(result.Summary, healthyPeriod+b.Duration), result.Refusals, result.TransportErrors, result.formatUsage())
	return nil
}

// enableTLS restarts the nodes with a self-signed certificate, which later workloads trust.
func (b *Benchmark) enableTLS(ctx context.Context) (err error) {
	path := filepath.Join(b.Cluster.Directory, "public.pem")
	if b.clientTLS, err = harness.WriteLoopbackCertificate(path); err != nil {
		return err
	}
	err = b.Cluster.EditConfigurations(func(node *config.Node) { node.PublicTLS = config.PublicTLS{CertificateFile: path, KeyFile: path} })
	if err != nil {
		return err
	}
	b.clientTLS.SessionTicketsDisabled = true
	endpoints := b.Cluster.Target.Logs[0].Endpoints
	for i := range endpoints {
		prefix := strings.Replace(endpoints[i].SubmissionPrefix, "http:", "https:", 1)
		endpoints[i].SubmissionPrefix, endpoints[i].MonitoringPrefix = prefix, prefix
	}
	return b.restartNodes(ctx)
}
