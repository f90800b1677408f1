// Package rollout applies a cluster file to the hosts: it generates the bundles, shows how
// they differ from the installed ones, and installs them one node at a time.
//
// Each action is derived from the hosts' files and the running nodes, so a run that was
// interrupted is completed by the next.
package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/config/setup"
	"navarretrust.example/tilelog/internal/operator"
)

// maxConcurrentSessions is below the 10 unauthenticated connections that a jump host's sshd allows.
const maxConcurrentSessions = 8

// Options configures Apply.
type Options struct {
	setup.Options
	// SkippedNodes are neither read nor changed.
	SkippedNodes []string
	// ReplacedRevision may be overwritten although the directory did not generate it.
	ReplacedRevision config.Revision
	// AllowsOutage permits a restart that the other nodes cannot cover.
	AllowsOutage bool
	// StartTimeout bounds the wait for a node's first answer, but not its recovery.
	StartTimeout time.Duration
	IsDryRun     bool
	// ConfirmChanges is called once the changes are printed. An error cancels them.
	ConfirmChanges func() error
	// nextRotationStep is the step of a CA rotation that follows this run, or empty.
	nextRotationStep bundle.RotationStep
}

type rollout struct {
	Options
	directory bundle.Directory
	hosts     []*host
	// cluster is nil until a node answers.
	cluster *operator.Connection
	// members is from the last call of refreshMembers.
	members []operator.NodeStatus
	// isRemovable is by base64 log ID, for the shards that a node runs and the bundles lack.
	isRemovable map[string]bool
	// changesMirrorMode means that a shard's mode in force is not that of the cluster file.
	changesMirrorMode bool
}

// Apply makes the hosts run the cluster file. It stops at the first failure.
func Apply(ctx context.Context, options Options) error {
	// A step of a CA rotation cannot be undone, so it waits until the hosts run the previous one.
	if options.RotateAuthority != "" {
		fmt.Fprintf(options.Output, "Applying the pending changes before the step %q.\n", options.RotateAuthority)
		pending := options
		pending.RotateAuthority, pending.RotateCertificates = "", false
		pending.nextRotationStep = options.RotateAuthority
		if err := Apply(ctx, pending); err != nil {
			return fmt.Errorf("%w\nThe step %q was not taken", err, options.RotateAuthority)
		}
	}
	return setup.UseBundles(options.Options, func(plan bundle.Plan, previous bundle.OperatorSnapshot) error {
		r := &rollout{Options: options, directory: bundle.Directory(plan.SourceDirectory)}
		defer func() {
			if r.cluster != nil {
				r.cluster.Close()
			}
		}()
		hasActions, err := r.prepareActions(ctx, plan)
		if err != nil || r.IsDryRun {
			// The operator directories must describe what the hosts run.
			err = errors.Join(err, previous.Restore())
		}
		if err != nil {
			return fmt.Errorf("%w\nNo host was changed", err)
		} else if !hasActions {
			return nil
		}
		if err := r.runActions(ctx); err != nil {
			return fmt.Errorf("%w\nStopped at this failure. Remove its cause and run `tilelog apply` again", err)
		}
		if len(r.SkippedNodes) > 0 {
			fmt.Fprintf(r.Output, "Not updated: %s. Run this command again without --skip.\n", strings.Join(r.SkippedNodes, ", "))
		}
		fmt.Fprintln(r.Output, "The cluster file is applied. Back up this directory, without operator/ and operators/.")
		return nil
	})
}

