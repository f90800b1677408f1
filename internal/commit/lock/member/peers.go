package member

import (
	"cmp"
	"context"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

const (
	pollTimeout = time.Second
	// servingPollInterval applies while the local member is serving.
	servingPollInterval = 500 * time.Millisecond
)

// peerView is the last known state of another node with the lock role.
type peerView struct {
	name topology.NodeName
	// status is nil if the last poll failed. It is no older than statusTime.
	status     *lockpb.Status
	statusTime time.Time
	// failureTime is when polls began to fail, or zero.
	failureTime time.Time
	// progressTime is when its applied index last changed.
	progressTime time.Time
	// roundTrip is the duration of the fastest successful poll, or zero.
	roundTrip time.Duration
	isPolling bool
}

func (v *peerView) hasFailedFor(duration time.Duration) bool {
	return !v.failureTime.IsZero() && v.statusTime.Sub(v.failureTime) >= duration
}

type peerTable struct {
	pool  *peer.Pool
	mutex sync.Mutex
	views map[topology.NodeName]*peerView
}

func (t *peerTable) newClient(name topology.NodeName) lockpb.MemberClient {
	return lockpb.NewMemberClient(t.pool.Conn(name, peer.Commit))
}

// refresh starts the polls that are due, and returns the views without waiting.
func (t *peerTable) refresh(ctx context.Context, names []topology.NodeName, isPollDue func(*peerView) bool) (views []peerView) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range names {
		view := t.getView(name)
		if !view.isPolling && isPollDue(view) {
			view.isPolling = true
			go t.pollPeer(ctx, name)
		}
		views = append(views, *view)
	}
	return views
}

// getView needs the mutex.
func (t *peerTable) getView(name topology.NodeName) *peerView {
	if t.views[name] == nil {
		t.views[name] = &peerView{name: name}
	}
	return t.views[name]
}

func (t *peerTable) pollPeer(ctx context.Context, name topology.NodeName) *lockpb.Status {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	startTime := time.Now()
	status, err := t.newClient(name).GetStatus(ctx, &lockpb.StatusRequest{})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	view := t.getView(name)
	if status.GetAppliedIndex() != view.status.GetAppliedIndex() || status.GetClusterId() == 0 {
		view.progressTime = startTime
	}
	view.status, view.statusTime, view.isPolling = status, startTime, false
	if err == nil {
		view.failureTime, view.roundTrip = time.Time{}, min(cmp.Or(view.roundTrip, pollTimeout), time.Since(startTime))
	} else if view.failureTime.IsZero() {
		view.failureTime = time.Now()
	}
	return status
}

// getLongestRoundTrip returns the round trip to the most distant lock node.
func (t *peerTable) getLongestRoundTrip() (longest time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, view := range t.views {
		longest = max(longest, view.roundTrip)
	}
	return longest
}

func (t *peerTable) isFailing(name topology.NodeName) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.getView(name).failureTime.IsZero()
}

// isWorking reports whether the node answers, and is not stalled below appliedIndex
// as a member with a stalled disk is.
func (t *peerTable) isWorking(name topology.NodeName, appliedIndex uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	view := t.getView(name)
	return view.status != nil && (view.status.AppliedIndex >= appliedIndex || view.statusTime.Sub(view.progressTime) < leaderlessTimeout)
}
