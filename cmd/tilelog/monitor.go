package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/client"
	"navarretrust.example/tilelog/internal/wait"
)

// catalogInterval is how soon the monitor notices a new shard.
const catalogInterval = time.Minute

// monitorSet has one client.Monitor for each origin that the catalog has ever listed.
type monitorSet struct {
	logs    *catalogFlags
	options client.MonitorOptions
	origins map[string]bool
}

// getDefaultStateDirectory returns "" for a user without a home directory.
func getDefaultStateDirectory() string {
	if stateHome := os.Getenv("XDG_STATE_HOME"); stateHome != "" {
		return filepath.Join(stateHome, "tilelog", "monitor")
	}
	if home, err := os.UserHomeDir(); err == nil {
		return filepath.Join(home, ".local", "state", "tilelog", "monitor")
	}
	return ""
}

func newMonitorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "monitor",
		Short: "Keep verifying a log's consistency, freshness and availability from outside",
		Long:  "Keep verifying a log's consistency, freshness and availability from outside.\nRepeat --url to compare several nodes.",
		Args:  cobra.NoArgs,
	}
	registry := prometheus.NewRegistry()
	set := &monitorSet{logs: addCatalogFlags(command), options: client.MonitorOptions{Registerer: registry, Logger: slog.Default()}, origins: map[string]bool{}}
	flags := command.Flags()
	flags.DurationVar(&set.options.MaxAge, "max-age", time.Minute, "age above which a checkpoint is stale")
	flags.StringVar(&set.options.StateDirectory, "state-directory", getDefaultStateDirectory(),
		"`directory` that keeps verified checkpoints and conflicts across runs; \"\" keeps none")
	interval := flags.Duration("interval", 10*time.Second, "time between rounds")
	address := flags.String("listen", "127.0.0.1:8399", "`host:port` that serves /metrics")
	runsOnce := flags.Bool("once", false, "run one round; the exit status is 1 if a check fails")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *interval <= 0 || set.options.MaxAge <= 0 {
			return errors.New("--interval and --max-age must be positive")
		}
		if set.options.StateDirectory == "" && !flags.Changed("state-directory") {
			return errors.New("--state-directory is required, because neither $HOME nor $XDG_STATE_HOME is set")
		}
		if *runsOnce {
			set.options.Logger = slog.New(slog.DiscardHandler)
			return set.runOnce(command.Context(), command.OutOrStdout())
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		routes := http.NewServeMux()
		routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
		server := &http.Server{Handler: routes, ReadTimeout: time.Minute, WriteTimeout: time.Minute}
		group, ctx := errgroup.WithContext(command.Context())
		context.AfterFunc(ctx, func() { _ = server.Close() })
		group.Go(func() error { return server.Serve(listener) })
		group.Go(func() error { return set.runContinuously(ctx, *interval) })
		slog.Info("monitor started", "metrics", fmt.Sprintf("http://%s/metrics", listener.Addr()))
		if err := group.Wait(); command.Context().Err() == nil {
			return err
		}
		return nil
	}
	return command
}

// addLogs returns the endpoints of the new origins. A known origin keeps its first key.
func (s *monitorSet) addLogs(catalog client.Catalog) (endpoints []*client.Endpoint, _ error) {
	for _, log := range catalog.Logs {
		if s.origins[log.Origin] {
			continue
		}
		s.origins[log.Origin] = true
		monitor, err := client.NewMonitor(log.Log, s.options)
		if err != nil {
			return nil, err
		}
		for i := range max(1, len(s.logs.nodeURLs)) {
			if len(s.logs.nodeURLs) > 0 {
				log = log.ViaNode(s.logs.nodeURLs[i])
			}
			endpoint, err := monitor.AddEndpoint(log)
			if err != nil {
				return nil, err
			}
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints, nil
}

func (s *monitorSet) runOnce(ctx context.Context, output io.Writer) error {
	catalog, err := s.logs.readCatalog(ctx)
	if err != nil {
		return err
	}
	endpoints, err := s.addLogs(catalog)
	if err != nil {
		return err
	}
	lines, errs := make([]string, len(endpoints)), make([]error, len(endpoints))
	var rounds sync.WaitGroup
	for i, endpoint := range endpoints {
		rounds.Go(func() {
			checkpoint, err := endpoint.RunChecks(ctx)
			if errs[i] = err; err == nil {
				lines[i] = fmt.Sprintf("ok %s tree size %d\n", endpoint.URL(), checkpoint.Size)
			}
		})
	}
	rounds.Wait()
	_, err = io.WriteString(output, strings.Join(lines, ""))
	return errors.Join(errors.Join(errs...), catalog.Unreadable, err)
}

func (s *monitorSet) runContinuously(ctx context.Context, interval time.Duration) error {
	isComplete := promauto.With(s.options.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "tilelog_monitor_metadata_up", Help: "1 if the metadata of every listed log was readable at the latest attempt.",
	})
	for ctx.Err() == nil {
		catalog, err := s.logs.readCatalog(ctx)
		delay := catalogInterval
		if err := errors.Join(err, catalog.Unreadable); err != nil {
			slog.Warn("metadata is unreadable", "error", err)
			isComplete.Set(0)
			delay = min(delay, interval)
		} else {
			isComplete.Set(1)
		}
		endpoints, err := s.addLogs(catalog)
		if err != nil {
			return err
		}
		for _, endpoint := range endpoints {
			go endpoint.Run(ctx, interval)
		}
		wait.Sleep(ctx, delay)
	}
	return nil
}
