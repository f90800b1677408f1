package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
	"navarretrust.example/tilelog/internal/testkit/load"
)

func newFaultsCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "faults", Args: cobra.NoArgs, Short: "Inject random faults within the fault model under load"}
	var kinds []string
	for _, kind := range append(scenario.ListKinds(), scenario.ListProcedures()...) {
		kinds = append(kinds, string(kind))
	}
	command.Flags().StringSliceVar(&kinds, "kinds", kinds, "fault kinds to draw from")
	configureRandomRun(command, space, &kinds)
	return command
}

func newColdStartsCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "cold-starts", Args: cobra.NoArgs, Short: "Kill all nodes under load and restart them with f stale or empty disks"}
	configureRandomRun(command, space, &[]string{string(scenario.ColdStart)})
	return command
}

func configureRandomRun(command *cobra.Command, space *workspace, kindNames *[]string) {
	flags := command.Flags()
	seed := flags.Uint64("seed", 1, "seed of the faults and the workload")
	count := flags.Int("count", 100, "number of faults")
	shardCount := flags.Int("shards", 2, "number of shards, which share the load by Zipf's law")
	roundsPerCluster := flags.Uint("rounds-per-cluster", 50, "rounds after which the history is verified and a new cluster starts, which bounds disk use")
	externalEtcd := flags.Bool("external-etcd", false, "use three separate etcd processes as the lock")
	segmentCount := flags.Int("segments", 3, "sealed segments with which each shard starts")
	verifiesStorage := flags.Bool("fsck", true, "check every copy of the segments and the index after each round")
	sizes := load.DefaultOptions().SizeOptions
	sizes.AddSizeFlags(flags)

	runCluster := func(directory string, rounds []scenario.Round) error {
		cluster, err := harness.Start(command.Context(), harness.Options{
			Directory: directory, Binaries: space.binaries, NodeProgram: harness.FaultNode,
			NodeCount: space.nodeCount, ShardCount: *shardCount, ExternalEtcd: *externalEtcd, SkipCreation: *segmentCount > 0,
		})
		if err != nil {
			return err
		}
		options := scenario.Options{Rounds: rounds, Load: harness.NewLoadOptions(space.rate), MaxWriteGap: harness.RecoveryTimeout, Progress: command.OutOrStdout()}
		options.Load.Seed, options.Load.SizeOptions = *seed, sizes
		options.VerifiesStorage = *verifiesStorage
		// The import creates the shards, which --outside-evidence waits for.
		if *segmentCount > 0 {
			err = cluster.ImportSyntheticLogs(command.Context(), *segmentCount)
		}
		if err == nil {
			err = space.runAction(command, cluster, func(*harness.Cluster) error {
				_, err := runScenario(command, cluster, options)
				return err
			})
		}
		cluster.Close()
		if err != nil || space.keep {
			return err
		}
		return os.RemoveAll(directory)
	}
	command.RunE = func(*cobra.Command, []string) error {
		var kinds []scenario.Kind
		for _, name := range *kindNames {
			kinds = append(kinds, scenario.Kind(name))
		}
		rounds, err := scenario.PlanRandomFaults(*seed, space.nodeCount, *count, kinds)
		if err != nil {
			return err
		}
		programs := []harness.Program{harness.Tilelog, harness.FaultNode}
		if *externalEtcd {
			programs = append(programs, harness.Etcd)
		}
		return space.runInDirectory(command, programs, func() error {
			for index, chunk := range slices.Collect(slices.Chunk(rounds, max(1, int(*roundsPerCluster)))) {
				if err := runCluster(filepath.Join(space.directory, fmt.Sprintf("cluster-%d", index+1)), chunk); err != nil {
					return fmt.Errorf("seed %d, cluster %d: %w", *seed, index+1, err)
				}
			}
			fmt.Fprintf(command.OutOrStdout(), "PASS: seed %d, %d faults in %d rounds on %d nodes at %g/s\n", *seed, *count, len(rounds), space.nodeCount, space.rate)
			return nil
		})
	}
}
