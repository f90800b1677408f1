// Command tilelog-harness runs fault scenarios and the benchmark against real
// tilelog processes on loopback.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if newRootCommand().ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

// workspace holds what all commands share.
type workspace struct {
	nodeCount          int
	basePort           int
	rate               float64
	parentDirectory    string
	keep               bool
	hasEvidence        bool
	binary, nodeBinary string
	etcdBinary         string
	directory          string
	binaries           harness.Binaries
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tilelog-harness",
		Short: "Test and measure a cluster of real tilelog processes on this machine",
		Long: "Test and measure a cluster of real tilelog processes on this machine.\n" +
			"Run it within the source tree, from which it builds the binaries that no flag names.",
		SilenceUsage: true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	space := new(workspace)
	flags := root.PersistentFlags()
	flags.IntVar(&space.nodeCount, "nodes", 3, "number of nodes")
	flags.Float64Var(&space.rate, "rate", 3000, "submissions per second")
	flags.StringVar(&space.parentDirectory, "directory", os.TempDir(), "parent of the run's directory, on the disk to test")
	flags.BoolVar(&space.keep, "keep", false, "keep data, logs and records after a successful run too")
	flags.BoolVar(&space.hasEvidence, "outside-evidence", false, "run a witness and an S3 mirror, scrape every node each second, and print both lags")
	flags.StringVar(&space.binary, "binary", "", "tilelog binary")
	flags.StringVar(&space.nodeBinary, "node-binary", "", "binary built from ./"+string(harness.FaultNode))
	flags.StringVar(&space.etcdBinary, "etcd-binary", "", "etcd binary for the external lock")
	root.AddCommand(newFailoverCommand(space), newRollingRestartCommand(space), newFaultsCommand(space),
		newColdStartsCommand(space), newDrillsCommand(space), newWorstDayCommand(space), newSaturateCommand(space), newIdleCommand(space),
		newBenchmarkCommand(space), newSyntheticLogCommand(), newStressCommand(space), newThroughputCommand(space), newS3Command())
	return root
}

// runInDirectory builds the programs in a new directory and calls action. A failed run keeps its files.
func (space *workspace) runInDirectory(command *cobra.Command, programs []harness.Program, action func() error) error {
	if space.nodeCount < 3 || space.rate <= 0 {
		return fmt.Errorf("--nodes is %d and --rate is %g, expected at least 3 nodes and a positive rate", space.nodeCount, space.rate)
	}
	var err error
	for _, path := range []*string{&space.parentDirectory, &space.binary, &space.nodeBinary, &space.etcdBinary} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return err
			}
		}
	}
	if space.directory, err = os.MkdirTemp(space.parentDirectory, "tilelog-harness-"); err != nil {
		return err
	}
	space.binaries = harness.Binaries{harness.Tilelog: space.binary, harness.FaultNode: space.nodeBinary, harness.Etcd: space.etcdBinary}
	if err = space.binaries.Build(command.Context(), space.directory, programs...); err == nil {
		err = action()
	}
	if err != nil || space.keep {
		command.PrintErrf("data, logs and records are in %s\n", space.directory)
		return err
	}
	return os.RemoveAll(space.directory)
}

// runOnDev calls action with a cluster that `tilelog dev` started with its defaults.
func (space *workspace) runOnDev(command *cobra.Command, serverCPUs string, action func(*harness.Cluster) error) error {
	return space.runInDirectory(command, []harness.Program{harness.Tilelog}, func() error {
		dev, err := harness.NewDev(harness.DevOptions{
			Directory: space.directory, Binary: space.binaries[harness.Tilelog], NodeCount: space.nodeCount, BasePort: space.basePort, CPUs: serverCPUs,
		})
		if err != nil {
			return err
		}
		defer dev.Close()
		if err := dev.Start(command.Context()); err != nil {
			return err
		}
		if err := harness.WaitUntilReady(command.Context(), dev.Nodes...); err != nil {
			return err
		}
		return space.runAction(command, dev.Cluster, action)
	})
}

// runAction applies --outside-evidence to a ready cluster and calls action.
func (space *workspace) runAction(command *cobra.Command, cluster *harness.Cluster, action func(*harness.Cluster) error) error {
	if space.hasEvidence {
		return scenario.RunWithEvidence(command.Context(), cluster, command.OutOrStdout(), action)
	}
	return action(cluster)
}
