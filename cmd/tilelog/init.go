package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/config/setup"
)

func newInitCommand() *cobra.Command {
	var options setup.Options
	command := &cobra.Command{
		Use:   "init CLUSTER_FILE",
		Short: "Write the cluster CA, the log keys and one bundle per node",
		Long: `Write the cluster CA, the log keys, an operator directory and one bundle per node,
beside CLUSTER_FILE, with the HAProxy configuration or the Kubernetes manifests.
Run it again after each change to the file: it keeps existing keys, and renews
certificates that expire within a year. "tilelog apply" also installs the bundles.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.ClusterFile, options.Output = arguments[0], command.OutOrStdout()
			return setup.Initialize(options)
		},
	}
	addInitFlags(command, &options)
	return command
}

func addInitFlags(command *cobra.Command, options *setup.Options) {
	command.Flags().BoolVar(&options.RotateCertificates, "rotate-certificates", false, "replace the key and certificate of every node and operator")
	command.Flags().StringVar((*string)(&options.RotateAuthority), "rotate-ca", "", "take the next `step` in replacing the cluster CA: prepare, switch or finish")
	command.Flags().StringSliceVar(&options.ConfirmedShards, "confirm", nil, "apply a change to this `shard` that is otherwise refused as harmful")
}

func newConfigCommand() *cobra.Command {
	return newCommandGroup("config", "Check configuration files", &cobra.Command{
		Use:   "check FILE...",
		Short: "Check cluster files or node configurations, and the files that they name",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (errs error) {
			for _, path := range paths {
				if err := setup.CheckFile(path, command.ErrOrStderr()); err != nil {
					errs = errors.Join(errs, err)
				} else {
					fmt.Fprintf(command.OutOrStdout(), "%s is valid.\n", path)
				}
			}
			return errs
		},
	})
}
