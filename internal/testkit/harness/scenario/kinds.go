package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/harness/network"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

// Kind names a type of fault. Package inject describes the disk faults, and procedures.go has further kinds.
type Kind string

// The fault kinds.
const (
	Kill Kind = "kill"
	// CrashLoop sends SIGKILL, and three more during the recovery.
	CrashLoop Kind = "crash-loop"
	Restart   Kind = "restart"
	Pause     Kind = "pause"
	// Partition makes all of a node's links silently deliver nothing, and PartialPartition one of them.
	Partition        Kind = "partition"
	PartialPartition Kind = "partial-partition"
	// OneWayPartition blocks inbound or outbound bytes, or connections.
	OneWayPartition Kind = "one-way-partition"
	SlowLink        Kind = "slow-link"
	// Restore rolls a node back by a file copy, and BlockRestore with the original inodes and birth times.
	Restore      Kind = "restore"
	BlockRestore Kind = "block-restore"
	// Wipe deletes a node's files. Truncate and BitFlip damage one of them.
	Wipe     Kind = "wipe"
	Truncate Kind = "truncate"
	BitFlip  Kind = "bit-flip"
	// Clone starts a copy beside the live node.
	Clone Kind = "clone"
	// NewAddress restarts the node on other ports.
	NewAddress Kind = "new-address"
	// FileSizeLimit makes the kernel fail every write to a file.
	FileSizeLimit Kind = "file-size-limit"
	// ClockAhead and ClockBehind shift the node's clock by Year. TLS keeps the true time.
	ClockAhead  Kind = "clock-ahead"
	ClockBehind Kind = "clock-behind"
	// ColdStart kills all nodes, of which f return rolled back or empty.
	ColdStart Kind = "cold-start"

	NoSpace    = Kind(inject.NoSpace)
	IOError    = Kind(inject.IOError)
	FailedSync = Kind(inject.FailedSync)
	TornWrite  = Kind(inject.TornWrite)
	SlowDisk   = Kind(inject.Slow)
	Stall      = Kind(inject.Stall)
)

const (
	// Year is the error of a faulty clock.
	Year = 365 * 24 * time.Hour
	// slowLinkDelay applies in each direction.
	slowLinkDelay = 50 * time.Millisecond
	// cloneLifetime is the least time for which a clone runs.
	cloneLifetime = 2 * time.Second
)

// injection is one execution of a Fault.
type injection struct {
	*runner
	event  *Event
	node   *harness.Node
	random *rand.Rand
}

// An injector causes a fault, and returns the function that removes its cause.
type injector func(context.Context, injection) (repair func() error, err error)

var injectors = map[Kind]injector{
	Kill:             newOfflineInjector(func(injection) error { return nil }),
	Wipe:             newOfflineInjector(func(fault injection) error { return disk.Wipe(fault.node.DataDirectory) }),
	NewAddress:       newOfflineInjector(func(fault injection) error { return fault.node.ChangeAddress() }),
	Truncate:         newCorruptionInjector(disk.TruncateFile),
	BitFlip:          newCorruptionInjector(disk.FlipBit),
	Restore:          newRestoreInjector(disk.Copy, disk.CopyOver, disk.Tar),
	BlockRestore:     newRestoreInjector(disk.BlockLevel),
	CrashLoop:        injectCrashLoop,
	Restart:          injectRestart,
	Pause:            injectPause,
	Partition:        newLinkInjector(network.Link{BlockPackets: true}),
	SlowLink:         newLinkInjector(network.Link{Delay: slowLinkDelay}),
	PartialPartition: injectPartialPartition,
	OneWayPartition:  injectOneWayPartition,
	Clone:            injectClone,
	FileSizeLimit:    injectFileSizeLimit,
	ColdStart:        injectColdStart,
	ClockAhead:       newInProcessInjector(inject.Faults{ClockOffset: Year}),
	ClockBehind:      newInProcessInjector(inject.Faults{ClockOffset: -Year}),
	NoSpace:          newInProcessInjector(inject.Faults{Disk: inject.NoSpace}),
	IOError:          newInProcessInjector(inject.Faults{Disk: inject.IOError}),
	FailedSync:       newInProcessInjector(inject.Faults{Disk: inject.FailedSync}),
	TornWrite:        newInProcessInjector(inject.Faults{Disk: inject.TornWrite}),
	SlowDisk:         newInProcessInjector(inject.Faults{Disk: inject.Slow}),
	Stall:            newInProcessInjector(inject.Faults{Disk: inject.Stall}),
}

// ListKinds returns the kinds other than the procedures, in alphabetical order.
func ListKinds() []Kind { return slices.Sorted(maps.Keys(injectors)) }

func newOfflineInjector(modify func(injection) error) injector {
	return func(_ context.Context, fault injection) (func() error, error) {
		if err := harness.KillNodes(fault.node); err != nil {
			return nil, err
		}
		return fault.node.Start, modify(fault)
	}
}

func newCorruptionInjector(corrupt func(string, *rand.Rand) (string, error)) injector {
	return newOfflineInjector(func(fault injection) error {
		description, err := corrupt(fault.node.DataDirectory, fault.random)
		fault.event.addDetail("%s", description)
		return err
	})
}

// selectSnapshot returns a new snapshot of node, or one from an earlier round.
func (fault injection) selectSnapshot(node *harness.Node) (*disk.Snapshot, error) {
	if previous := fault.snapshots[node]; previous != nil {
		if fault.random.IntN(2) == 0 {
			fault.event.addDetail("earlier snapshot of %s", node)
			return previous, nil
		}
		if err := previous.Delete(); err != nil {
			return nil, err
		}
	}
	snapshot, err := node.TakeSnapshot()
	fault.snapshots[node] = snapshot
	return snapshot, err
}

