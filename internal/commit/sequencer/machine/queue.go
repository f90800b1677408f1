package machine

import (
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// queueTimeout is how long a submission may wait for a batch.
const queueTimeout = 1500 * time.Millisecond

var (
	// ErrOverloaded refuses submissions while the queue is full, or after their timeout if sealing lags.
	ErrOverloaded = errors.New("sequencer queue is full")
	// ErrUnknownIssuer asks for the same submissions with their issuers attached.
	ErrUnknownIssuer = errors.New("sequencer lacks an issuer")
)

// RetryError says that submissions have no result here. They may still be
// committed, in which case a retry finds them as duplicates.
type RetryError struct {
	// Successor is the node to try next during a handover, and otherwise empty.
	Successor topology.NodeName
}

func (e *RetryError) Error() string { return "node is not serving as the sequencer" }

// Outcome says what a submit node may do with a Result. The values are sent between nodes.
type Outcome uint8

const (
	// Retry means that there is no result yet.
	Retry Outcome = iota
	// Committed entries are in a published checkpoint, and may be signed.
	Committed
	// Unverified is a duplicate according to a storage node. It may be signed
	// only after an inclusion proof.
	Unverified
	// StaleWatermark means that the window does not reach back to the watermark.
	StaleWatermark
	// Overloaded corresponds to ErrOverloaded.
	Overloaded
	// Frozen shards accept no new entries.
	Frozen
	// Suspended shards accept none until an operator resumes them.
	Suspended
	// MirrorStale corresponds to ErrMirrorStale.
	MirrorStale
)

// Result answers one Submission. Index and Timestamp are set for Committed and Unverified.
type Result struct {
	Outcome   Outcome
	Index     ct.LeafIndex
	Timestamp ct.Timestamp
}

// Answer is the result of one call of Submit.
type Answer struct {
	// Results has one element per submission.
	Results []Result
	// Publication, if not nil, must succeed on the caller's member before Results may be used.
	Publication *protocolpb.Request
	// Times are those of the batch. They are zero for a probe.
	Times BatchTimes
	// QueueDelay is the part of the time since the call that was spent waiting for other work.
	QueueDelay time.Duration
}

// request is one call of Submit. It is sequenced whole, in one batch.
type request struct {
	submissions Submissions
	// issuers holds every issuer that the submissions refer to.
	issuers map[ct.Fingerprint]*cachedIssuer
	// length is the cost of the submissions.
	length, issuersLength int
	deadline              time.Time
	// roundTime is the earliest time of a round that could take it. roundDelay is its queue delay until the round that did.
	roundTime  time.Time
	roundDelay time.Duration
	results    []Result
	// member is the node of the caller, or empty if the caller cannot publish.
	member topology.NodeName
	done   func(Answer, error)
	// lifecycle is the least that the request's batch has, in whichever term it is cut.
	lifecycle protocol.Lifecycle
	// suspendsSubmissions, if not nil, sets that field of the batch's head.
	suspendsSubmissions *bool
}

// Submit queues submissions, whose blocks it retains and does not modify. issuers may omit those of
// earlier calls. member is the storage node on which the caller runs, or empty. done is called once.
func (m *Machine) Submit(name ct.ShardName, member topology.NodeName, submissions Submissions, issuers []ct.Issuer, done func(Answer, error)) {
	m.runCommand(name, func(err error) { done(Answer{}, err) }, func(s *shard) error {
		// An empty request is a probe. It is answered during the last steps of a takeover,
		// so that submissions are queued when it ends, but not while the lock is stalled.
		if submissions.Count() == 0 && s.isLeading() {
			done(Answer{}, nil)
			return nil
		}
		if s.isMonitoredCheckpointStale() {
			return ErrMirrorStale
		}
		r := &request{submissions: submissions, length: submissions.size.getCost(), member: member, done: done}
		if err := s.issuers.attachIssuers(r, issuers); err != nil {
			return err
		}
		if s.queueBytes+s.queuedIssuerBytes+r.length+r.issuersLength > m.Limits.QueueBytes {
			return ErrOverloaded
		}
		s.enqueue(r)
		return nil
	})
}

func (s *shard) enqueue(r *request) {
	r.deadline = s.env.Now().Add(queueTimeout)
	r.roundTime = s.machine.getNextRoundTime()
	s.queue, s.queueBytes = append(s.queue, r), s.queueBytes+r.length
	s.queuedIssuerBytes += r.issuersLength
}

func (s *shard) dequeue() *request {
	r := s.queue[0]
	s.queue[0] = nil
	s.queue, s.queueBytes = s.queue[1:], s.queueBytes-r.length
	s.queuedIssuerBytes -= r.issuersLength
	return r
}

// refuseQueue answers the requests that have expired, or all if there is no term.
func (s *shard) refuseQueue() {
	for len(s.queue) > 0 && (s.term == nil || s.env.Now().After(s.queue[0].deadline)) {
		if r := s.dequeue(); s.isServing() && s.sealingLimit.isReached(s.env.Now()) {
			r.done(Answer{QueueDelay: queueTimeout}, ErrOverloaded)
		} else {
			s.refuseRequest(r)
		}
	}
}

func (s *shard) refuseRequest(r *request) { r.done(Answer{}, &RetryError{Successor: s.successor}) }
