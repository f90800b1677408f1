package machine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

const (
	// absentMemberTimeout is how long a cold start waits for every member, any of which may reveal a restored bucket.
	absentMemberTimeout = 5 * time.Second
	// ringRetryInterval separates the searches of a standby for which the ring was no substitute for a member.
	ringRetryInterval = 2 * time.Second
)

// ringAccess is a shard's connection to the ring in the mirror.
type ringAccess struct {
	// Ring is nil if this node's file has no mirror.
	*ring.Ring
	location protocol.LocationDigest
	isOpened bool
	// lastError is that of the bucket's last use by this process.
	lastError error
	// majorityTime is since when only a majority of the members has answered, or zero.
	majorityTime time.Time
	// refusal is why that majority did not suffice. It stands until refusalExpiry.
	refusal       error
	refusalExpiry time.Time
	// nextHaltTime delays the next attempt to store a ForkReason, until hasStoredHalt.
	nextHaltTime  time.Time
	hasStoredHalt bool
	haltRetry     haltRetry
}

// openRing acts only in the shard's first event. The environment may be incomplete before that.
func (s *shard) openRing() {
	if s.mirror.isOpened {
		return
	}
	s.mirror.isOpened = true
	if store, location := s.env.OpenRing(s.signer.Name); store != nil {
		options := s.machine.Limits.Ring
		options.Signer, options.Store, options.Location, options.Environment = s.signer, store, location, s.env
		s.mirror.Ring, s.mirror.location = ring.New(options), protocol.NewLocationDigest(location)
	}
}

// findRing searches for the ring's end, and learns its epoch, head and restriction.
func (s *shard) findRing(callback func(ring.State, error)) {
	s.mirror.Find(s.latestHead.Mirror.RingHint, func(state ring.State, err error) {
		if err == nil {
			s.restriction = s.restriction.Merge(state.Restriction)
		}
		callback(state, s.recordRingError(err))
	})
}

// recordRingError returns err as a refusal, unless it is nil or the effect of another writer.
func (s *shard) recordRingError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ring.ErrSuperseded):
		return fmt.Errorf("%w: %w", errSuperseded, err)
	}
	s.mirror.lastError = verdict.NewRefusal(verdict.ReasonMirrorUnavailable, "waiting for the mirror's bucket: %v", err)
	return s.mirror.lastError
}

// checkRingConfigured refuses a head that needs a PUT to another ring than this node's. Its own
// bucket would seem emptied, and the shard's would silently stop being complete.
func (s *shard) checkRingConfigured(head protocol.Head) error {
	if !head.Mirror.Mode.NeedsPut() || s.mirror.Ring != nil && s.mirror.location == head.Mirror.Location {
		return nil
	}
	return verdict.NewRefusal(verdict.ReasonRingNotConfigured, "the shard's commits wait for a bucket and prefix that the file of node %s does not name; "+
		"if the data directories were restored from before a change of the mirror, keep the files and run `tilelog recover --from-mirror`; "+
		"otherwise restore outside_evidence.mirror and run `tilelog apply`, or run `tilelog mirror detach`", s.machine.Name)
}

func (s *shard) hasReport(member topology.NodeName) bool {
	_, isKnown := s.getReport(member)
	return isKnown
}

// refreshMajorityTime runs at each tick.
func (s *shard) refreshMajorityTime() {
	membership := s.latestHead.Membership
	hasOnlyMajority := membership.HasMajority(s.hasReport) && !membership.HasTakeoverQuorum(s.isRecovered, s.hasReport)
	s.mirror.majorityTime = updateStartTime(s.mirror.majorityTime, s.env.Now(), hasOnlyMajority)
}

// checkRingMayResume returns nil if a cold start should ask whether the ring can replace the absent members (T3).
func (s *shard) checkRingMayResume(membership protocol.Membership) error {
	switch access, now := &s.mirror, s.env.Now(); {
	case access.Ring == nil || !membership.HasMajority(s.hasReport):
	case s.term != nil && !s.isServing():
		return nil // The term started after this check.
	case now.Before(access.refusalExpiry):
		return access.refusal
	case !access.majorityTime.IsZero() && now.Sub(access.majorityTime) >= absentMemberTimeout:
		return nil
	}
	if s.mirror.Ring != nil && s.latestHead.Mirror.Mode == protocol.Synchronous && membership.HasMajority(s.hasReport) {
		return verdict.NewRefusal(verdict.ReasonAwaitingMembers, "waiting up to %v for %v; the majority then resumes from the mirror",
			absentMemberTimeout, slices.DeleteFunc(membership.Members(), s.hasReport))
	}
	return verdict.NewQuorumRefusal(membership, s.hasReport)
}

// storeHaltInRing runs at each tick. A claim carries the ForkReason, so that no restore of the disks and the lock loses it.
func (s *shard) storeHaltInRing() {
	access := &s.mirror
	if s.restriction.ForkReason == "" || !s.latestHead.Mirror.Mode.NeedsPut() || s.checkRingConfigured(s.latestHead) != nil ||
		access.hasStoredHalt || s.env.Now().Before(access.nextHaltTime) {
		return
	}
	access.nextHaltTime = s.env.Now().Add(absentMemberTimeout)
	s.findRing(func(state ring.State, err error) {
		if access.hasStoredHalt = state.Restriction.ForkReason != ""; err != nil || access.hasStoredHalt || state.HasMissingKeys {
			return
		}
		epoch := s.newEpoch()
		epoch.Counter = max(epoch.Counter, state.Epoch.Counter+1)
		access.Claim(state, ring.Claim{Epoch: epoch, Restriction: s.restriction}, func(writer *ring.Writer, err error) {
			if err == nil {
				writer.Close()
			}
		})
	})
}
