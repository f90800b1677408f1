package protocol

import (
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// WriteSet is a sorted list of the storage nodes that hold a shard's tail.
type WriteSet []topology.NodeName

// Majority is the number of members that make a batch durable.
func (w WriteSet) Majority() int { return len(w)/2 + 1 }

// Count returns the number of members that satisfy predicate.
func (w WriteSet) Count(predicate func(topology.NodeName) bool) (count int) {
	for _, member := range w {
		if predicate(member) {
			count++
		}
	}
	return count
}

// Union returns the members of either set.
func (w WriteSet) Union(other WriteSet) WriteSet {
	union := slices.Concat(w, other)
	slices.Sort(union)
	return slices.Compact(union)
}

// Membership is a shard's write set. During a change Next is the successor, and
// every quorum is needed in both sets.
type Membership struct {
	Current, Next WriteSet
}

// Members returns the members of either set.
func (m Membership) Members() WriteSet { return m.Current.Union(m.Next) }

// HoldsInEachSet reports whether condition holds for Current and for any Next.
func (m Membership) HoldsInEachSet(condition func(WriteSet) bool) bool {
	return len(m.Current) > 0 && condition(m.Current) && (len(m.Next) == 0 || condition(m.Next))
}

// HasMajority reports whether a majority of each set satisfies predicate.
func (m Membership) HasMajority(predicate func(topology.NodeName) bool) bool {
	return m.HoldsInEachSet(func(set WriteSet) bool { return set.Count(predicate) >= set.Majority() })
}

// HasTakeoverQuorum reports whether, in each set, a majority is trusted or every
// member has answered. Either way the answers include every acknowledged write,
// provided that fewer than a majority of the disks were rolled back.
func (m Membership) HasTakeoverQuorum(isTrusted, hasAnswered func(topology.NodeName) bool) bool {
	return m.HoldsInEachSet(func(set WriteSet) bool {
		return set.Count(isTrusted) >= set.Majority() || set.Count(hasAnswered) == len(set)
	})
}

// IntersectsEveryMajority reports whether every majority of each set has a member
// that satisfies predicate.
func (m Membership) IntersectsEveryMajority(predicate func(topology.NodeName) bool) bool {
	return m.HoldsInEachSet(func(set WriteSet) bool { return set.Count(predicate) > len(set)-set.Majority() })
}
