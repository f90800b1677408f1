// Command commitbench measures the commit path alone. It starts `tilelog dev`, and sends encoded
// entries directly to the sequencer, while the nodes replicate, fsync, seal and index them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

type options struct {
	harness.DevOptions
	tileDirectory, profileDirectory            string
	shardCount, rate, batchSize, maxBatchCount int
	warmUp, duration, pause                    time.Duration
	mirrorMode                                 string
	pausesLastNode                             bool
	pausesSequencer                            bool
}

func main() {
	var o options
	flag.StringVar(&o.Binary, "binary", "", "`path` of any version of tilelog")
	flag.StringVar(&o.CPUs, "cpus", "", "taskset(1) `list` of cores for the nodes")
	flag.StringVar(&o.Directory, "directory", "", "`directory` in which the log is kept, as for readbench (default: a temporary one)")
	flag.IntVar(&o.NodeCount, "nodes", 3, "number of nodes")
	flag.IntVar(&o.BasePort, "base-port", 0, "first port of the nodes (default: any free range)")
	flag.StringVar(&o.tileDirectory, "tiles", "../shared/testdata/navigli2025h2/tile/data", "`directory` of uncompressed data tiles, whose entries are the templates")
	flag.StringVar(&o.profileDirectory, "profiles", "", "`directory` for a CPU profile and an allocation profile of each node")
	flag.IntVar(&o.shardCount, "shards", 1, "number of shards, which receive the batches in turn")
	flag.IntVar(&o.rate, "rate", 0, "entries per second (default: as many as the cluster accepts)")
	flag.IntVar(&o.batchSize, "batch", 128, "entries per request")
	flag.IntVar(&o.maxBatchCount, "concurrency", 128, "requests in flight at most")
	flag.DurationVar(&o.warmUp, "warm-up", 3*time.Second, "duration of the load before the measurement")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "duration of the measurement")
	flag.DurationVar(&o.pause, "pause", 0, "pause a member that is not the sequencer for this long, at the start of the measurement")
	flag.BoolVar(&o.pausesSequencer, "pause-sequencer", false, "apply -pause to the sequencer")
	flag.BoolVar(&o.pausesLastNode, "pause-last", false, "apply -pause to the last node that is not the sequencer, which uploads tiles")
	flag.StringVar(&o.mirrorMode, "mirror", "", "`mode` of an in-memory mirror that answers in 100 ms: asynchronous, synchronous, or default for a release without modes")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runBenchmark(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "commitbench:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o options) (err error) {
	if o.Binary == "" {
		return errors.New("-binary is required")
	}
	if o.Binary, err = filepath.Abs(o.Binary); err != nil {
		return err
	}
	if o.Directory == "" {
		if o.Directory, err = os.MkdirTemp("", "commitbench"); err != nil {
			return err
		}
		defer os.RemoveAll(o.Directory)
	}
	o.Arguments = []string{"--shards", strconv.Itoa(o.shardCount)}
	cluster, err := harness.NewDev(o.DevOptions)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	if err := harness.WaitUntilReady(ctx, cluster.Nodes...); err != nil {
		return err
	}
	var bucket *mirror
	if o.mirrorMode != "" {
		bucket = newMirror()
		defer bucket.Close()
		if err := bucket.attachCluster(ctx, cluster, o.mirrorMode); err != nil {
			return err
		}
	}
	load, err := newGenerator(ctx, cluster, o)
	if err != nil {
		return err
	}
	defer load.close()

	group, ctx := errgroup.WithContext(ctx)
	loadContext, stopLoad := context.WithCancel(ctx)
	group.Go(func() error { return load.sendBatches(loadContext) })
	if bucket != nil {
		group.Go(func() error {
			_, err := fmt.Print(bucket.measureLag(loadContext, load, time.Now().Add(o.warmUp)))
			return err
		})
	}
	group.Go(func() error {
		defer stopLoad()
		return measureCluster(ctx, cluster, load, o)
	})
	return group.Wait()
}
