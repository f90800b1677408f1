package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// scrapeInterval is the period in which a node updates its lag gauges, so no peak is missed.
const scrapeInterval = time.Second

// RunWithEvidence restarts the cluster with a witness and a mirror, and scrapes every
// node's metrics while action runs. It prints each source's lag, and fails
// unless both sources are current at the end.
func RunWithEvidence(ctx context.Context, cluster *harness.Cluster, output io.Writer, action func(*harness.Cluster) error) error {
	if err := enableEvidence(ctx, cluster); err != nil {
		return fmt.Errorf("enable outside evidence: %w", err)
	}
	scrapeContext, stopScraping := context.WithCancel(ctx)
	var scrapers sync.WaitGroup
	samples := newLagSamples()
	for _, node := range cluster.Nodes {
		scrapers.Go(func() {
			for wait.Sleep(scrapeContext, scrapeInterval) {
				_ = samples.scrapeNode(scrapeContext, cluster, node) // action may have stopped the node.
			}
		})
	}
	err := action(cluster)
	stopScraping()
	scrapers.Wait()
	for _, source := range slices.Sorted(maps.Keys(samples.seconds)) {
		lags := slices.Sorted(slices.Values(samples.seconds[source]))
		fmt.Fprintf(output, "lag of the %s: p50/p99/max %.2f/%.2f/%.2f s in %d samples\n",
			source, lags[len(lags)/2], lags[len(lags)*99/100], slices.Max(lags), len(lags))
	}
	if err != nil {
		return err
	}
	return harness.WaitUntil(ctx, func() error { return checkSourcesAreCurrent(ctx, cluster) })
}

func enableEvidence(ctx context.Context, cluster *harness.Cluster) error {
	witness, _, witnessErr := cluster.StartWitness(ctx, "witness.test", harness.GenerateEd25519Key)
	mirror, _, mirrorErr := cluster.StartMirror(ctx)
	if err := errors.Join(witnessErr, mirrorErr); err != nil {
		return err
	}
	err := cluster.EditConfigurations(func(node *config.Node) {
		node.OutsideEvidence = config.OutsideEvidence{Witnesses: []config.Witness{witness}, Mirror: mirror}
	})
	// Unlike a rolling restart, a cold start leaves the shards spread over all nodes.
	if err := errors.Join(err, harness.KillNodes(cluster.Nodes...), harness.StartNodes(cluster.Nodes...)); err != nil {
		return err
	}
	if err := harness.WaitUntilReady(ctx, cluster.Nodes...); err != nil {
		return err
	}
	return harness.WaitUntil(ctx, func() error { return checkSourcesAreCurrent(ctx, cluster) })
}

// checkSourcesAreCurrent expects a healthy lag for each shard at the witness, the mirror and its generation record.
func checkSourcesAreCurrent(ctx context.Context, cluster *harness.Cluster) error {
	const sourceCount, maxLagSeconds = 3, 2
	samples := newLagSamples()
	for _, node := range cluster.Nodes {
		if err := samples.scrapeNode(ctx, cluster, node); err != nil {
			return err
		}
	}
	lags := slices.Concat(slices.Collect(maps.Values(samples.seconds))...)
	if expectedCount := sourceCount * len(cluster.Target.Logs); len(lags) != expectedCount || slices.Max(lags) >= maxLagSeconds {
		return fmt.Errorf("the sources lag by %v seconds, expected %d values under %d", samples.seconds, expectedCount, maxLagSeconds)
	}
	return nil
}

// lagSamples holds the values of tilelog_evidence_lag_seconds by source.
type lagSamples struct {
	mutex   sync.Mutex
	seconds map[string][]float64
}

func newLagSamples() *lagSamples { return &lagSamples{seconds: map[string][]float64{}} }

func fetchMetrics(ctx context.Context, cluster *harness.Cluster, node *harness.Node) (map[string]*dto.MetricFamily, error) {
	body, err := cluster.FetchBody(ctx, node.AdminURL+"/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(bytes.NewReader(body))
}

func (samples *lagSamples) scrapeNode(ctx context.Context, cluster *harness.Cluster, node *harness.Node) error {
	families, err := fetchMetrics(ctx, cluster, node)
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	for _, metric := range families["tilelog_evidence_lag_seconds"].GetMetric() {
		for _, label := range metric.GetLabel() {
			if source := label.GetValue(); label.GetName() == "source" {
				samples.seconds[source] = append(samples.seconds[source], metric.GetGauge().GetValue())
			}
		}
	}
	return err
}
