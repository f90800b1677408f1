package main

import (
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/node"
)

func newServeCommand() *cobra.Command {
	var options node.Options
	var useJSONLogs bool
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run one node",
		Long: `Run one node. Its data directory may be current, old or empty: the node catches up
before it votes or answers. On SIGINT or SIGTERM it hands over its work and exits.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.ConfigFile == "" {
				return errors.New("--config is required")
			}
			if useJSONLogs {
				slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)))
			}
			// The handover has its own timeout, so a repeated signal must not interrupt it.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGINT, syscall.SIGTERM)
			return node.Serve(command.Context(), options)
		},
	}
	command.Flags().StringVar(&options.ConfigFile, "config", "", "the node's configuration `file`")
	command.Flags().BoolVar(&useJSONLogs, "log-json", false, "log one JSON object per line instead of text")
	return command
}
