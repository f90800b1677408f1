package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/drill"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
)

func newDrillsCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "drills", Args: cobra.NoArgs, Short: "Restore every disk, lose every machine, and cut the power under load; writes must resume within 30 s"}
	var kinds []string
	for _, kind := range drill.Kinds {
		kinds = append(kinds, string(kind))
	}
	flags := command.Flags()
	flags.StringSliceVar(&kinds, "kinds", kinds, "disasters, each on a new cluster")
	shardCount := flags.Int("shards", 2, "number of shards, of which the first has the load")
	segmentCount := flags.Int("segments", 3, "sealed segments of each shard at the disaster")
	duration := flags.Duration("duration", 20*time.Second, "length of the load before the disaster, and after the recovery")
	var bucket s3.Conditions
	flags.DurationVar(&bucket.MedianLatency, "mirror-latency", s3.RemoteService.MedianLatency, "median latency of the bucket")
	flags.DurationVar(&bucket.P99Latency, "mirror-p99", s3.RemoteService.P99Latency, "99th percentile of the bucket's latency")
	command.RunE = func(*cobra.Command, []string) error {
		if *segmentCount < 1 {
			return fmt.Errorf("--segments is %d, expected at least 1", *segmentCount)
		}
		return space.runInDirectory(command, []harness.Program{harness.Tilelog}, func() error {
			for _, kind := range kinds {
				directory := filepath.Join(space.directory, kind)
				err := drill.Run(command.Context(), drill.Options{
					Cluster: harness.Options{Directory: directory, Binaries: space.binaries, NodeCount: space.nodeCount, ShardCount: *shardCount},
					Kind:    drill.Kind(kind), SegmentCount: *segmentCount, Rate: space.rate, LoadDuration: *duration, Bucket: bucket, Output: command.OutOrStdout(),
				})
				if err == nil && !space.keep {
					err = os.RemoveAll(directory)
				}
				if err != nil {
					return err
				}
			}
			fmt.Fprintf(command.OutOrStdout(), "PASS: %v on %d nodes at %g/s\n", kinds, space.nodeCount, space.rate)
			return nil
		})
	}
	return command
}
