package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
)

// registrationTimeout exceeds the time in which the operator's table shows a restarted node's protocol version.
const registrationTimeout = 5 * time.Second

// mirrorModes has the mode in force of each shard that signs.
type mirrorModes map[ct.ShardName]protocol.MirrorMode

// listOthers returns the shards that do not have mode, in order.
func (m mirrorModes) listOthers(mode protocol.MirrorMode) (names []ct.ShardName) {
	for name, actual := range m {
		if actual != mode {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// readMirrorModes omits the shards whose record it cannot read, and returns one of those errors.
func (r *rollout) readMirrorModes(ctx context.Context) (modes mirrorModes, err error) {
	if len(r.hosts) == 0 {
		return nil, nil
	}
	type result struct {
		protocol.LockRecord
		err error
	}
	shards, modes := r.hosts[0].nextConfig.Shards, mirrorModes{}
	for i, read := range parallel.Map(maxConcurrentSessions, shards, func(_ int, shard config.Shard) (read result) {
		read.LockRecord, read.err = r.readLockRecord(ctx, r.hosts[0].next.LogIDs[shard.Name])
		return read
	}) {
		if read.err != nil {
			err = read.err
		} else if read.Head.IsCreated() && !read.Head.IsPinned() && read.ForkReason == "" {
			modes[shards[i].Name] = read.Head.Mirror.Mode
		}
	}
	return modes, err
}

// getNextMode returns the mode that the cluster file asks for.
func (r *rollout) getNextMode() protocol.MirrorMode {
	if slices.ContainsFunc(r.hosts, func(h *host) bool { return h.nextConfig.OutsideEvidence.WaitsForMirror() }) {
		return protocol.Synchronous
	}
	return protocol.Asynchronous
}

// checkSynchronousMirror refuses to remove or redirect a mirror that a shard may need for its commits. No option overrides it.
func (r *rollout) checkSynchronousMirror(modes mirrorModes, readErr error) error {
	installed, isChanged := r.compareMirrorLocations()
	switch names := modes.listOthers(protocol.Asynchronous); {
	case !isChanged:
		return nil
	case len(names) > 0:
		return fmt.Errorf("the commits of the shards %v wait for the mirror at %s, so it cannot be removed, and its endpoint, bucket and prefix cannot change; "+
			"first apply `mode: asynchronous` with the present mirror, or if that is down or lost, run `tilelog mirror detach`", names, installed.GetLocation())
	case readErr != nil && installed.WaitsForMirror():
		return fmt.Errorf("the mirror at %s cannot change while it is unknown whether commits wait for it: %w", installed.GetLocation(), readErr)
	default:
		return nil
	}
}

// printModeChange also shows a change that no file's difference shows, such as the default of a new release.
func (r *rollout) printModeChange(modes mirrorModes) (isPending bool) {
	next := r.getNextMode()
	names := modes.listOthers(next)
	switch {
	case len(names) == 0 || !slices.ContainsFunc(r.hosts, func(h *host) bool { return config.UsesMirror(h.nextConfig.HasRole) }):
		return false
	case next == protocol.Synchronous:
		fmt.Fprintf(r.Output, "To become synchronous: %v\n  Each receipt will wait for the mirror's bucket. While the bucket is down, submissions will get status 503.\n"+
			"  To prevent this, set outside_evidence.mirror.mode to %s.\n", names, config.MirrorAsynchronous)
	default:
		fmt.Fprintf(r.Output, "To become asynchronous: %v\n  Receipts will not wait for the mirror's bucket. A restore of several disks can then halt or fork the log.\n", names)
	}
	return true
}

// waitForMirrorMode returns once every shard has the cluster file's mode, or cannot get it before a later run.
func (r *rollout) waitForMirrorMode(ctx context.Context) error {
	next, startTime := r.getNextMode(), time.Now()
	if r.AllowsOutage || len(r.SkippedNodes) > 0 {
		fmt.Fprintf(r.Output, "The shards may not be %s yet; `tilelog status` shows their modes.\n", next)
		return nil
	}
	fmt.Fprintf(r.Output, "Waiting until every shard is %s.\n", next)
	for deadline := startTime.Add(r.StartTimeout); wait.Sleep(ctx, pollInterval); {
		modes, err := r.readMirrorModes(ctx)
		pending := modes.listOthers(next)
		if err == nil && len(pending) == 0 {
			return nil
		}
		r.refreshMembers(ctx)
		if outdated := r.listOutdatedNodes(); next == protocol.Synchronous && len(outdated) > 0 && time.Since(startTime) > registrationTimeout {
			fmt.Fprintf(r.Output, "The shards %v become synchronous once the nodes %v run this release, or are removed.\n", pending, outdated)
			return nil
		}
		// A shard leaves the mode only when its members have verified their disks, which has no time limit.
		if next == protocol.Asynchronous && slices.ContainsFunc(r.members, func(node operator.NodeStatus) bool { return node.State == topology.StateServing }) {
			deadline = time.Now().Add(r.StartTimeout)
		}
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("the shards %v are not %s after %s; `tilelog status` has the cause", pending, next, r.StartTimeout), err)
		}
	}
	return ctx.Err()
}

func (r *rollout) listOutdatedNodes() []topology.NodeName {
	var nodes []topology.Node
	for _, member := range r.members {
		nodes = append(nodes, member.Node)
	}
	return topology.ListOutdatedNodes(nodes)
}
