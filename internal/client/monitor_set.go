package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
)

// defaultCatalogInterval is how soon the monitor notices a new or retired shard.
const defaultCatalogInterval = time.Minute

// MonitorSet has one Monitor for each origin that a catalog has ever listed.
type MonitorSet struct {
	source          CatalogSource
	options         MonitorOptions
	origins         map[string][]*Endpoint
	catalogInterval time.Duration
}

// NewMonitorSet performs no I/O.
func NewMonitorSet(source CatalogSource, options MonitorOptions) *MonitorSet {
	return &MonitorSet{source: source, options: options, origins: map[string][]*Endpoint{}, catalogInterval: defaultCatalogInterval}
}

// addLogs returns the new endpoints. A known origin keeps its first key, and follows the status and the external prefix declared with that key.
func (s *MonitorSet) addLogs(catalog Catalog) (endpoints []*Endpoint, err error) {
	for _, log := range catalog.Logs {
		known := s.origins[log.Origin]
		if known == nil {
			if known, err = s.createEndpoints(log); err != nil {
				return nil, err
			}
			endpoints = append(endpoints, known...)
		} else if known[0].log.ID != log.ID {
			continue
		}
		if len(s.source.NodeURLs) > 0 && !s.options.SkipsExternalPrefix {
			known = slices.DeleteFunc(slices.Clone(known), func(e *Endpoint) bool { return e.isExternal && e.URL() != log.externalMonitoringURL })
			if log.externalMonitoringURL != "" && !slices.ContainsFunc(known, func(e *Endpoint) bool { return e.URL() == log.externalMonitoringURL }) {
				log.MonitoringURL = log.externalMonitoringURL
				external, err := known[0].monitor.AddEndpoint(log)
				if err != nil {
					return nil, err
				}
				external.isExternal = true
				endpoints, known = append(endpoints, external), append(known, external)
			}
		}
		for _, endpoint := range known {
			if !log.isStatusAssumed {
				endpoint.setStatus(log.Status)
			}
		}
		s.origins[log.Origin] = known
	}
	return endpoints, nil
}

// createEndpoints returns one endpoint for each node URL, or else the log's own, of a new monitor.
func (s *MonitorSet) createEndpoints(log Log) (endpoints []*Endpoint, _ error) {
	monitor, err := NewMonitor(log.Log, s.options)
	if err != nil {
		return nil, err
	}
	for i := range max(1, len(s.source.NodeURLs)) {
		if len(s.source.NodeURLs) > 0 {
			log = log.ViaNode(s.source.NodeURLs[i])
		}
		endpoint, err := monitor.AddEndpoint(log)
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, nil
}

// RunOnce runs one round, writes a line for each endpoint that passes, and returns the failures.
func (s *MonitorSet) RunOnce(ctx context.Context, output io.Writer) error {
	catalog, err := s.source.readMergedCatalog(ctx)
	if err != nil {
		return err
	}
	endpoints, err := s.addLogs(catalog)
	if err != nil {
		return err
	}
	lines, errs := make([]string, len(endpoints)), make([]error, len(endpoints))
	checkpoints := make([]ct.Checkpoint, len(endpoints))
	var rounds sync.WaitGroup
	for i, endpoint := range endpoints {
		rounds.Go(func() {
			checkpoint, err := endpoint.RunChecks(ctx)
			checkpoints[i], errs[i] = checkpoint, err
			if err == nil {
				lines[i] = formatSuccess(endpoint, checkpoint)
			} else if endpoint.awaitsCreation(err) {
				lines[i], errs[i] = fmt.Sprintf("not created %s\n", endpoint.URL()), nil
			}
		})
	}
	rounds.Wait()
	// Another endpoint may since have served the saved tree, whose tiles decide the comparison.
	for i, endpoint := range endpoints {
		if errors.Is(errs[i], errBehindSaved) {
			if err := endpoint.checkConsistency(ctx, checkpoints[i]); errors.Is(err, ErrInconsistent) {
				errs[i] = err
			} else if !endpoint.hasFailingCheck() {
				lines[i], errs[i] = formatSuccess(endpoint, checkpoints[i]), nil
			}
		}
	}
	_, err = io.WriteString(output, strings.Join(lines, ""))
	return errors.Join(errors.Join(errs...), catalog.Unreadable, err)
}

func formatSuccess(endpoint *Endpoint, checkpoint ct.Checkpoint) string {
	return fmt.Sprintf("ok %s tree size %d\n", endpoint.URL(), checkpoint.Size)
}

// Run starts a round every interval until ctx ends. It adds new logs, and stops checking those
// while their metadata declares them inactive. A log that only disappears from the list is still checked.
func (s *MonitorSet) Run(ctx context.Context, interval time.Duration) error {
	isComplete := promauto.With(s.options.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "tilelog_monitor_metadata_up", Help: "1 if the metadata of every listed log was readable at the latest attempt.",
	})
	runsByOrigin := map[string]*endpointRun{}
	for ctx.Err() == nil {
		catalog, err := s.source.readMergedCatalog(ctx)
		delay := s.catalogInterval
		if err := errors.Join(err, catalog.Unreadable); err != nil {
			s.options.Logger.Warn("metadata is unreadable", "error", err)
			isComplete.Set(0)
			delay = max(min(delay, interval), min(httpclient.GetRetryAfter(err), httpclient.MaxRetryAfter))
		} else {
			isComplete.Set(1)
		}
		if _, err := s.addLogs(catalog); err != nil {
			return err
		}
		for _, log := range catalog.Logs {
			if run := runsByOrigin[log.Origin]; run == nil || !slices.Equal(run.endpoints, s.origins[log.Origin]) {
				run.stop()
				runsByOrigin[log.Origin] = startEndpoints(ctx, s.origins[log.Origin], interval)
			}
		}
		for _, origin := range catalog.InactiveOrigins {
			runsByOrigin[origin].stop()
			delete(runsByOrigin, origin)
		}
		wait.Sleep(ctx, delay)
	}
	return nil
}

// endpointRun is the running endpoints of one origin.
type endpointRun struct {
	endpoints []*Endpoint
	cancel    context.CancelFunc
	group     sync.WaitGroup
}

func startEndpoints(ctx context.Context, endpoints []*Endpoint, interval time.Duration) *endpointRun {
	ctx, cancel := context.WithCancel(ctx)
	run := &endpointRun{endpoints: endpoints, cancel: cancel}
	for _, endpoint := range endpoints {
		run.group.Go(func() { endpoint.Run(ctx, interval) })
	}
	return run
}

// stop waits for the endpoints. It accepts nil.
func (r *endpointRun) stop() {
	if r != nil {
		r.cancel()
		r.group.Wait()
	}
}
