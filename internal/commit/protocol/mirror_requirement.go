package protocol

import (
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// MaxCommitGap exceeds the time without a commit in a healthy cluster or an ordinary failover.
	MaxCommitGap = 4 * time.Second
	// MaxEvidenceLagMilliseconds bounds how far a healthy source is behind a shard that commits without gaps.
	MaxEvidenceLagMilliseconds = 10_000
)

// MirrorRequirement says what a healthy mirror had recorded when a head was written. The head's own timestamp
// cannot: it advances without commits, and the first commit after an outage precedes its record.
type MirrorRequirement struct {
	// MinTimestamp is a lower bound for the mirror's newest checkpoint. It is zero until the shard
	// has had a mirror, and has since committed for MaxEvidenceLagMilliseconds.
	MinTimestamp ct.Timestamp
	// StartTimestamp is since when the shard has committed without a gap. It is zero until a sequencer has had a mirror.
	StartTimestamp ct.Timestamp
}

// HasHadMirror reports whether a sequencer of the shard has ever had a mirror.
func (h Head) HasHadMirror() bool {
	return h.MirrorRequirement.StartTimestamp != 0 || h.Generation.Number != 0
}

// Advance returns the requirement of the next head, which has timestamp. committedTimestamp
// is that of the last committed head, and hasMirror describes the sequencer's file.
func (r MirrorRequirement) Advance(timestamp, committedTimestamp ct.Timestamp, hasMirror bool) MirrorRequirement {
	switch {
	case !hasMirror && r == MirrorRequirement{}: // Later, one file without the mirror must not relax the requirement.
	case r.StartTimestamp == 0 || timestamp.Time().Sub(committedTimestamp.Time()) > MaxCommitGap:
		r.StartTimestamp = timestamp
	case committedTimestamp >= r.StartTimestamp+MaxEvidenceLagMilliseconds:
		r.MinTimestamp = committedTimestamp - MaxEvidenceLagMilliseconds
	}
	return r
}
