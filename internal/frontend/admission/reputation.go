package admission

import "sync/atomic"

const (
	suspectScore = 32
	maxScore     = 2 * suspectScore
)

// Reputation detects clients that send more invalid requests than valid ones.
// The zero value is ready to use.
type Reputation struct {
	// scores are saturating counters. A concurrent update may be lost.
	scores [bucketCount]atomic.Int32
}

// RecordRequest counts one request of client.
func (r *Reputation) RecordRequest(client Client, isValid bool) {
	counter := &r.scores[client.computeBucket()]
	switch score := counter.Load(); {
	case isValid && score > 0:
		counter.Store(score - 1)
	case !isValid && score < maxScore:
		counter.Store(score + 1)
	}
}

// IsSuspect reports whether most of the client's recent requests were invalid.
func (r *Reputation) IsSuspect(client Client) bool {
	return r.scores[client.computeBucket()].Load() >= suspectScore
}
