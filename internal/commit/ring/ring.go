// Package ring stores a shard's commits in a fixed set of keys of an object store, each written by compare-and-swap.
// It is a log by itself: every object extends its parent, and a claim fences all earlier writers.
//
// Like the sequencer's machine, a Ring has no goroutine, clock or socket. The rules R1 to R7 are those of
// journal/mirror-commits.md, and docs/formats.md has the format.
package ring

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// DefaultSlotCount is part of the stored format. Only tests use another.
	DefaultSlotCount   = 256
	defaultMaxInFlight = 4
	defaultMinInterval = 200 * time.Millisecond

	// keyWriteInterval separates the writes of one key, as some services require.
	keyWriteInterval = time.Second
	// AnswerTimeout ends Find and CreateKeys once no request has succeeded for that long, and Claim once its PUT has not.
	AnswerTimeout = 2500 * time.Millisecond
	// maxParallelRequests bounds the keys that one operation reads or creates at a time.
	maxParallelRequests = 64
)

var (
	// ErrSuperseded reports that a key held neither the expected object nor the writer's own.
	ErrSuperseded = errors.New("another writer has written to the ring")
	// ErrTimeout reports that an operation had no result after AnswerTimeout. Its writes may still take effect.
	ErrTimeout = errors.New("a request to the mirror failed or timed out")
)

// Environment is a Ring's only access to clocks and randomness. No method blocks. Each callback, of a Store too,
// runs once, after the method has returned, and never concurrently with another or with a method of this package.
type Environment interface {
	// Now reads a monotonic clock.
	Now() time.Time
	Random() uint64
	After(delay time.Duration, callback func())
}

// Options configures a Ring.
type Options struct {
	Signer *ct.Signer
	Store  Store
	// Location is the bucket's name and the prefix.
	Location    string
	Environment Environment
	// SlotCount is the number of keys, 256 if zero. It must exceed MaxInFlight, which is 4 if zero.
	SlotCount, MaxInFlight int
	// MinInterval separates a writer's heads. It is 200 ms if zero.
	MinInterval time.Duration
}

// Ring is one shard's ring. Its callbacks run exactly once, after the method has returned.
type Ring struct {
	options      Options
	env          Environment
	location     protocol.LocationDigest
	putDurations putDurations
}

// New sends no request.
func New(options Options) *Ring {
	options.SlotCount = cmp.Or(options.SlotCount, DefaultSlotCount)
	options.MaxInFlight = cmp.Or(options.MaxInFlight, defaultMaxInFlight)
	options.MinInterval = cmp.Or(options.MinInterval, defaultMinInterval)
	if options.MaxInFlight >= options.SlotCount {
		panic(fmt.Sprintf("MaxInFlight is %d, expected less than SlotCount %d", options.MaxInFlight, options.SlotCount))
	}
	return &Ring{options: options, env: options.Environment, location: protocol.NewLocationDigest(options.Location)}
}

func (r *Ring) getSlot(number uint64) int { return int(number % uint64(r.options.SlotCount)) }

// State describes the end of the chain. It is immutable, so any goroutine may use it.
type State struct {
	// Exists reports whether the store has any of the keys.
	Exists bool
	// HasMissingKeys requires CreateKeys and another Find before Claim.
	HasMissingKeys bool
	// ID is final once no key is missing.
	ID protocol.RingID
	// Number is that of the chain's last object, or 0 before the first claim.
	Number uint64
	// Head is authentic. It does not exist before the first Append.
	Head     protocol.Head
	Frontier []byte
	// Epoch is that of the last claim.
	Epoch       protocol.Epoch
	Restriction protocol.Restriction
	// RestoreEvidence, unless empty, says why the ring is behind: by T5.4, or by the record of a claim or a key.
	RestoreEvidence string
	// IsOverridable means that the only evidence is a modification time or the location, which a faithful copy changes too.
	IsOverridable bool
	// The chain holds the entries from FirstEntry on, and the tiles and issuers those below CoveredSize.
	FirstEntry, CoveredSize ct.TreeSize

	ring *Ring
	end  header
	// tags has the last known tag of each slot.
	tags        []Tag
	serviceTime time.Time
}

// IsComplete reports whether the bucket holds every entry of Head.
func (s State) IsComplete() bool { return s.CoveredSize >= s.FirstEntry }

func (r *Ring) newState(end header, tags []Tag, serviceTime time.Time) State {
	return State{
		Exists: true, ID: end.ringID, Number: end.number, Head: end.head, Frontier: end.frontier, Epoch: end.epoch, Restriction: end.restriction,
		RestoreEvidence: end.behindReason, IsOverridable: end.isOverridable, FirstEntry: end.coverage.firstEntry, CoveredSize: end.coverage.coveredSize,
		ring: r, end: end, tags: tags, serviceTime: serviceTime,
	}
}

// addEvidence keeps the first reason, unless only the new one forbids an override.
func (s *State) addEvidence(reason string, isOverridable bool) {
	if reason != "" && reason != s.RestoreEvidence && (s.RestoreEvidence == "" || s.IsOverridable && !isOverridable) {
		s.RestoreEvidence, s.IsOverridable = reason, isOverridable
	}
}

func newTimeoutError(lastError error) error {
	if lastError == nil {
		return ErrTimeout
	}
	return fmt.Errorf("%w: %w", ErrTimeout, lastError)
}

// watchAnswers calls expire once *lastAnswerTime, which it sets first, is AnswerTimeout old.
func (r *Ring) watchAnswers(lastAnswerTime *time.Time, expire func()) {
	var check func()
	check = func() {
		if delay := lastAnswerTime.Add(AnswerTimeout).Sub(r.env.Now()); delay > 0 {
			r.env.After(delay, check)
		} else {
			expire()
		}
	}
	*lastAnswerTime = r.env.Now()
	check()
}

func selectLaterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
