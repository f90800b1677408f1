package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/operator"
)

// checkNodes returns an error if the new bundles take data out of service, or replace the lock.
func (r *rollout) checkNodes(ctx context.Context) error {
	if err := r.checkDirectoryChanges(); err != nil {
		return err
	}
	for _, h := range r.hosts {
		if err := r.checkStorageChange(ctx, h); err != nil {
			return err
		}
	}
	if err := r.checkEmptyStarts(ctx); err != nil {
		return err
	}
	// A host that earlier runs skipped has outdated seeds.
	var newest *host
	for _, h := range r.hosts {
		if len(h.installedConfig.Seeds) > 0 && (newest == nil || h.installed.Revision.Number > newest.installed.Revision.Number) {
			newest = h
		}
	}
	if newest == nil {
		return nil
	}
	if err := r.checkLockIdentity(ctx, newest); err != nil {
		return err
	}
	installedSeeds, nextSeeds := newest.installedConfig.Seeds, newest.nextConfig.Seeds
	if err := r.checkLockChange(installedSeeds, nextSeeds); err != nil && !r.AllowsOutage {
		return err
	}
	hasSameAddresses := slices.EqualFunc(installedSeeds, nextSeeds, func(a, b config.Seed) bool { return a.Address == b.Address })
	if r.cluster != nil || hasSameAddresses {
		return nil
	}
	isRunning, err := operator.ProbeSeeds(ctx, r.directory.OperatorFiles(), installedSeeds)
	if isRunning || slices.ContainsFunc(r.hosts, r.isRunning) {
		return errors.New("the cluster is running, but none of the new seeds is answering, so the changed nodes could not join it; " +
			"keep the address and the lock role of a running node and change them in a later run, or stop all nodes")
	}
	return err
}

// checkLockIdentity returns an error if running nodes would use two locks. newest has the cluster's settings.
func (r *rollout) checkLockIdentity(ctx context.Context, newest *host) error {
	next := newest.nextConfig.ExternalLock.Endpoints
	changesKind := func(h *host) bool {
		return h.installedConfig.Name != "" && (len(h.installedConfig.ExternalLock.Endpoints) == 0) != (len(next) == 0)
	}
	refusal := errors.New("external_lock cannot be added or deleted while nodes run, because the cluster would use two locks")
	switch installed := newest.installedConfig.ExternalLock.Endpoints; {
	case changesKind(newest) && r.cluster != nil:
		return refusal
	case changesKind(newest):
		return r.requireStopped(r.hosts, refusal)
	case slices.Equal(installed, next):
	case r.cluster == nil:
		if err := r.requireStopped(r.hosts, errors.New("external_lock.endpoints cannot change while nodes run and none answers; restore the connection, or stop them")); err != nil {
			return err
		}
	default:
		if err := r.cluster.CheckLockEndpoints(ctx, r.directory.OperatorFiles(), slices.Concat(installed, next)); err != nil {
			return fmt.Errorf("%w, so the cluster would use two locks; correct external_lock.endpoints, or stop all nodes first", err)
		}
	}
	// An earlier run with --skip may have changed only the other hosts.
	return r.requireStopped(r.selectHosts(changesKind), refusal)
}

// checkStorageChange returns an error if the node would stop serving data that the cluster needs.
func (r *rollout) checkStorageChange(ctx context.Context, h *host) error {
	member, refusal := r.getMember(h), r.checkDirectoryMove(h)
	if !h.nextConfig.HasRole(topology.RoleStorage) {
		refusal = fmt.Errorf("node %s would lose the storage role; first run `tilelog node drain %[1]s`, or `tilelog node remove %[1]s` if it is lost", h.name)
	}
	switch {
	case refusal == nil:
		return nil
	case r.cluster == nil && h.installedConfig.HasRole(topology.RoleStorage):
		return fmt.Errorf("%w; no node answers, and a drain needs the nodes to run with their installed bundles", refusal)
	case !member.HasRole(topology.RoleStorage):
		return nil
	case !member.Draining:
		return refusal
	}
	listRemaining := r.cluster.ListRemainingData
	if member.State == topology.StateDown {
		listRemaining = r.cluster.ListRemainingEntries
	}
	if pending := listRemaining(ctx, h.name); len(pending) > 0 {
		return fmt.Errorf("%w; its drain is incomplete: %s", refusal, strings.Join(pending, "; "))
	}
	return nil
}

// checkLockChange returns an error unless a majority of the lock's nodes keeps the role.
// Otherwise the new lock nodes could found a second, empty lock.
func (r *rollout) checkLockChange(installedSeeds, nextSeeds []config.Seed) error {
	voterCount, keptCount := 0, 0
	for _, seed := range installedSeeds {
		member := r.getMember(&host{name: seed.Name})
		hasLeft := r.cluster != nil && member.State == topology.StateDown && (member.Name == "" || member.Draining)
		if !seed.AsNode().HasRole(topology.RoleLock) || hasLeft {
			continue
		}
		voterCount++
		if slices.ContainsFunc(nextSeeds, func(next config.Seed) bool { return next.Name == seed.Name && next.AsNode().HasRole(topology.RoleLock) }) {
			keptCount++
		}
	}
	if majority := voterCount/2 + 1; voterCount > 0 && keptCount < majority {
		return fmt.Errorf("%d of the %d lock nodes would keep the lock role, expected at least %d; move the role in several runs", keptCount, voterCount, majority)
	}
	return nil
}

// checkRestarts applies operator.CheckRestart to the state that runActions will find at the restart of each selected host.
func (r *rollout) checkRestarts(isRestarted func(*host) bool) error {
	nodes := slices.Clone(r.members)
	setUpdated := func(h *host) {
		updated := operator.NodeStatus{Node: h.nextConfig.AsSeed().AsNode()}
		updated.State, updated.Draining = topology.StateServing, r.getMember(h).Draining
		nodes = append(slices.DeleteFunc(nodes, func(node operator.NodeStatus) bool { return node.Name == h.name }), updated)
	}
	for _, h := range r.selectHosts(r.needsStart) {
		setUpdated(h)
	}
	for _, h := range r.listUpdateOrder() {
		if !isRestarted(h) {
			continue
		}
		if _, err := operator.CheckRestart(nodes, h.name); err != nil {
			return err
		}
		setUpdated(h)
	}
	return nil
}
