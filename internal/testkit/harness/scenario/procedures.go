package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

// The procedures are the kinds with several steps, which mostly are operator commands.
const (
	MoveShard Kind = "move-shard"
	// Drain runs `node drain`, and Replace a wipe and `node remove`. Both end with `node add`.
	// The first command may be refused without a spare host, or beside another fault.
	Drain   Kind = "drain"
	Replace Kind = "replace"
	// Recover kills all nodes, and resumes the log without one, which later returns rolled back.
	Recover Kind = "recover"
	// RollingRestore rolls every node back, each as soon as `node wait` returns for the previous one.
	RollingRestore Kind = "rolling-restore"
	// FlappingPartition cuts a node off four times, for up to 15 s each.
	FlappingPartition Kind = "flapping-partition"
)

var procedures = map[Kind]injector{
	MoveShard:         injectMove,
	Drain:             injectDrain,
	Replace:           injectReplacement,
	Recover:           injectRecovery,
	RollingRestore:    injectRollingRestore,
	FlappingPartition: injectFlappingPartition,
}

// ListProcedures returns the procedures in alphabetical order.
func ListProcedures() []Kind { return slices.Sorted(maps.Keys(procedures)) }

func findInjector(kind Kind) injector {
	if inject := injectors[kind]; inject != nil {
		return inject
	}
	return procedures[kind]
}

func (fault injection) runCommand(ctx context.Context, arguments ...string) error {
	_, err := fault.cluster.RunOperatorCommand(ctx, arguments...)
	return err
}

// tryCommand is runCommand for a command that needs a spare host or a working sequencer. It may
// fail if the round has another fault, or if isPossible is false.
func (fault injection) tryCommand(ctx context.Context, isPossible bool, arguments ...string) error {
	err := fault.runCommand(ctx, arguments...)
	if err != nil && (!isPossible || len(fault.event.Kinds) > 1) {
		fault.event.addDetail("%v was refused or timed out", arguments)
		return nil
	}
	return err
}

// listSpareNodes returns the nodes beyond the first 2f+1, which lack the lock role.
func (fault injection) listSpareNodes() []*harness.Node {
	return fault.cluster.Nodes[2*GetFaultTolerance(len(fault.cluster.Nodes))+1:]
}

// injectMove moves a shard away from the target, which may be its sequencer.
func injectMove(ctx context.Context, fault injection) (func() error, error) {
	logs, survivors := fault.cluster.Target.Logs, fault.event.Survivors
	shard, successor := logs[fault.random.IntN(len(logs))].Name, survivors[fault.random.IntN(len(survivors))].Name
	return func() error { return nil }, fault.tryCommand(ctx, true, "shard", "move", shard, successor)
}

func injectDrain(ctx context.Context, fault injection) (func() error, error) {
	fault.scheduleAddition(ctx)
	return func() error { return nil }, fault.tryCommand(ctx, slices.Contains(fault.listSpareNodes(), fault.node), "node", "drain", fault.node.Name)
}

// scheduleAddition puts `node add` after the round's other repairs, because it waits for full redundancy.
func (fault injection) scheduleAddition(ctx context.Context) {
	fault.finalRepairs = append(fault.finalRepairs, func() error { return fault.runCommand(ctx, "node", "add", fault.node.Name) })
}

// injectReplacement removes a dead node, and adds an empty one under its name.
func injectReplacement(ctx context.Context, fault injection) (func() error, error) {
	if err := errors.Join(harness.KillNodes(fault.node), disk.Wipe(fault.node.DataDirectory)); err != nil {
		return nil, err
	}
	fault.scheduleAddition(ctx)
	return fault.node.Start, fault.tryCommand(ctx, len(fault.listSpareNodes()) > 0, "node", "remove", fault.node.Name)
}

// injectRecovery kills all nodes, and resumes the log without the target, which later returns with an older disk.
// The targets of the round's earlier faults keep those faults instead.
func injectRecovery(ctx context.Context, fault injection) (func() error, error) {
	snapshot, err := fault.selectSnapshot(fault.node)
	if err != nil {
		return nil, err
	}
	index := slices.Index(fault.event.Targets, fault.node)
	killed, restarted := fault.cluster.Exclude(fault.event.Targets[:index]...), fault.cluster.Exclude(fault.event.Targets[:index+1]...)
	if err := harness.WaitUntilReady(ctx, killed...); err != nil {
		return nil, err
	}
	if err := errors.Join(harness.KillNodes(killed...), snapshot.Restore(disk.BlockLevel), harness.StartNodes(restarted...)); err != nil {
		return nil, err
	}
	if err := harness.WaitForStatus(ctx, restarted, "a boot ID", func(status harness.Status) bool { return status.BootID != "" }); err != nil {
		return nil, err
	}
	return fault.node.Start, fault.runCommand(ctx, "recover")
}

// injectRollingRestore rolls back every node, each as soon as `node wait` returns for the previous one.
func injectRollingRestore(ctx context.Context, fault injection) (func() error, error) {
	for _, node := range fault.cluster.Nodes {
		if _, err := fault.selectSnapshot(node); err != nil {
			return nil, err
		}
	}
	return func() error {
		if err := harness.WaitUntilReady(ctx, fault.cluster.Nodes...); err != nil {
			return err
		}
		for _, index := range fault.random.Perm(len(fault.cluster.Nodes)) {
			node, method := fault.cluster.Nodes[index], []disk.RestoreMethod{disk.Copy, disk.BlockLevel}[fault.random.IntN(2)]
			if err := errors.Join(harness.KillNodes(node), fault.snapshots[node].Restore(method), node.Start(), fault.runCommand(ctx, "node", "wait", node.Name)); err != nil {
				return fmt.Errorf("restore %s by %s: %w", node, method, err)
			}
		}
		return nil
	}, nil
}

// injectFlappingPartition isolates the target three more times, for about as long as the cluster takes to replace it.
func injectFlappingPartition(ctx context.Context, fault injection) (func() error, error) {
	fault.cluster.IsolateNodes(fault.node)
	return func() error {
		for range 3 {
			fault.cluster.HealNetwork()
			time.Sleep(time.Duration(fault.random.Int64N(int64(2 * maxShortHold))))
			fault.cluster.IsolateNodes(fault.node)
			if err := sleepUntil(ctx, time.Now().Add(time.Duration(fault.random.Int64N(int64(longHold))))); err != nil {
				return err
			}
		}
		return fault.healNetwork()
	}, nil
}
