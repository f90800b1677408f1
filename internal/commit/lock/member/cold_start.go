package member

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

// checkColdStart returns nil if this node is to found a new cluster: a majority is
// idle, the others have been absent for a while, and those that precede it have had their turn.
// The nodes are ordered by their failed attempts, and then by name.
// Records that only an absent node holds are a lock rollback, which storage detects.
func (m *Member) checkColdStart(views []peerView, majority int) error {
	var absent, preceding []topology.NodeName
	isAbsenceRecent, waitStartTime := false, cmp.Or(m.coldStartTime, time.Now())
	m.coldStartTime = time.Time{}
	for _, view := range views {
		switch {
		case view.status == nil:
			absent, isAbsenceRecent = append(absent, view.name), isAbsenceRecent || !view.hasFailedFor(absenceTimeout)
		case !view.status.IsIdle:
			return fmt.Errorf("%s has had a leader recently, which this node does not reach", view.name)
		case cmp.Or(cmp.Compare(view.status.YieldCount, m.yieldCount.Load()), cmp.Compare(view.name, m.options.Name)) < 0:
			preceding = append(preceding, view.name)
		}
	}
	if isAbsenceRecent || 1+len(views)-len(absent) < majority {
		return fmt.Errorf("cold start, and the lock nodes %v do not answer", absent)
	}
	if time.Since(waitStartTime) < time.Duration(len(preceding))*foundingTimeout {
		m.coldStartTime = waitStartTime
		return fmt.Errorf("cold start by one of %v", preceding)
	}
	return nil
}

// foundCluster starts a cluster of one member with the latest records of all nodes
// that answer. Those nodes then join it as they would any other.
func (m *Member) foundCluster(ctx context.Context, views []peerView, majority int) error {
	views = slices.DeleteFunc(slices.Clone(views), func(view peerView) bool { return view.status == nil })
	responses, errs := make([]*lockpb.Records, len(views)), make([]error, len(views))
	var calls sync.WaitGroup
	for i, view := range views {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, absenceTimeout)
			defer cancel()
			responses[i], errs[i] = m.peers.newClient(view.name).Collect(ctx, &lockpb.CollectRequest{})
		})
	}
	records, diskCount := recordSet{}, 1
	if m.current.Load() == nil {
		m.readRecords(records, "") // This overlaps the other nodes' reads.
	}
	calls.Wait()
	for i, view := range views {
		collected, err := responses[i], errs[i]
		if status.Code(err) == codes.DeadlineExceeded {
			continue // A node with a stalled disk counts as absent.
		} else if err != nil {
			return fmt.Errorf("cold start, collecting the records of %s: %w", view.name, err)
		}
		diskCount++
		for key, value := range collected.Values {
			records.add(key, value)
		}
	}
	if diskCount < majority {
		return fmt.Errorf("cold start, and only %d lock nodes can read their disks", diskCount)
	}
	m.stopInstance()
	m.readRecords(records, "")
	err := m.startInstance(ctx, func(*config.ServerConfig) error { return nil }, func(founder *instance) error {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		founder.foundingTime = time.Now()
		// Raft ignores a campaign until it has applied the first configuration.
		for !founder.hasLeader() && wait.Sleep(ctx, statusInterval) {
			if founder.raftNode.Status().RaftState == raft.StateFollower {
				_ = founder.raftNode.Campaign(ctx)
			}
		}
		return founder.installRecords(ctx, records)
	})
	if err != nil {
		return fmt.Errorf("founding a cluster: %w", err)
	}
	m.options.Logger.Info("founded the lock", "member_id", m.current.Load().Server.MemberID().String(), "record_count", len(records))
	return nil
}
