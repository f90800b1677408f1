package main

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/node"
)

func newServeCommand() *cobra.Command {
	var options node.Options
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
			// The handover has its own timeout, so a repeated signal must not interrupt it.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGINT, syscall.SIGTERM)
			return node.Serve(command.Context(), options)
		},
	}
	command.Flags().StringVar(&options.ConfigFile, "config", "", "the node's configuration `file`")
	return command
}
