package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/harness"
	"navarretrust.example/tilelog/internal/harness/scenario"
)

// runRounds executes rounds under load on the first shard and prints the report.
func (space *workspace) runRounds(command *cobra.Command, cluster *harness.Cluster, rounds []scenario.Round, maxWriteGap time.Duration) (*scenario.Report, error) {
	options := scenario.Options{Rounds: rounds, Load: harness.NewLoadOptions(space.rate), MaxWriteGap: maxWriteGap, Progress: command.OutOrStdout()}
	options.Load.Shards = []string{cluster.Target.Logs[0].Name}
	return runScenario(command, cluster, options)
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
	usePartitions := command.Flags().Bool("partition", false, "also cut the sequencer off silently; traffic between nodes then passes through proxies")
	useHAProxy := command.Flags().Bool("haproxy", false, "send the load through haproxy from PATH, with deploy/haproxy.cfg")
	useTLS := command.Flags().Bool("tls", false, "send the load over TLS, which HAProxy terminates; implies --haproxy")
	kinds := []scenario.Kind{scenario.Kill, scenario.Pause}
	runFailovers := func(cluster *harness.Cluster) error {
		if *useHAProxy || *useTLS {
			if _, err := cluster.StartHAProxy(command.Context(), *useTLS); err != nil {
				return err
			}
		}
		_, err := space.runRounds(command, cluster, scenario.PlanFailovers(*count, *duration, kinds...), scenario.MaxFailoverGap)
		return err
	}
	command.RunE = func(*cobra.Command, []string) error {
		if !*usePartitions {
			return space.runOnDev(command, "", runFailovers)
		}
		kinds = append(kinds, scenario.Partition)
		return space.runInDirectory(command, []harness.Program{harness.Tilelog}, func() error {
			cluster, err := harness.Start(command.Context(), harness.Options{Directory: space.directory, Binaries: space.binaries, NodeCount: space.nodeCount})
			if err != nil {
				return err
			}
			defer cluster.Close()
			return runFailovers(cluster)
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
			report, err := space.runRounds(command, cluster, scenario.PlanRollingRestarts(space.nodeCount, *count), scenario.MaxFailoverGap)
			if err != nil {
				return err
			}
			return report.CheckRollingRestart()
		})
	}
	return command
}
