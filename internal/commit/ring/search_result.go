package ring

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

const (
	// clockTolerance covers the resolution of Date and Last-Modified, which is 1 s.
	clockTolerance = 2 * time.Second
	// maxOrphanDelay is how long after its last answer from the service a writer's PUT is expected to take effect.
	maxOrphanDelay = time.Minute
)

// buildState requires the listing, and the read of the key after end. Before the first claim, end is the zero value.
func (s *search) buildState(end *header, witnesses []*slotRead) State {
	var serviceTime time.Time
	for _, version := range s.listing {
		serviceTime = selectLaterTime(serviceTime, selectLaterTime(version.ServiceTime, version.LastModified))
	}
	next := s.getRead(end.number + 1)
	if end.number == 0 {
		// The first claim replaces this placeholder, so all nodes that can make it agree on the ID.
		end.ringID = protocol.RingID(s.ring.env.Random())
		if next.header != nil {
			end.ringID = protocol.RingID(binary.BigEndian.Uint64(next.header.hash[:]))
		}
	}
	state := s.ring.newState(*end, s.selectTags(end.number), serviceTime)
	state.HasMissingKeys = slices.Contains(state.tags, "")
	s.addKeyEvidence(&state)
	if len(witnesses) > 0 && witnesses[0].header.anchor.number > end.number {
		latest := witnesses[0].header
		state.addEvidence(fmt.Sprintf("ring object %d records object %d, but the chain ends at %d", latest.number, latest.anchor.number, end.number), false)
	}
	if end.number > 0 {
		if end.location != s.ring.location {
			state.addEvidence(fmt.Sprintf("the ring in %s was written to another bucket or prefix", s.ring.options.Location), true)
		}
		state.addEvidence(describeLateWrite(end, next), true)
	}
	return state
}

// selectTags uses the listing (R4), except at the claim's key (R3), where a read shows an object that may be newer,
// and where the listing has no tag. Like the listing, every read has finished before the claim is sent.
func (s *search) selectTags(endNumber uint64) []Tag {
	tags := make([]Tag, len(s.reads))
	for slot, read := range s.reads {
		listed, isListed := s.listing[slot]
		tags[slot] = listed.Tag
		isRecent := read.header != nil && !read.header.isPlaceholder() &&
			read.header.number+uint64(len(tags)) > endNumber+uint64(s.ring.options.MaxInFlight)
		isAbsent := read.isDone() && read.version.Tag == ""
		if isRecent || isAbsent || isListed && listed.Tag == "" || slot == s.ring.getSlot(endNumber+1) {
			tags[slot] = read.version.Tag
		}
	}
	return tags
}

// addKeyEvidence finds the keys that are missing, were created again, or hold no authentic object.
func (s *search) addKeyEvidence(state *State) {
	for slot, read := range s.reads {
		switch {
		case state.tags[slot] == "":
			if state.Number > 0 {
				state.addEvidence(fmt.Sprintf("key %d of the ring is missing", slot), false)
			}
		case read.err != nil:
			state.addEvidence(fmt.Sprintf("key %d of the ring holds no authentic object: %v", slot, read.err), false)
		case read.header != nil && read.header.isPlaceholder() && read.header.headNumber >= state.end.headNumber:
			state.addEvidence(read.header.behindReason, false)
		}
	}
}

// describeLateWrite detects a restore by upload. To undo an object, it must rewrite the key after the end. The writer of end
// had seen that key's last write, unless it is an orphan's, so the times that are compared both come from the service.
func describeLateWrite(end *header, next *slotRead) string {
	limit := end.serviceTime.Add(clockTolerance)
	if next.header != nil && next.header.number > end.number {
		limit = selectLaterTime(limit, next.header.serviceTime.Add(maxOrphanDelay))
	}
	if !next.version.LastModified.After(limit) {
		return ""
	}
	return fmt.Sprintf("the key after the ring's last object was modified at %s, but that object is from %s",
		next.version.LastModified.UTC().Format(time.RFC3339), end.serviceTime.UTC().Format(time.RFC3339))
}
