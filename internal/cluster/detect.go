package cluster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

const (
	// watchedCount is the number of unsuspected peers that each node probes.
	watchedCount = 3
	// maxWatchedCount bounds the probes when a long run of the ring is suspected.
	maxWatchedCount = 12

	// A peer is suspected after missesToSuspect probe intervals without an answer,
	// and down after missesToDown more. Each step takes at least two failed probes,
	// so one pause of the observer is not mistaken for silence of the peer.
	missesToSuspect = 5
	missesToDown    = 4
)

// observation counts the probes that a peer has missed since its record last changed.
type observation struct {
	revision int64
	// missCount is negative during the grace period for a first answer.
	missCount int
}

// newObservation starts the count for a new peer, for which previous is nil, or for a
// changed record. A first answer may take 15 s longer at 3,000 nodes: connections are slow
// while all nodes open them, and a broken link would repeat a refuted suspicion too often.
func (r *Registry) newObservation(target record, previous *observation) *observation {
	if previous != nil && target.Suspected {
		return &observation{revision: target.revision, missCount: min(previous.missCount, 0)}
	}
	return &observation{revision: target.revision, missCount: -int(10 * r.getSpread() / r.getProbeInterval())}
}

// detectFailures probes this node's successors on a hash ring. A silent peer is
// first marked as suspected, which it clears if it can reach the lock. So a node
// becomes down only if it has lost both a peer and the lock, while that peer has
// not: neither one broken link nor an outage of the lock is enough.
func (r *Registry) detectFailures(ctx context.Context) error {
	observations := map[topology.NodeName]*observation{}
	changed := r.Changed()
	ring := orderRing(r.options.Self.Name, r.Nodes())
	for tick := time.Tick(r.getProbeInterval()); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		select {
		case <-changed:
			changed = r.Changed()
			ring = orderRing(r.options.Self.Name, r.Nodes())
		default:
		}
		var group sync.WaitGroup
		next := map[topology.NodeName]*observation{}
		for _, target := range r.selectTargets(ring) {
			observed := observations[target.Name]
			if observed == nil || observed.revision != target.revision {
				observed = r.newObservation(target, observed)
			}
			next[target.Name] = observed
			group.Go(func() { r.observePeer(ctx, target, observed) })
		}
		group.Wait()
		observations = next
	}
}

// orderRing returns the other nodes that are not down, by their distance after
// self. Hashing spreads the nodes of one host or zone around the ring.
func orderRing(self topology.NodeName, nodes []topology.Node) []topology.NodeName {
	hashName := func(name topology.NodeName) uint64 {
		digest := sha256.Sum256([]byte(name))
		return binary.BigEndian.Uint64(digest[:])
	}
	origin := hashName(self)
	distances := make(map[topology.NodeName]uint64, len(nodes))
	var ring []topology.NodeName
	for _, node := range nodes {
		if node.Name != self && node.State != topology.StateDown {
			distances[node.Name] = hashName(node.Name) - origin
			ring = append(ring, node.Name)
		}
	}
	slices.SortFunc(ring, func(a, b topology.NodeName) int { return cmp.Compare(distances[a], distances[b]) })
	return ring
}

func (r *Registry) selectTargets(ring []topology.NodeName) []record {
	var targets []record
	unsuspectedCount := 0
	for _, name := range ring {
		if unsuspectedCount == watchedCount || len(targets) == maxWatchedCount {
			break
		}
		target := r.getRow(name).record
		if target.revision == 0 || target.Removed || target.State == topology.StateDown {
			continue
		}
		targets = append(targets, target)
		if !target.Suspected {
			unsuspectedCount++
		}
	}
	return targets
}

// isLockResponsive reports whether the lock answers within half a probe interval.
func (r *Registry) isLockResponsive(ctx context.Context) bool {
	if !r.isFollowing.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, r.getProbeInterval()/2)
	defer cancel()
	_, err := r.readSequence(ctx)
	return err == nil
}

func (r *Registry) observePeer(ctx context.Context, target record, observed *observation) {
	missLimit := missesToSuspect
	if target.Suspected {
		// The suspicion takes up to one spread to reach the peer.
		missLimit = missesToDown + int(r.getSpread()/r.getProbeInterval())
	}
	// A slow peer is not a silent one, so a probe may take half of the limit.
	intervalCount := (missLimit + 1) / 2
	probeContext, cancel := context.WithTimeout(ctx, time.Duration(intervalCount)*r.getProbeInterval())
	defer cancel()
	response, err := r.probePeer(probeContext, target.Name)
	switch {
	case err == nil && BootID(response.GetBootId()) == target.BootID: // A later boot has yet to register.
		observed.missCount = 0
	case !r.isLockResponsive(ctx):
		// The fault may be this node's own, and the peer may be unable to refute.
		observed.missCount = min(observed.missCount, 0)
	case status.Code(err) == codes.DeadlineExceeded:
		observed.missCount += intervalCount
	default:
		observed.missCount++
	}
	if observed.missCount < missLimit {
		return
	}
	if target.Suspected {
		target.State = topology.StateDown
		target.DownSince = time.Now().UTC()
	}
	target.Suspected = !target.Suspected
	isSwapped, err := r.swapRecord(ctx, target)
	if err != nil {
		r.options.Logger.Debug("cannot report a silent node", "peer", target.Name, "error", err)
	} else if isSwapped && target.State == topology.StateDown {
		r.options.Logger.Warn("node is down", "peer", target.Name, "address", target.Address)
	}
}