// prepareActions changes no host. It reports whether there are confirmed actions to run.
func (r *rollout) prepareActions(ctx context.Context, plan bundle.Plan) (hasActions bool, _ error) {
	if err := r.readHosts(ctx, plan.Nodes); err != nil {
		return false, err
	}
	printChanges(r.Output, r.hosts)
	// Hosts without bundles may be new or reinstalled ones of an existing log.
	if slices.ContainsFunc(r.hosts, func(h *host) bool { return len(h.installed.Files) > 0 }) || r.hasClusterStarted(ctx) {
		r.refreshMembers(ctx)
		r.inspectDirectories(ctx)
		r.readRemovals(ctx)
	}
	if r.cluster != nil {
		r.cluster.RecordCreations(ctx, r.Output)
		if err := r.directory.MergeUnusedKeys(plan.Operators); err != nil {
			return false, err
		}
	}
	modes, modesErr := r.readMirrorModes(ctx)
	replaced, err := r.checkRevisions()
	if err := errors.Join(err, r.checkShards(ctx), r.checkShardSettings(ctx), r.checkNodes(ctx), r.checkSkippedNodes(), r.checkMirrorChange(),
		r.checkSynchronousMirror(modes, modesErr), r.checkMirrorCredentials(ctx), ctx.Err()); err != nil {
		return false, err
	}
	if len(replaced) == 0 {
		if replaced, err = r.listReplicatedRevision(ctx); err != nil {
			return false, err
		}
	}
	if len(replaced) == 0 {
		replaced = r.listAmbiguousRevision()
	}
	r.previewRevision(replaced)
	if r.nextRotationStep != "" && !r.AllowsOutage {
		// The step restarts every node that runs after this run.
		if err := r.checkRestarts(func(h *host) bool { return r.needsStart(h) || r.getMember(h).State != topology.StateDown }); err != nil {
			return false, err
		}
	}
	hasActions = r.printActions()
	if r.changesMirrorMode = r.printModeChange(modes); !hasActions && !r.changesMirrorMode {
		fmt.Fprintln(r.Output, "The hosts already run this configuration.")
		return false, nil
	}
	if err := r.checkRestarts(r.needsRestart); err != nil && !r.AllowsOutage {
		return false, err
	}
	if r.IsDryRun {
		return false, nil
	}
	if err := r.ConfirmChanges(); err != nil {
		return false, err
	}
	// A freeze_at may have passed while the question was unanswered.
	if err := r.checkShardSettings(ctx); err != nil {
		return false, err
	}
	return true, r.supersedeRevisions(plan, replaced)
}

// listReplicatedRevision returns the revision of the settings in force if the bundles must supersede it, because the
// write sets ignore a lower one. The directory is then outdated, so ReplacedRevision must name the revision in force.
func (r *rollout) listReplicatedRevision(ctx context.Context) ([]bundle.Revision, error) {
	if len(r.hosts) == 0 {
		return nil, nil
	}
	next := r.hosts[0].next
	revisions := parallel.Map(maxConcurrentSessions, r.hosts[0].nextConfig.Shards, func(_ int, shard config.Shard) config.Revision {
		// Without the record, the revision is not raised, and the settings in force remain.
		record, _ := r.readLockRecord(ctx, next.LogIDs[shard.Name])
		return config.Revision(record.Head.Settings.Revision)
	})
	newest := slices.Max(append(revisions, next.Revision.Number))
	if newest == next.Revision.Number {
		return nil, nil
	}
	if newest != r.ReplacedRevision {
		return nil, fmt.Errorf("the shards' settings in force have revision %d, so the nodes ignore those of this directory's revision %d.\n"+
			"Use the current directory, or check that this one has the intended settings and add --replace-revision %[1]d", newest, next.Revision.Number)
	}
	return []bundle.Revision{{Number: newest, Digest: "superseded"}}, nil
}

// listAmbiguousRevision returns an unchanged revision beside which the files of another node still
// apply. The nodes cannot order those files; only a new revision shows that the cluster file is later.
func (r *rollout) listAmbiguousRevision() []bundle.Revision {
	if len(r.hosts) == 0 {
		return nil
	}
	number := r.hosts[0].next.Revision.Number
	if !slices.ContainsFunc(r.members, func(node operator.NodeStatus) bool { return node.AmbiguousRootsRevision == number }) {
		return nil
	}
	fmt.Fprintf(r.Output, "\nThe roots and blocked keys of a node with an earlier revision than %d still apply. A new revision replaces them.\n", number)
	return []bundle.Revision{{Number: number, Digest: "superseded"}}
}

