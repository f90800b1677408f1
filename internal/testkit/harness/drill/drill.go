// Package drill rehearses the disasters that a synchronous mirror lets a log survive, on real processes under load.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
)

// Kind names a disaster.
type Kind string

// The disasters.
const (
	// OldCopies kills every node, and starts it on a copy of its directory that lacks a sealed segment.
	OldCopies Kind = "old-copies"
	// Copies stops every node, and starts it on a copy of its directory.
	Copies Kind = "copies"
	// TotalLoss kills every node, starts it on an empty directory, and runs `tilelog recover --from-mirror`.
	TotalLoss Kind = "total-loss"
	// PowerCut kills every node, after which the sequencer's machine stays dead. With five nodes, a second one does.
	PowerCut Kind = "power-cut"
)

// Kinds lists every disaster.
var Kinds = []Kind{OldCopies, Copies, TotalLoss, PowerCut}

// sampleInterval separates the submissions that are repeated after the disaster, and must get the same receipt.
const sampleInterval = 20 * time.Millisecond

// Options configures Run.
type Options struct {
	// Cluster needs no SkipCreation. Run sets it.
	Cluster harness.Options
	Kind    Kind
	// SegmentCount segments of each shard are sealed before the disaster. The load completes the last one of the first shard.
	SegmentCount int
	// Rate is in submissions per second. They last for LoadDuration both before the disaster and after the recovery.
	Rate         float64
	LoadDuration time.Duration
	// Bucket applies from the start of the load.
	Bucket s3.Conditions
	Output io.Writer
}

type drill struct {
	Options
	cluster   *harness.Cluster
	mirrorURL string
}

// Run starts a cluster with a mirror and a witness, and causes the disaster. Reads and writes must resume within
// harness.RecoveryTimeout of the restart. It then verifies every receipt, a sample of duplicates, and every stored copy.
func Run(ctx context.Context, options Options) (err error) {
	d := &drill{Options: options}
	options.Cluster.SkipCreation = true
	if d.cluster, err = harness.Start(ctx, options.Cluster); err != nil {
		return err
	}
	defer d.cluster.Close()
	if err := d.prepareCluster(ctx); err != nil {
		return fmt.Errorf("prepare the cluster: %w\n%s", err, d.cluster.FormatLogs(30))
	}
	if err := d.runDisaster(ctx); err != nil {
		return fmt.Errorf("%s: %w\n%s", d.Kind, err, d.cluster.FormatLogs(30))
	}
	return nil
}

func (d *drill) prepareCluster(ctx context.Context) error {
	cluster := d.cluster
	witness, _, witnessErr := cluster.StartWitness(ctx, "witness.test", harness.GenerateEd25519Key)
	mirror, _, mirrorErr := cluster.StartMirror(ctx)
	if err := errors.Join(witnessErr, mirrorErr); err != nil {
		return err
	}
	d.mirrorURL = cluster.GetMirrorURL(mirror)
	proxy, err := cluster.StartS3Proxy(&mirror, s3.Conditions{})
	if err != nil {
		return err
	}
	defer proxy.SetConditions(d.Bucket)
	err = cluster.EditConfigurations(func(node *config.Node) {
		node.OutsideEvidence = config.OutsideEvidence{Witnesses: []config.Witness{witness}, Mirror: mirror}
	})
	if err := errors.Join(err, harness.KillNodes(cluster.Nodes...), harness.StartNodes(cluster.Nodes...), harness.WaitUntilReady(ctx, cluster.Nodes...)); err != nil {
		return err
	}
	missingCount := min(ct.TreeSize(d.Rate*d.LoadDuration.Seconds()/2), ct.SegmentSize/2)
	if err := cluster.ImportSyntheticEntries(ctx, ct.TreeSize(d.SegmentCount*ct.SegmentSize)-missingCount); err != nil {
		return err
	}
	return cluster.WaitUntilSynchronous(ctx)
}

func (d *drill) runDisaster(ctx context.Context) error {
	cluster := d.cluster
	var snapshots []*disk.Snapshot
	if d.Kind == OldCopies {
		for _, node := range cluster.Nodes {
			snapshot, err := node.TakeSnapshot()
			if err != nil {
				return err
			}
			snapshots = append(snapshots, snapshot)
		}
	}
	traffic := harness.NewLoadOptions(d.Rate)
	traffic.Shards = []string{cluster.Target.Logs[0].Name}
	if _, err := cluster.StartLoad(ctx, traffic); err != nil {
		return err
	}
	if err := d.waitForLastSegment(ctx); err != nil {
		return err
	}
	if err := d.submitSamples(ctx); err != nil {
		return err
	}
	survivors, err := d.stopMachines(ctx, snapshots)
	if err != nil {
		return err
	}
	if err := d.resumeService(ctx, survivors); err != nil {
		return err
	}
	wait.Sleep(ctx, d.LoadDuration)
	return d.verifyLog(ctx, survivors)
}

