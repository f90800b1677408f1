package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/operator/dev"
)

func newDevCommand() *cobra.Command {
	var options dev.Options
	command := &cobra.Command{
		Use:   "dev --data-dir DIR",
		Short: "Run a cluster on this machine, one process per node",
		Long: `Run a cluster on loopback, one process per node, and write DIR/cluster.json once
every shard accepts writes. Run again, it resumes the same log. A node that dies
is not restarted: cluster.json has the command that starts it again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Directory == "" {
				return errors.New("--data-dir is required")
			}
			for name, value := range map[string]*int{"nodes": &options.NodeCount, "shards": &options.ShardCount, "base-port": &options.BasePort} {
				if *value < 1 {
					return fmt.Errorf("--%s is %d, expected at least 1", name, *value)
				}
				if !command.Flags().Changed(name) {
					*value = 0 // An existing cluster keeps its own value.
				}
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.Output = command.OutOrStdout()
			return dev.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", "", "`directory` for the cluster's keys, configuration and data")
	flags.IntVar(&options.NodeCount, "nodes", dev.DefaultNodeCount, "number of nodes")
	flags.IntVar(&options.ShardCount, "shards", dev.DefaultShardCount, "number of consecutive half-year shards")
	flags.StringVar(&options.FirstShard, "first-shard", "", "first `half-year`, such as 2027h1 (default: the current one)")
	flags.StringVar(&options.RootsFile, "roots", "", "PEM `file` of accepted roots (default: a new test CA)")
	flags.IntVar(&options.BasePort, "base-port", dev.DefaultBasePort, "first `port`; each node uses four")
	return command
}
