package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
)

// newRoundOptions puts all load on the first shard.
func (space *workspace) newRoundOptions(command *cobra.Command, cluster *harness.Cluster, rounds []scenario.Round) scenario.Options {
	options := scenario.Options{Rounds: rounds, Load: harness.NewLoadOptions(space.rate), MaxWriteGap: scenario.MaxFailoverGap, Progress: command.OutOrStdout()}
	options.Load.Shards = []string{cluster.Target.Logs[0].Name}
	return options
}

func runScenario(command *cobra.Command, cluster *harness.Cluster, options scenario.Options) (*scenario.Report, error) {
	report, err := scenario.Run(command.Context(), cluster, options)
	if report != nil {
		fmt.Fprint(command.OutOrStdout(), report)
	}
	return report, err
}

func newFailoverCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "failover", Args: cobra.NoArgs, Short: "Kill and pause the sequencer under load; writes must resume within 3 s"}
	count := command.Flags().Int("count", 10, "number of faults of each kind")
	duration := command.Flags().Duration("duration", 5*time.Minute, "length of the run")
	failLockLeader := command.Flags().Bool("lock-leader", true, "move the shard to the lock leader before each round, so that the failed node has both roles")
	command.RunE = func(*cobra.Command, []string) error {
		return space.runOnDev(command, "", func(cluster *harness.Cluster) error {
			options := space.newRoundOptions(command, cluster, scenario.PlanFailovers(*count, *duration, scenario.Kill, scenario.Pause))
			options.MoveToLockLeader = *failLockLeader
			_, err := runScenario(command, cluster, options)
			return err
		})
	}
	return command
}

func newRollingRestartCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "rolling-restart", Args: cobra.NoArgs,
		Short: "Restart each node in turn; the others must refuse nothing and answer within 250 ms"}
	count := command.Flags().Int("count", 2, "number of restarts of each node")
	command.RunE = func(*cobra.Command, []string) error {
		return space.runOnDev(command, "", func(cluster *harness.Cluster) error {
			report, err := runScenario(command, cluster, space.newRoundOptions(command, cluster, scenario.PlanRollingRestarts(space.nodeCount, *count)))
			if err != nil {
				return err
			}
			return report.CheckRollingRestart()
		})
	}
	return command
}
