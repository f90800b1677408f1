package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/metadata"
)

// rootsInterval is long because a get-roots response can exceed 1 MB.
const rootsInterval = time.Minute

// MonitorOptions configures a Monitor.
type MonitorOptions struct {
	// MaxAge is the age above which a checkpoint is stale.
	MaxAge time.Duration
	// StateDirectory, if set, keeps the latest checkpoint and any conflict across runs.
	StateDirectory string
	// SkipsExternalPrefix limits a set with node URLs to those.
	SkipsExternalPrefix bool
	Registerer          prometheus.Registerer
	Logger              *slog.Logger
}

// Monitor verifies that all addresses of one log show the same append-only tree.
type Monitor struct {
	options MonitorOptions
	history *history

	checks            *prometheus.CounterVec
	up, checkpointAge *prometheus.GaugeVec
}

// NewMonitor reads the log's saved state and registers its metrics.
func NewMonitor(log *ct.Log, options MonitorOptions) (*Monitor, error) {
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"origin": log.Origin}, options.Registerer))
	m := &Monitor{
		options: options,
		checks: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tilelog_monitor_checks_total", Help: "Checks by result: success or failure.",
		}, []string{"url", "check", "result"}),
		up: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tilelog_monitor_up", Help: "1 if the latest check succeeded.",
		}, []string{"url", "check"}),
		checkpointAge: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tilelog_monitor_checkpoint_age_seconds", Help: "Age of the latest checkpoint when it was read.",
		}, []string{"url"}),
		history: &history{
			log: log, directory: options.StateDirectory, logger: options.Logger,
			treeSize: factory.NewGauge(prometheus.GaugeOpts{Name: "tilelog_monitor_tree_size", Help: "Largest verified tree size."}),
			inconsistent: factory.NewGauge(prometheus.GaugeOpts{
				Name: "tilelog_monitor_inconsistent", Help: "1 once the log has signed two conflicting checkpoints.",
			}),
		},
	}
	return m, m.history.loadState()
}

// Endpoint checks one address of a monitored log. Endpoints may run concurrently.
type Endpoint struct {
	monitor *Monitor
	log     Log
	source  staticlog.Source
	// statusMutex guards log.Status and log.isNotCreated, which follow the latest metadata.
	statusMutex sync.Mutex

	// isExternal means a monitoring prefix beside the nodes' URLs, such as a CDN. It has no submission API.
	isExternal bool

	isFailing     map[string]bool
	nextRootsTime time.Time
}

// AddEndpoint returns the checker of log, which has the monitor's key and origin.
func (m *Monitor) AddEndpoint(log Log) (*Endpoint, error) {
	source, err := staticlog.Open(log.MonitoringURL)
	return &Endpoint{monitor: m, log: log, source: source, isFailing: map[string]bool{}}, err
}

func (e *Endpoint) setStatus(status metadata.Status) {
	e.statusMutex.Lock()
	defer e.statusMutex.Unlock()
	e.log.Status, e.log.isNotCreated = status, false
}

func (e *Endpoint) isActive() bool {
	e.statusMutex.Lock()
	defer e.statusMutex.Unlock()
	return e.log.Status == metadata.Active
}

// URL returns the monitoring prefix.
func (e *Endpoint) URL() string { return e.log.MonitoringURL }

// Run starts a round every interval, or after a longer Retry-After, until ctx ends, and then withdraws the endpoint's gauges.
func (e *Endpoint) Run(ctx context.Context, interval time.Duration) {
	for limiter := rate.NewLimiter(rate.Every(interval), 1); limiter.Wait(ctx) == nil; {
		_, err := e.RunChecks(ctx) // Each failure is counted and logged.
		wait.Sleep(ctx, min(httpclient.GetRetryAfter(err), httpclient.MaxRetryAfter))
	}
	e.monitor.up.DeletePartialMatch(prometheus.Labels{"url": e.URL()})
	e.monitor.checkpointAge.DeleteLabelValues(e.URL())
}