func newRestoreInjector(methods ...disk.RestoreMethod) injector {
	return func(ctx context.Context, fault injection) (func() error, error) {
		method := methods[fault.random.IntN(len(methods))]
		fault.event.addDetail("%s", method)
		snapshot, err := fault.selectSnapshot(fault.node)
		if err != nil {
			return nil, err
		}
		// The restore must lose entries that have receipts.
		if err := harness.WaitForWrites(ctx, fault.node); err != nil {
			return nil, err
		}
		return newOfflineInjector(func(injection) error { return snapshot.Restore(method) })(ctx, fault)
	}
}

// injectColdStart kills all nodes at once, then rolls back or wipes f disks.
func injectColdStart(ctx context.Context, fault injection) (func() error, error) {
	nodes := fault.cluster.Nodes
	fault.event.Survivors = nil
	steps := []func() error{
		func() error { return harness.WaitUntilReady(ctx, nodes...) },
		func() error { return harness.WaitForWrites(ctx, nodes...) },
		func() error { return harness.KillNodes(nodes...) },
	}
	for _, index := range fault.random.Perm(len(nodes))[:GetFaultTolerance(len(nodes))] {
		node := nodes[index]
		if fault.random.IntN(3) == 0 {
			fault.event.addDetail("%s wiped", node)
			steps = append(steps, func() error { return disk.Wipe(node.DataDirectory) })
			continue
		}
		snapshot, err := fault.selectSnapshot(node)
		if err != nil {
			return nil, err
		}
		method := []disk.RestoreMethod{disk.Copy, disk.BlockLevel}[fault.random.IntN(2)]
		fault.event.addDetail("%s restored by %s", node, method)
		steps = append(steps, func() error { return snapshot.Restore(method) })
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return func() error { return harness.StartNodes(nodes...) }, nil
}

// injectCrashLoop kills the node three more times during its recovery.
func injectCrashLoop(_ context.Context, fault injection) (func() error, error) {
	return func() error {
		for range 3 {
			if err := fault.node.Start(); err != nil {
				return err
			}
			time.Sleep(time.Duration(fault.random.IntN(800)) * time.Millisecond)
			if err := harness.KillNodes(fault.node); err != nil {
				return err
			}
		}
		return fault.node.Start()
	}, harness.KillNodes(fault.node)
}

func injectRestart(ctx context.Context, fault injection) (func() error, error) {
	return fault.node.Start, fault.node.Stop(ctx)
}

func injectPause(_ context.Context, fault injection) (func() error, error) {
	return fault.node.Process().Resume, fault.node.Process().Pause()
}

func (fault injection) healNetwork() error {
	fault.cluster.HealNetwork()
	return nil
}

func newLinkInjector(link network.Link) injector {
	return func(_ context.Context, fault injection) (func() error, error) {
		target, others := []*harness.Node{fault.node}, fault.cluster.ListOtherHosts(fault.node)
		fault.cluster.SetLinks(target, others, link)
		fault.cluster.SetLinks(others, target, link)
		return fault.healNetwork, nil
	}
}

// injectPartialPartition cuts a single link.
func injectPartialPartition(_ context.Context, fault injection) (func() error, error) {
	peer := fault.event.Survivors[fault.random.IntN(len(fault.event.Survivors))]
	fault.event.addDetail("%s cut off from %s", fault.node, peer)
	fault.cluster.Partition([]*harness.Node{fault.node}, []*harness.Node{peer})
	// Either end can count as the failed machine, so neither has to accept writes.
	fault.event.Survivors = slices.DeleteFunc(fault.event.Survivors, func(node *harness.Node) bool { return node == peer })
	return fault.healNetwork, nil
}

func injectOneWayPartition(_ context.Context, fault injection) (func() error, error) {
	sources, destinations := []*harness.Node{fault.node}, fault.cluster.ListOtherHosts(fault.node)
	if fault.random.IntN(2) == 0 {
		sources, destinations = destinations, sources
	}
	link := []network.Link{{BlockPackets: true}, {BlockConnections: true}}[fault.random.IntN(2)]
	fault.event.addDetail("%v to %v %+v", sources, destinations, link)
	fault.cluster.SetLinks(sources, destinations, link)
	return fault.healNetwork, nil
}

func injectClone(ctx context.Context, fault injection) (func() error, error) {
	clone, err := fault.node.Clone()
	if err != nil {
		return nil, err
	}
	// The copy paused the original, which must be live again for the clone to be refused.
	if err := harness.WaitUntilReady(ctx, append([]*harness.Node{fault.node}, fault.event.Survivors...)...); err != nil {
		return nil, err
	}
	expiry := time.After(cloneLifetime)
	return func() error {
		<-expiry
		if err := errors.Join(harness.WaitUntilReady(ctx, fault.node), harness.WaitForWrites(ctx, fault.node)); err != nil {
			return fmt.Errorf("the clone evicted its original: %w", err)
		}
		_ = harness.KillNodes(clone) // A refused clone may have exited.
		return os.RemoveAll(clone.DataDirectory)
	}, clone.Start()
}

// injectFileSizeLimit fails writes in the kernel, so it also reaches etcd, which
// does not use the injectable file system.
func injectFileSizeLimit(_ context.Context, fault injection) (func() error, error) {
	target := fault.node.Process()
	return func() error { return target.LimitFileSize(process.NoFileSizeLimit) }, target.LimitFileSize(0)
}

func newInProcessInjector(faults inject.Faults) injector {
	return func(_ context.Context, fault injection) (func() error, error) {
		return func() error { return fault.node.SetFaults(inject.Faults{}) }, fault.node.SetFaults(faults)
	}
}
