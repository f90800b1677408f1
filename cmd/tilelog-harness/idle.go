package main

import (
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
)

func newIdleCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "idle", Args: cobra.NoArgs, Short: "Measure the CPU, memory, sockets and traffic of idle nodes"}
	var options scenario.IdleOptions
	command.Flags().DurationVar(&options.WarmUp, "warm-up", 75*time.Second, "delay before the measurement; unused connections close after 1m")
	command.Flags().DurationVar(&options.Duration, "duration", 30*time.Second, "length of the measurement")
	command.Flags().IntVar(&space.basePort, "base-port", 0, "first of 4 ports per node; required above 9 nodes")
	command.RunE = func(*cobra.Command, []string) error {
		options.Output = command.OutOrStdout()
		return space.runOnDev(command, "", func(cluster *harness.Cluster) error {
			return scenario.MeasureIdleCost(command.Context(), cluster, options)
		})
	}
	return command
}
