package main

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/stress"
)

// clientGCPercent keeps the load generator's garbage collection out of the measured latencies.
const clientGCPercent = 400

// clusterRunner calls action with a ready cluster.
type clusterRunner func(command *cobra.Command, action func(*harness.Cluster) error) error

func newStressCommand(space *workspace) *cobra.Command {
	parent := &cobra.Command{Use: "stress", Short: "Measure competing traffic, overload, stalls, bulk reads and TLS"}
	var benchmark stress.Benchmark
	flags := parent.PersistentFlags()
	flags.StringSliceVar(&benchmark.NodeCPUs, "node-cpus", nil, "one range of cores for each node, such as 0-3,4-7,8-11")
	flags.DurationVar(&benchmark.Duration, "duration", 22*time.Second, "length of the measured phase, or of the stall")
	flags.StringVar(&benchmark.ProfileFile, "profile", "", "file for the sequencer's CPU profile (not of a stall)")
	addScenario := func(name, summary string, runOnCluster clusterRunner, measure func(context.Context) error) *cobra.Command {
		command := &cobra.Command{Use: name, Args: cobra.NoArgs, Short: summary, RunE: func(command *cobra.Command, _ []string) error {
			debug.SetGCPercent(clientGCPercent)
			return runOnCluster(command, func(cluster *harness.Cluster) error {
				benchmark.Cluster, benchmark.Rate, benchmark.Output = cluster, space.rate, command.OutOrStdout()
				return benchmark.Run(command.Context(), measure)
			})
		}}
		parent.AddCommand(command)
		return command
	}
	runOnDev := func(command *cobra.Command, action func(*harness.Cluster) error) error {
		return space.runOnDev(command, "", action)
	}

	var reads stress.ReadOptions
	var traffic stress.MixedOptions
	mixed := addScenario("mixed", "Fresh precertificates beside monitors, pollers, stalled connections and duplicates", runOnDev,
		func(ctx context.Context) error { return benchmark.MeasureMixedTraffic(ctx, reads, traffic) })
	mixed.Flags().IntVar(&traffic.PollerCount, "pollers", 400, "clients that read the checkpoint every second")
	mixed.Flags().IntVar(&traffic.StalledCount, "stalled-connections", 2000, "connections that stop within a request or response")
	mixed.Flags().Float64Var(&traffic.DuplicateRate, "duplicate-rate", 30000, "duplicates per second")
	bulk := addScenario("bulk-read", "Entries served per CPU-second", runOnDev,
		func(ctx context.Context) error { return benchmark.MeasureBulkReads(ctx, reads) })
	for _, command := range []*cobra.Command{mixed, bulk} {
		command.Flags().IntVar(&reads.EntryCount, "entries", 360448, "entries logged beforehand")
		command.Flags().IntVar(&reads.MonitorCount, "monitors", 40, "clients that download the log from different offsets")
	}

	var excess stress.OverloadOptions
	overload := addScenario("overload", "A multiple of the measured capacity", runOnDev,
		func(ctx context.Context) error { return benchmark.MeasureOverload(ctx, excess) })
	overload.Flags().IntVar(&excess.CapacityEntries, "capacity-entries", 81920, "entries with which the capacity is measured")
	overload.Flags().Float64Var(&excess.Factor, "factor", 3, "offered new entries as a multiple of the capacity")

	var retryTimeout time.Duration
	measureStall := func(ctx context.Context) error { return benchmark.MeasureStall(ctx, retryTimeout) }
	for _, command := range []*cobra.Command{
		addScenario("storage-stall", "Writes and fsyncs block on all nodes",
			space.newProxiedRunner(harness.Options{NodeProgram: harness.FaultNode}, harness.FaultNode), measureStall),
		addScenario("lock-stall", "All members of an external etcd are paused",
			space.newProxiedRunner(harness.Options{ExternalEtcd: true}, harness.Tilelog, harness.Etcd), measureStall),
	} {
		command.Flags().DurationVar(&retryTimeout, "retry-timeout", 5*time.Second, "how long a client retries a submission")
	}

	addScenario("tls", "HTTP/1.1 over TLS, and the reconnections after a failure", runOnDev, benchmark.MeasureTLS)
	addScenario("tls-stall", "All nodes are paused while TLS clients reconnect and retry", runOnDev, benchmark.MeasureTLSStall)

	var descriptorCount int
	runLimited := func(command *cobra.Command, action func(*harness.Cluster) error) error {
		benchmark.LimitResources(0)
		return runOnDev(command, action)
	}
	var connectionCount, pollerCount int
	streams := addScenario("unread-streams", "HTTP/2 streams that are never read, under a memory cap", runLimited,
		func(ctx context.Context) error { return benchmark.MeasureUnreadStreams(ctx, connectionCount) })
	streams.Flags().IntVar(&connectionCount, "connections", 1800, "connections of 250 streams to one node")

	pollers := addScenario("descriptor-limit", "More pollers than file descriptors", func(command *cobra.Command, action func(*harness.Cluster) error) error {
		benchmark.LimitResources(descriptorCount)
		return runOnDev(command, action)
	}, func(ctx context.Context) error { return benchmark.MeasurePollers(ctx, pollerCount) })
	pollers.Flags().IntVar(&descriptorCount, "descriptors", 1024, "limit on each node's open files")
	pollers.Flags().IntVar(&pollerCount, "pollers", 1500, "clients per node that read the checkpoint every second")

	var large stress.LargeTileOptions
	largeTile := addScenario("large-tile", "Readers of a tile of large precertificates, under a memory cap", runLimited,
		func(ctx context.Context) error { return benchmark.MeasureLargeTile(ctx, large) })
	largeTile.Flags().IntVar(&large.PaddingBytes, "leaf-padding", 190_000, "random bytes in each precertificate")
	largeTile.Flags().IntVar(&large.ReaderCount, "readers", 64, "concurrent readers per node")

	var link stress.LinkOptions
	saturated := addScenario("saturated-link", "More readers than one node's link can serve, under a memory cap", runLimited,
		func(ctx context.Context) error { return benchmark.MeasureSaturatedLink(ctx, link) })
	saturated.Flags().IntVar(&link.ReaderCount, "readers", 640, "concurrent readers")
	saturated.Flags().IntVar(&link.MegabitsPerSecond, "megabits", 1000, "bandwidth in Mbit/s that the readers share")

	var scale int
	combined := addScenario("combined", "unread-streams, large-tile, saturated-link and large issuers at once, under a memory cap", runLimited,
		func(ctx context.Context) error {
			return benchmark.MeasureCombinedInputs(ctx, scale, connectionCount, large, link)
		})
	combined.Flags().IntVar(&scale, "scale", 1, "factor for the number of clients of each kind")
	return parent
}

func (space *workspace) newProxiedRunner(options harness.Options, programs ...harness.Program) clusterRunner {
	return func(command *cobra.Command, action func(*harness.Cluster) error) error {
		return space.runInDirectory(command, programs, func() error {
			options.Directory, options.Binaries, options.NodeCount = space.directory, space.binaries, space.nodeCount
			cluster, err := harness.Start(command.Context(), options)
			if err != nil {
				return err
			}
			defer cluster.Close()
			return space.runAction(command, cluster, action)
		})
	}
}