// waitForLastSegment waits until the mirror has the segment that the load completes.
func (d *drill) waitForLastSegment(ctx context.Context) error {
	tile := ct.Tile{Level: ct.SegmentLevel - 1, Index: uint64(d.SegmentCount - 1), Width: ct.TileWidth}
	wait.Sleep(ctx, d.LoadDuration/2)
	return harness.WaitUntil(ctx, func() error {
		_, err := d.cluster.FetchBody(ctx, d.mirrorURL+tile.Path())
		return err
	})
}

// submitSamples obtains receipts until just before the disaster, so that the tiles lack the last ones.
func (d *drill) submitSamples(ctx context.Context) error {
	count := max(1, int(d.LoadDuration/2/sampleInterval))
	return errors.Join(parallel.Map(count, make([]struct{}, count), func(index int, _ struct{}) error {
		wait.Sleep(ctx, time.Duration(index)*sampleInterval)
		return harness.WaitForWrites(ctx, d.cluster.Nodes[index%len(d.cluster.Nodes)])
	})...)
}

// stopMachines stops every node, and returns those that may start again. oldSnapshots are for OldCopies.
func (d *drill) stopMachines(ctx context.Context, oldSnapshots []*disk.Snapshot) ([]*harness.Node, error) {
	nodes := d.cluster.Nodes
	visitNodes := func(visit func(int, *harness.Node) error) error {
		return errors.Join(parallel.Map(len(nodes), nodes, visit)...)
	}
	switch d.Kind {
	case OldCopies:
		return nodes, errors.Join(harness.KillNodes(nodes...), visitNodes(func(index int, _ *harness.Node) error { return oldSnapshots[index].Restore(disk.Copy) }))
	case Copies:
		return nodes, visitNodes(func(_ int, node *harness.Node) error {
			if err := node.Stop(ctx); err != nil {
				return err
			}
			snapshot, err := node.TakeSnapshot()
			if err != nil {
				return err
			}
			return snapshot.Restore(disk.Copy)
		})
	case TotalLoss:
		return nodes, errors.Join(harness.KillNodes(nodes...), visitNodes(func(_ int, node *harness.Node) error { return disk.Wipe(node.DataDirectory) }))
	case PowerCut:
		sequencer, err := harness.FindSequencer(ctx, nodes...)
		survivors := d.cluster.Exclude(sequencer)
		if len(nodes) >= 5 {
			survivors = survivors[1:]
		}
		return survivors, errors.Join(err, harness.KillNodes(nodes...))
	default:
		return nil, fmt.Errorf("kind is %q, expected one of %v", d.Kind, Kinds)
	}
}

func (d *drill) resumeService(ctx context.Context, nodes []*harness.Node) error {
	startTime := time.Now()
	if err := harness.StartNodes(nodes...); err != nil {
		return err
	}
	if d.Kind == TotalLoss {
		if _, err := d.cluster.RunOperatorCommand(ctx, "recover", "--from-mirror", "--yes"); err != nil {
			return err
		}
	}
	firstTile := ct.Tile{Kind: ct.DataTile, Width: ct.TileWidth}
	err := harness.WaitUntil(ctx, func() error {
		_, checkpointErr := nodes[0].ReadCheckpoint(ctx)
		_, tileErr := d.cluster.FetchBody(ctx, nodes[0].GetShardURL(firstTile.Path()))
		return errors.Join(checkpointErr, tileErr)
	})
	if err != nil {
		return fmt.Errorf("reads: %w", err)
	}
	readDelay := time.Since(startTime)
	if err := harness.WaitForWrites(ctx, nodes...); err != nil {
		return fmt.Errorf("writes: %w", err)
	}
	writeDelay := time.Since(startTime)
	fmt.Fprintf(d.Output, "%s on %d nodes: reads resumed %.1f s and writes %.1f s after the start\n", d.Kind, len(d.cluster.Nodes), readDelay.Seconds(), writeDelay.Seconds())
	if writeDelay > harness.RecoveryTimeout {
		return fmt.Errorf("writes resumed after %v, expected at most %v", writeDelay, harness.RecoveryTimeout)
	}
	return nil
}

// verifyLog replaces the dead machines by empty ones before it checks the stored copies.
func (d *drill) verifyLog(ctx context.Context, survivors []*harness.Node) error {
	cluster := d.cluster
	result, err := cluster.VerifyHistory(ctx, 0)
	if err != nil {
		return err
	}
	fmt.Fprintln(d.Output, result)
	for index := range d.SegmentCount {
		if err := harness.WaitUntil(ctx, func() error {
			return cluster.ResubmitImportedEntry(ctx, survivors[0], ct.LeafIndex(index*ct.SegmentSize))
		}); err != nil {
			return fmt.Errorf("resubmit an entry of segment %d: %w", index, err)
		}
	}
	for _, node := range cluster.Exclude(survivors...) {
		if err := errors.Join(disk.Wipe(node.DataDirectory), node.Start()); err != nil {
			return err
		}
	}
	if err := harness.WaitUntilReady(ctx, cluster.Nodes...); err != nil {
		return err
	}
	return harness.WaitUntil(ctx, func() error { return cluster.VerifyStorage(ctx) })
}
