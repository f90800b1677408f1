package member

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"navarretrust.example/tilelog/internal/lock"
	"navarretrust.example/tilelog/internal/lock/lockpb"
	"navarretrust.example/tilelog/internal/topology"
)

// checkColdStart returns nil if self is to found a new cluster: it has the lowest
// name among a majority of idle nodes, and the others have been absent for a while.
// Records that only an absent node holds are a lock rollback, which storage detects.
func checkColdStart(self topology.NodeName, views []peerView, majority int) error {
	var absent []topology.NodeName
	founder, isAbsenceRecent := self, false
	for _, view := range views {
		switch {
		case view.status == nil:
			absent, isAbsenceRecent = append(absent, view.name), isAbsenceRecent || !view.hasFailedFor(absenceTimeout)
		case !view.status.IsIdle:
			return fmt.Errorf("%s has had a leader recently, which this node does not reach", view.name)
		default:
			founder = min(founder, view.name)
		}
	}
	if isAbsenceRecent || 1+len(views)-len(absent) < majority {
		return fmt.Errorf("cold start, and the lock nodes %v do not answer", absent)
	}
	if founder != self {
		return fmt.Errorf("cold start by %s", founder)
	}
	return nil
}

// foundCluster starts a cluster of one member with the latest records of all nodes
// that answer. Those nodes then join it as they would any other.
func (m *Member) foundCluster(ctx context.Context, views []peerView) error {
	records := recordSet{}
	for _, view := range views {
		if view.status == nil {
			continue
		}
		collectCtx, cancel := context.WithTimeout(ctx, absenceTimeout)
		collected, err := m.peers.newClient(view.name).Collect(collectCtx, &lockpb.CollectRequest{})
		cancel()
		if err != nil {
			return fmt.Errorf("cold start, collecting the records of %s: %w", view.name, err)
		}
		for key, value := range collected.Values {
			records.add(key, value)
		}
	}
	m.stopInstance()
	m.readRecords(records)
	err := m.startInstance(ctx, embed.ClusterStateFlagNew, fmt.Sprintf("%s=%s", m.options.Name, m.getPeerURL()), func(founder *instance) error {
		founder.foundingTime = time.Now()
		for key, value := range records {
			if _, err := founder.runTransaction(ctx, lock.NewSwap([]byte(key), nil, value)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("founding a cluster: %w", err)
	}
	m.options.Logger.Info("founded the lock", "record_count", len(records))
	return nil
}
