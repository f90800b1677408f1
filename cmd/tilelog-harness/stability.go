package main

import (
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
)

func newSaturateCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "saturate", Args: cobra.NoArgs, Short: "Keep the nodes at full CPU load; no takeover or lock election may occur"}
	var options scenario.SaturationOptions
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", 30*time.Minute, "length of the run")
	flags.DurationVar(&options.ReportInterval, "interval", time.Minute, "period of the resource report")
	flags.IntVar(&options.Connections, "connections", 1024, "concurrent submissions")
	flags.StringVar(&options.KeyType, "key-type", "p384", "issuer key type: rsa2048, p256, p384 or mix")
	flags.Float64Var(&options.DuplicateShare, "duplicate-share", 0.97, "fraction of duplicates, which take no disk space")
	flags.StringVar(&options.ClientCPUs, "client-cpus", "", "cores for the load generator, such as 2-7")
	serverCPUs := flags.String("server-cpus", "", "cores for all server processes, such as 0-1")
	command.MarkFlagsRequiredTogether("client-cpus", "server-cpus")
	command.RunE = func(*cobra.Command, []string) error {
		options.Output = command.OutOrStdout()
		return space.runOnDev(command, *serverCPUs, func(cluster *harness.Cluster) error {
			return scenario.RunSaturation(command.Context(), cluster, options)
		})
	}
	return command
}