// RunChecks runs one round, and returns its failures.
func (e *Endpoint) RunChecks(ctx context.Context) (checkpoint ct.Checkpoint, _ error) {
	err := e.runCheck(ctx, "checkpoint", func(ctx context.Context) error {
		signedNote, err := sendRequest(ctx, http.MethodGet, e.log.MonitoringURL+ct.CheckpointPath, nil)
		if err == nil {
			checkpoint, err = e.log.VerifyCheckpoint(signedNote)
		}
		return err
	})
	if err == nil {
		err = errors.Join(
			e.runCheck(ctx, "freshness", func(context.Context) error { return e.checkFreshness(checkpoint) }),
			e.checkConsistency(ctx, checkpoint),
			e.runCheck(ctx, "tiles", func(ctx context.Context) error { return e.checkNewestTiles(ctx, checkpoint) }))
	}
	if !e.isActive() || e.isExternal {
		e.monitor.up.DeleteLabelValues(e.URL(), "get-roots")
	} else if e.isFailing["get-roots"] || time.Now().After(e.nextRootsTime) {
		e.nextRootsTime = time.Now().Add(rootsInterval)
		err = errors.Join(err, e.runCheck(ctx, "get-roots", func(ctx context.Context) error {
			_, err := sendRequest(ctx, http.MethodGet, e.log.SubmissionURL+"ct/v1/get-roots", nil)
			return err
		}))
	}
	return checkpoint, err
}

func (e *Endpoint) checkConsistency(ctx context.Context, checkpoint ct.Checkpoint) error {
	return e.runCheck(ctx, "consistency", func(ctx context.Context) error { return e.monitor.history.addView(ctx, view{checkpoint, e.source}) })
}

func (e *Endpoint) hasFailingCheck() bool {
	return slices.Contains(slices.Collect(maps.Values(e.isFailing)), true)
}

// runCheck counts the result, and logs it if it has changed.
func (e *Endpoint) runCheck(ctx context.Context, name string, check func(context.Context) error) error {
	checkContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := check(checkContext)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	m, url := e.monitor, e.log.MonitoringURL
	wasFailing := e.isFailing[name]
	e.isFailing[name] = err != nil
	if err == nil {
		m.checks.WithLabelValues(url, name, "success").Inc()
		m.up.WithLabelValues(url, name).Set(1)
		if wasFailing {
			m.options.Logger.Info("check succeeds again", "url", url, "check", name)
		}
		return nil
	}
	m.checks.WithLabelValues(url, name, "failure").Inc()
	if e.awaitsCreation(err) {
		m.up.DeleteLabelValues(url, name)
	} else {
		m.up.WithLabelValues(url, name).Set(0)
	}
	if !wasFailing {
		m.options.Logger.Warn("check fails", "url", url, "check", name, "error", err)
	}
	return fmt.Errorf("%s: %s: %w", url, name, err)
}

// awaitsCreation reports whether err is expected before the shard's creation, of which an external prefix does not know.
// A shard that has served a checkpoint and is no longer created has lost its data.
func (e *Endpoint) awaitsCreation(err error) bool {
	e.statusMutex.Lock()
	defer e.statusMutex.Unlock()
	return (isNotCreated(err) || e.log.isNotCreated && e.log.MonitoringURL == e.log.externalMonitoringURL) && !e.monitor.history.hasCheckpoint()
}

// checkFreshness lets a read-only log stop signing.
func (e *Endpoint) checkFreshness(checkpoint ct.Checkpoint) error {
	age, maxAge := time.Since(checkpoint.Timestamp.Time()), e.monitor.options.MaxAge
	e.monitor.checkpointAge.WithLabelValues(e.log.MonitoringURL).Set(age.Seconds())
	if age.Abs() > maxAge && e.isActive() {
		return fmt.Errorf("the checkpoint's age is %v, expected at most %v in either direction", age.Round(time.Millisecond), maxAge)
	}
	return nil
}

func (e *Endpoint) checkNewestTiles(ctx context.Context, checkpoint ct.Checkpoint) error {
	var damage atomic.Pointer[staticlog.ObjectError]
	tree, err := staticlog.OpenTree(ctx, e.source, checkpoint.TreeHead, damage.Store)
	if err == nil && tree.Size > 0 {
		_, _, err = tree.ReadEntries(ctx, uint64(tree.Size-1)/ct.TileWidth)
	}
	if damaged := damage.Load(); damaged != nil {
		return damaged
	}
	return err
}
