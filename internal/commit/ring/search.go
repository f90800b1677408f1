package ring

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

const (
	// hedgeDelay is the wait for a read before it is sent again, and maxReadAttempts includes the first.
	hedgeDelay      = 400 * time.Millisecond
	maxReadAttempts = 4
	// maxWindowCount is the number of round trips that follow a hint before every key is read.
	maxWindowCount = 2
	// hedgedCopyCount requests are sent at once for each read on a failover's critical path. The first answer counts.
	hedgedCopyCount = 2
	// A search of every key starts with minReadLimit reads at a time. Each answer within maxQueueDelay of the fastest permits
	// one more, and each later one takes one away, so that all nodes' searches together do not queue past their timeouts.
	minReadLimit  = 8
	maxQueueDelay = 500 * time.Millisecond
	// FindRequestCount is the number of requests with which Find starts, given a hint and the default options.
	FindRequestCount = hedgedCopyCount * 3 * defaultMaxInFlight
)

// Find yields the end of the chain (R2), and the tags that a claim needs (R4). If hint is the number of a recently
// confirmed object, that takes one round trip. With 0 or a bad hint, without a tag for each key, or at any sign of a restore, it reads every header.
func (r *Ring) Find(hint uint64, callback func(State, error)) {
	s := &search{ring: r, callback: callback, reads: make([]slotRead, r.options.SlotCount), isExhaustive: hint == 0, readLimit: minReadLimit, minReadDuration: AnswerTimeout}
	r.watchAnswers(&s.lastAnswerTime, func() { s.finish(State{}, newTimeoutError(s.lastError)) })
	sendHedged(s, hedgedCopyCount, func(callback func(map[int]Version, error)) { r.options.Store.ListSlots(AnswerTimeout, callback) },
		func(listing map[int]Version) {
			s.listing, s.isListed = listing, true
			s.advance()
		})
	if hint > 0 {
		s.readWindow(hint)
	}
}

// slotRead is the last read of a key.
type slotRead struct {
	// startStep and endStep order it among the other reads. Each is zero until that event.
	startStep, endStep int
	version            Version
	// header is nil if the key is absent or holds no authentic object, which err then describes.
	header *header
	err    error
}

func (r *slotRead) isStarted() bool { return r.startStep > 0 }
func (r *slotRead) isDone() bool    { return r.endStep > 0 }

// search is one call of Find.
type search struct {
	ring *Ring
	// callback is nil after the result.
	callback func(State, error)

	isListed bool
	listing  map[int]Version
	reads    []slotRead
	// step counts the starts and ends of reads.
	step, activeCount, windowCount int
	isExhaustive                   bool
	// requestCount is the number of requests in flight, including the repeated ones.
	requestCount int
	// readLimit bounds activeCount if isExhaustive.
	readLimit       int
	minReadDuration time.Duration

	lastAnswerTime time.Time
	lastError      error
}

// adjustReadLimit counts a failed read as late, however soon it has failed.
func (s *search) adjustReadLimit(readDuration time.Duration, err error) {
	if err == nil {
		s.minReadDuration = min(s.minReadDuration, readDuration)
	}
	if err == nil && readDuration-s.minReadDuration < maxQueueDelay {
		s.readLimit = min(s.readLimit+1, maxParallelRequests)
	} else {
		s.readLimit = max(s.readLimit-1, minReadLimit)
	}
}

// mayRepeat is false for a read that may only be waiting behind the others.
func (s *search) mayRepeat(age time.Duration) bool {
	return !s.isExhaustive || !s.isListed || s.requestCount < s.readLimit && age >= s.minReadDuration+hedgeDelay
}

// sendHedged repeats a read until one attempt succeeds.
func sendHedged[Value any](s *search, copyCount int, send func(func(Value, error)), onSuccess func(Value)) {
	var isAnswered bool
	var pendingCount int
	sendAttempt := func() {
		if isAnswered || s.callback == nil {
			return
		}
		s.requestCount++
		pendingCount++
		send(func(value Value, err error) {
			s.requestCount--
			pendingCount--
			if isAnswered || s.callback == nil {
				return
			}
			if err != nil {
				s.lastError = err
				return
			}
			isAnswered, s.lastAnswerTime = true, s.ring.env.Now()
			onSuccess(value)
		})
	}
	for range copyCount {
		sendAttempt()
	}
	remainingCount, startTime := maxReadAttempts-copyCount, s.ring.env.Now()
	var repeatAttempt func()
	repeatAttempt = func() {
		if pendingCount == 0 || s.mayRepeat(s.ring.env.Now().Sub(startTime)) {
			remainingCount--
			sendAttempt()
		}
		if remainingCount > 0 && !isAnswered && s.callback != nil {
			s.ring.env.After(hedgeDelay, repeatAttempt)
		}
	}
	s.ring.env.After(hedgeDelay, repeatAttempt)
}

