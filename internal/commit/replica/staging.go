package replica

import (
	"fmt"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// staging is a tail under construction. It replaces the accepted tail only together
// with its head, so an interrupted copy loses nothing.
type staging struct {
	*tail
	// start is where it leaves the accepted tail, or the size of newBase if that is set.
	start   ct.TreeSize
	newBase *protocolpb.Base
	// rootPages precede newBase, which is the last page.
	rootPages []rootPage
	// committedSize bounds the prefix that its sources knew to be committed.
	committedSize ct.TreeSize
}

// truncate returns the prefix up to size, or nil if s does not contain that size.
func (s *staging) truncate(size ct.TreeSize) *staging {
	if s == nil || size < s.start || size > s.end.Size() {
		return nil
	}
	prefix := *s
	prefix.tail = s.tail.truncate(size)
	return &prefix
}

// keepCommitted returns the part that is valid in every later epoch, or nil.
func (s *staging) keepCommitted() *staging {
	if s == nil {
		return nil
	}
	return s.truncate(min(s.committedSize, s.end.Size()))
}

// beginChunk returns the tail that a chunk with base and start extends.
func (r *Replica) beginChunk(base *protocolpb.Base, start ct.TreeSize) (*staging, error) {
	accepted := r.getQueuedState().tail
	switch {
	case base != nil:
		return r.beginBase(base, start)
	case accepted.contains(start) && (r.staged == nil || r.staged.end.Size() != start):
		return &staging{tail: accepted.truncate(start), start: start}, nil
	default:
		if prefix := r.staged.truncate(start); prefix != nil {
			return prefix, nil
		}
	}
	return nil, fmt.Errorf("%w: start %d is outside [%d, %d] and the staged entries", errMismatch, start, accepted.base.Size(), accepted.end.Size())
}

// extendStaging appends entries to s. Each of their issuers must be stored or in newIssuers.
func (r *Replica) extendStaging(s *staging, entries payload, newIssuers issuerList) error {
	var storeErr error
	extended, err := s.extend(entries, func(fingerprint ct.Fingerprint) (isKnown bool) {
		if isKnown = newIssuers.isListed[fingerprint]; !isKnown {
			isKnown, storeErr = r.issuers.Contains(fingerprint)
		}
		return isKnown
	})
	switch {
	case storeErr != nil:
		return storeErr
	case err != nil:
		return fmt.Errorf("%w: %w", errMismatch, err)
	}
	s.tail = extended
	return nil
}

// checkHead verifies that next may replace the accepted tail, with head as its head.
func (r *Replica) checkHead(next *tail, head protocol.Head) error {
	if !next.matches(head) {
		return fmt.Errorf("%w: entries up to %d do not give the root and checksum of the head of size %d", errMismatch, next.end.Size(), head.Size)
	}
	current := r.getQueuedState()
	committed := current.getCommittedSize()
	if next.rewritesPrefix(current.tail, committed) {
		return fmt.Errorf("%w: head of size %d would rewrite the %d committed entries", errMismatch, head.Size, committed)
	}
	return nil
}

// rewritesPrefix reports whether t lacks or changes an entry of previous below size.
func (t *tail) rewritesPrefix(previous *tail, size ct.TreeSize) bool {
	return t.end.Size() < size || t.contains(size) && previous.contains(size) && t.getChecksum(size) != previous.getChecksum(size)
}
