package main

import (
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
)

const referenceNodeCount = 5

func newBenchmarkCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "benchmark", Args: cobra.NoArgs, Short: "Measure the reference workload and the failover gap, on five nodes by default"}
	var options scenario.BenchmarkOptions
	flags := command.Flags()
	// The defaults make each phase a whole number of segments, so that it includes its share of sealing.
	flags.StringSliceVar(&options.KeyTypes, "key-types", nil, "also measure one shard with each of these issuer key types: rsa2048, p256, p384 or mix")
	flags.DurationVar(&options.Duration, "duration", 22*time.Second, "length of each phase at --rate (0 omits them)")
	flags.IntVar(&options.SaturationEntries, "saturation-entries", 131072, "entries in each saturation phase (0 omits them)")
	flags.IntVar(&options.WarmupEntries, "warmup-entries", 32768, "entries before the first measured phase")
	flags.IntVar(&options.Connections, "connections", 512, "concurrent submissions at saturation")
	flags.IntVar(&options.FailoverCount, "failovers", 3, "number of kills, and of pauses, of the sequencer")
	flags.StringVar(&options.ClientCPUs, "client-cpus", "", "cores for the load generator, such as 4-7")
	serverCPUs := flags.String("server-cpus", "", "cores for all server processes, such as 0-3")
	command.MarkFlagsRequiredTogether("client-cpus", "server-cpus")
	command.RunE = func(*cobra.Command, []string) error {
		if !command.Flags().Changed("nodes") {
			space.nodeCount = referenceNodeCount
		}
		options.Rate, options.Output = space.rate, command.OutOrStdout()
		return space.runOnDev(command, *serverCPUs, func(cluster *harness.Cluster) error {
			return scenario.RunBenchmark(command.Context(), cluster, options)
		})
	}
	return command
}