func (s *search) readSlot(slot, maxBytes, copyCount int) {
	s.step++
	s.activeCount++
	read := &s.reads[slot]
	*read = slotRead{startStep: s.step}
	send := func(callback func(Object, error)) {
		sendTime := s.ring.env.Now()
		s.ring.options.Store.GetSlot(slot, maxBytes, AnswerTimeout, func(object Object, err error) {
			s.adjustReadLimit(s.ring.env.Now().Sub(sendTime), err)
			callback(object, err)
		})
	}
	sendHedged(s, copyCount, send, func(object Object) {
		s.activeCount--
		if length := getHeaderLength(object.Content); len(object.Content) == maxBytes && maxBytes < length && length <= maxHeaderBytes {
			s.readSlot(slot, length, copyCount)
			return
		}
		s.step++
		read.endStep, read.version = s.step, object.Version
		read.header, read.err = s.ring.parseSlot(slot, object.Content)
		if errors.Is(read.err, errNewerFormat) {
			s.finish(State{}, read.err)
			return
		}
		s.advance()
	})
}

func (r *Ring) parseSlot(slot int, content []byte) (*header, error) {
	h, err := parseHeader(r.options.Signer, content)
	if err == nil && !h.isPlaceholder() && r.getSlot(h.number) != slot {
		return nil, errors.New("the object belongs to another key")
	}
	return h, err
}

// readWindow covers the objects that a writer can send between the confirmation of first and the next hint.
// It also covers those between first and its anchor, in case first is the end.
func (s *search) readWindow(first uint64) {
	s.windowCount++
	depth := uint64(s.ring.options.MaxInFlight)
	for number := first - min(first, depth-1); number < first+2*depth; number++ {
		if slot := s.ring.getSlot(number); !s.reads[slot].isStarted() {
			s.readSlot(slot, typicalHeaderBytes, hedgedCopyCount)
		}
	}
}

func (s *search) getRead(number uint64) *slotRead { return &s.reads[s.ring.getSlot(number)] }

// advance runs after each answer.
func (s *search) advance() {
	switch {
	case s.isListed && len(s.listing) == 0:
		s.finish(State{HasMissingKeys: true, ring: s.ring, tags: make([]Tag, len(s.reads))}, nil)
	case s.isExhaustive || !s.followHint():
		s.isExhaustive = true
		s.readAllSlots()
	}
}

// followHint returns false if the keys near the hint do not show the end of an intact chain.
func (s *search) followHint() bool {
	witnesses := s.listWitnesses()
	if len(witnesses) == 0 {
		return s.activeCount > 0
	}
	end := s.followChildren(witnesses[0].header.anchor)
	if end == nil {
		return s.activeCount > 0
	}
	switch next := s.getRead(end.number + 1); {
	case !next.isStarted() && s.windowCount == maxWindowCount:
		return false
	case !next.isStarted():
		s.readWindow(end.number + 1)
	case next.isDone() && s.isListed:
		state := s.buildState(end, witnesses)
		if state.HasMissingKeys || state.RestoreEvidence != end.behindReason {
			return false
		}
		s.finish(state, nil)
	}
	return true
}

func (s *search) readAllSlots() {
	if !s.isListed {
		return
	}
	for slot := range s.reads {
		if !s.reads[slot].isStarted() && s.activeCount < s.readLimit {
			s.readSlot(slot, typicalHeaderBytes, 1)
		}
	}
	if s.activeCount > 0 {
		return
	}
	witnesses := s.listWitnesses()
	for _, witness := range witnesses {
		anchor := witness.header.anchor
		if end := s.followChildren(anchor); end != nil {
			s.finish(s.buildState(end, witnesses), nil)
			return
		}
		// The reads are not atomic. Only one that started after the witness was seen proves that its anchor is gone.
		if s.getRead(anchor.number).startStep < witness.endStep {
			s.readSlot(s.ring.getSlot(anchor.number), typicalHeaderBytes, 1)
			return
		}
	}
	s.finish(s.buildState(&header{}, witnesses), nil)
}

// listWitnesses returns the reads whose header names an anchor, the latest anchor first. Every
// anchor is in the chain, also that of an orphan.
func (s *search) listWitnesses() (witnesses []*slotRead) {
	for slot := range s.reads {
		if read := &s.reads[slot]; read.header != nil && !read.header.isPlaceholder() {
			witnesses = append(witnesses, read)
		}
	}
	slices.SortStableFunc(witnesses, func(a, b *slotRead) int { return cmp.Compare(b.header.anchor.number, a.header.anchor.number) })
	return witnesses
}

// followChildren returns the last descendant of anchor that has been read, or anchor's own header, or else nil.
func (s *search) followChildren(anchor reference) (end *header) {
	if h := s.getRead(anchor.number).header; h != nil && h.reference == anchor {
		end = h
	}
	for {
		child := s.getRead(anchor.number + 1).header
		if child == nil || !child.isChildOf(anchor) {
			return end
		}
		end, anchor = child, child.reference
	}
}

func (s *search) finish(state State, err error) {
	if callback := s.callback; callback != nil {
		s.callback = nil
		callback(state, err)
	}
}
