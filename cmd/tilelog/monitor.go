package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/client"
)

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
	source, options := addCatalogFlags(command), client.MonitorOptions{Registerer: registry, Logger: slog.Default()}
	flags := command.Flags()
	flags.DurationVar(&options.MaxAge, "max-age", time.Minute, "age above which a checkpoint is stale")
	flags.StringVar(&options.StateDirectory, "state-directory", getDefaultStateDirectory(),
		"`directory` that keeps verified checkpoints and conflicts across runs; \"\" keeps none")
	flags.BoolVar(&options.SkipsExternalPrefix, "only-urls", false, "with --url: do not also check a shard's separate monitoring prefix, such as a CDN")
	interval := flags.Duration("interval", 10*time.Second, "time between rounds")
	address := flags.String("listen", "127.0.0.1:8399", "`host:port` that serves /metrics")
	runsOnce := flags.Bool("once", false, "run one round; the exit status is 1 if a check fails")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *interval <= 0 || options.MaxAge <= 0 {
			return errors.New("--interval and --max-age must be positive")
		}
		if options.StateDirectory == "" && !flags.Changed("state-directory") {
			return errors.New("--state-directory is required, because neither $HOME nor $XDG_STATE_HOME is set")
		}
		if *runsOnce {
			options.Logger = slog.New(slog.DiscardHandler)
			return client.NewMonitorSet(*source, options).RunOnce(command.Context(), command.OutOrStdout())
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
		group.Go(func() error { return client.NewMonitorSet(*source, options).Run(ctx, *interval) })
		slog.Info("monitor started", "metrics", fmt.Sprintf("http://%s/metrics", listener.Addr()))
		if err := group.Wait(); command.Context().Err() == nil {
			return err
		}
		return nil
	}
	return command
}