// previewRevision makes the planned actions those that follow supersedeRevisions, without changing the directory.
func (r *rollout) previewRevision(replaced []bundle.Revision) {
	for _, revision := range replaced {
		for _, h := range r.hosts {
			h.next.Revision.Number = max(h.next.Revision.Number, revision.Number+1)
		}
	}
}

// supersedeRevisions gives the bundles a higher revision than any in replaced.
func (r *rollout) supersedeRevisions(plan bundle.Plan, replaced []bundle.Revision) error {
	if len(replaced) == 0 {
		return nil
	}
	if err := r.directory.ExtendHistory(replaced...); err != nil {
		return err
	}
	plan.RotateCertificates = false
	if err := r.directory.Generate(plan); err != nil {
		return err
	}
	history, err := r.directory.ReadHistory()
	if err != nil {
		return err
	}
	for _, h := range r.hosts {
		h.next.Revision = history[len(history)-1]
	}
	return nil
}

func (r *rollout) readHosts(ctx context.Context, nodes []config.Node) error {
	for _, name := range r.SkippedNodes {
		if !slices.ContainsFunc(nodes, func(node config.Node) bool { return string(node.Name) == name }) {
			return fmt.Errorf("--skip names %q, which is not a node in the cluster file", name)
		}
	}
	for _, node := range nodes {
		if !slices.Contains(r.SkippedNodes, string(node.Name)) {
			r.hosts = append(r.hosts, &host{name: node.Name, configFile: r.directory.ConfigFile(node.Name)})
		}
	}
	return errors.Join(parallel.Map(maxConcurrentSessions, r.hosts, func(_ int, h *host) error { return h.readBundles(ctx) })...)
}

// refreshMembers finds no member while the cluster is stopped.
func (r *rollout) refreshMembers(ctx context.Context) {
	if r.cluster == nil {
		if r.cluster, _ = operator.Connect(ctx, r.directory.OperatorDirectory()); r.cluster != nil {
			if err := durable.WriteFile(r.directory.StartedFile(), nil); err != nil {
				fmt.Fprintf(r.Output, "Cannot record that the cluster has started: %v\n", err)
			}
		}
	}
	if r.cluster != nil {
		r.members = r.cluster.DescribeMembers(ctx)
	}
}

// getMember describes a node that has not joined as down.
func (r *rollout) getMember(h *host) operator.NodeStatus {
	if index := slices.IndexFunc(r.members, func(node operator.NodeStatus) bool { return node.Name == h.name }); index >= 0 {
		return r.members[index]
	}
	return operator.NodeStatus{Node: topology.Node{State: topology.StateDown}}
}

func needsInstallation(h *host) bool {
	return h.installed.Revision != h.next.Revision || len(h.listChanges()) > 0
}

// needsStart leaves a drained node stopped.
func (r *rollout) needsStart(h *host) bool {
	member := r.getMember(h)
	return member.State == topology.StateDown && !member.Draining
}

func (r *rollout) isOutdated(h *host) bool {
	member := r.getMember(h)
	return member.State != topology.StateDown && member.RestartDigest != h.restartDigest
}

func (r *rollout) needsRestart(h *host) bool { return r.isOutdated(h) && !r.needsReload(h) }

func (r *rollout) selectHosts(matches func(*host) bool) []*host {
	return slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return !matches(h) })
}

func (r *rollout) printActions() (hasActions bool) {
	fmt.Fprintln(r.Output)
	printAction := func(action string, isNeeded func(*host) bool) {
		if hosts := r.selectHosts(isNeeded); len(hosts) > 0 {
			fmt.Fprintf(r.Output, "%s: %s\n", action, joinNames(hosts))
			hasActions = true
		}
	}
	printAction("To install", needsInstallation)
	printAction("To start", r.needsStart)
	printAction("To change the shards without a restart", r.needsReload)
	printAction("To restart, one at a time", r.needsRestart)
	return hasActions
}
