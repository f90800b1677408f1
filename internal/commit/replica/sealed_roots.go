package replica

import "navarretrust.example/tilelog/internal/format/ct"

// GetSealedRoot returns the root of a segment that the member has trimmed, unless its WAL was copied or damaged.
// Such a root is in a signed tree, and never changes.
func (r *Replica) GetSealedRoot(index ct.SegmentIndex) (root ct.Hash, isKnown bool) {
	current := r.getState()
	if current.suspect || index.End() > current.tail.base.Size() {
		return ct.Hash{}, false
	}
	return current.tail.segmentRoots[index], true
}
