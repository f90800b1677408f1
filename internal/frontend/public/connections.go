package public

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/submit"
)

const (
	// MaxMemoryBytes bounds the estimated memory of all connections, and separately that of all streams.
	// With TLS it holds about 23,000 connections that carry submissions.
	MaxMemoryBytes = 448 << 20
	// connectionBytes covers the stack and state of a connection or a stream. Its larger buffers count on top of that.
	connectionBytes = 16 << 10
	// maxConnections fill MaxMemoryBytes.
	maxConnections = MaxMemoryBytes / connectionBytes
	// The shares of reads refer to the connections that fill MaxMemoryBytes with the buffers of downloads, or of HTTP/2.
	plainReadCapacity, tlsReadCapacity = MaxMemoryBytes / (connectionBytes + downloadBytes), MaxMemoryBytes / (connectionBytes + http2Bytes)
	downloadBytes, http2Bytes          = 48 << 10, 112 << 10
	// maxStreams exceeds the submissions that can be in flight, because a full pool closes a connection with all its
	// streams, whereas the handler answers the excess with 503. The shares of reads refer to streamReadCapacity.
	maxStreams, streamReadCapacity = submit.MaxRequestCount + submit.MaxRequestCount/8, 8192
	// stallTimeout outlasts four consecutive TCP retransmission timeouts.
	stallTimeout = 5 * time.Second

	// Reads leave a quarter of a pool to submissions, and one peer leaves a quarter to other readers.
	readPercent, peerReadPercent = 75, 50
	// Above unreservedReadPercent of a pool, only a peer with fewer than reservedReadCount reads starts
	// another, so that a reader with several addresses cannot exclude the others.
	unreservedReadPercent, reservedReadCount = 65, 8
)

var errReadLimit = refusal.ConnectionLimit.Errorf("too many reads are in progress")

// requestKind is that of a slot's current or latest request.
type requestKind int

const (
	noRequest requestKind = iota
	readRequest
	submissionRequest
	// healthRequest is exempt from the limits of reads, because submissions depend on it.
	healthRequest
	requestKindCount
)

// limiter bounds the connections and the HTTP/2 streams of a server, and so their memory
// and file descriptors. Each occupies a slot in a pool. A slot is protected while the
// node works on its request, or while its response progresses. Otherwise it waits for
// the client, and a full pool may evict it by closing its connection.
type limiter struct {
	drops *dropReporter
	// handlerCount covers all HTTP/2 handlers, even those that have no slot yet, or no longer.
	handlerCount atomic.Int64
	// readHandlerCount is the part of handlerCount that is no submission.
	readHandlerCount atomic.Int64

	// mutex guards both pools and their slots.
	mutex                sync.Mutex
	connections, streams pool
}

type pool struct {
	limit, count int
	// extraBytes is the sum over the slots.
	extraBytes int
	// readCapacity, if below limit, replaces it in the shares of reads.
	readCapacity int
	// readCount is the number of slots that a read protects, and the sum of peerReadCounts.
	readCount      int
	peerReadCounts map[admission.Client]int
	// evictable holds the unprotected slots by their latest request.
	evictable [requestKindCount]evictionOrder
}

type slot struct {
	limiter *limiter
	pool    *pool
	// parent is the connection of a stream. A stream's protection extends to it.
	parent *slot
	peer   admission.Client
	// evict closes the connection.
	evict func()
	// hasSentWithin, if set, reports progress that the writer of a download cannot observe.
	hasSentWithin func(time.Duration) bool

	// protection is the slot's own; protectionCounts includes those of its streams.
	protection       requestKind
	protectionCounts [requestKindCount]int
	latestKind       requestKind
	// position is nil while the slot is protected, and once isRemoved.
	position  *list.Element
	sequence  uint64
	isRemoved bool
	// extraBytes is the slot's memory beyond connectionBytes.
	extraBytes int
	// stallTimer is set while a download is being sent.
	stallTimer *time.Timer
}

func newLimiter(drops *dropReporter, connectionLimit, streamLimit int) *limiter {
	return &limiter{
		drops:       drops,
		connections: pool{limit: connectionLimit, readCapacity: plainReadCapacity, peerReadCounts: map[admission.Client]int{}},
		streams:     pool{limit: streamLimit, readCapacity: streamReadCapacity, peerReadCounts: map[admission.Client]int{}},
	}
}

func (l *limiter) limitReads(readCapacity int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections.readCapacity = readCapacity
}

// addConnection returns nil if the pool is full and all its slots are protected.
func (l *limiter) addConnection(peer admission.Client, evict func()) *slot {
	return l.addSlot(&slot{limiter: l, pool: &l.connections, peer: peer, evict: evict})
}

// addStream is like addConnection, for a stream of the connection s. headerBytes counts twice, because net/http also retains the decoded path.
func (s *slot) addStream(headerBytes int) *slot {
	return s.limiter.addSlot(&slot{limiter: s.limiter, pool: &s.limiter.streams, parent: s, peer: s.peer, evict: s.evict, extraBytes: 2 * headerBytes})
}

func (l *limiter) addSlot(added *slot) *slot {
	l.mutex.Lock()
	added.pool.count++
	added.pool.extraBytes += added.extraBytes
	evicted := added.pool.removeExcess()
	isRefused := added.pool.isOverLimit()
	if isRefused {
		added.pool.count--
		added.pool.extraBytes -= added.extraBytes
	} else {
		added.updatePosition(noRequest)
	}
	l.mutex.Unlock()
	l.evictSlots(evicted)
	if isRefused {
		l.drops.reportDrop(connectionLimit, added.peer)
		return nil
	}
	return added
}

// setExtraBytes may evict any unprotected connection, s included.
func (s *slot) setExtraBytes(extraBytes int) {
	s.limiter.mutex.Lock()
	if !s.isRemoved {
		s.pool.extraBytes += extraBytes - s.extraBytes
		s.extraBytes = extraBytes
	}
	evicted := s.pool.removeExcess()
	s.limiter.mutex.Unlock()
	s.limiter.evictSlots(evicted)
}

func (l *limiter) evictSlots(evicted []*slot) {
	for _, occupied := range evicted {
		l.drops.reportDrop(connectionLimit, occupied.peer)
		occupied.evict()
	}
}

func (p *pool) isOverLimit() bool {
	return p.count > p.limit || p.count*connectionBytes+p.extraBytes > MaxMemoryBytes
}

func (p *pool) removeExcess() (removed []*slot) {
	for p.isOverLimit() {
		next := p.removeEvictable()
		if next == nil {
			break
		}
		removed = append(removed, next)
	}
	return removed
}

// removeEvictable takes a slot of the most numerous kind, so that pollers
// displace neither a CA's idle connections nor those that have yet to send a request.
func (p *pool) removeEvictable() *slot {
	longest := &p.evictable[0]
	for kind := range p.evictable {
		if p.evictable[kind].count > longest.count {
			longest = &p.evictable[kind]
		}
	}
	next := longest.getNext()
	if next != nil {
		next.removeFromPool()
	}
	return next
}

func (p *pool) admitsRead(s *slot) bool {
	capacity := min(p.limit, p.readCapacity)
	peerLimit := capacity * peerReadPercent / 100
	if p.readCount >= capacity*unreservedReadPercent/100 {
		peerLimit = min(peerLimit, reservedReadCount)
	}
	return s.protectionCounts[readRequest] > 0 || p.readCount < capacity*readPercent/100 && p.peerReadCounts[s.peer] < peerLimit
}

func (l *limiter) countConnections() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connections.count
}

func (l *limiter) countReadingConnections() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connections.readCount
}

// release frees the slot. It is idempotent.
func (s *slot) release() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.removeFromPool()
	s.clearProtection()
}

// protect reports false, and leaves the slot evictable, if reads hold their whole share.
func (s *slot) protect(kind requestKind) bool {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	return s.setProtection(kind)
}

// startResponse ends the protection of a response that is no download. Sending it
// takes no time, unless the client has stopped reading.
func (s *slot) startResponse() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if s.stallTimer == nil {
		s.clearProtection()
	}
}

// observeProgress protects a download for stallTimeout.
func (s *slot) observeProgress() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if s.stallTimer != nil {
		s.stallTimer.Reset(stallTimeout)
	} else if s.setProtection(readRequest) {
		s.stallTimer = time.AfterFunc(stallTimeout, s.checkStall)
	}
}

func (s *slot) checkStall() {
	isSending := s.hasSentWithin != nil && s.hasSentWithin(stallTimeout)
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if s.stallTimer != nil && isSending {
		s.stallTimer.Reset(time.Second)
	} else if s.stallTimer != nil {
		s.clearProtection()
	}
}

func (s *slot) unprotect() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.clearProtection()
}

// The remaining methods require the limiter's mutex.

func (s *slot) setProtection(kind requestKind) bool {
	if s.protection != noRequest {
		return true
	}
	if s.isRemoved || kind == readRequest && (!s.pool.admitsRead(s) || s.parent != nil && !s.parent.pool.admitsRead(s.parent)) {
		s.addProtections(kind, 0)
		return false
	}
	s.protection = kind
	s.addProtections(kind, 1)
	return true
}

func (s *slot) clearProtection() {
	if s.stallTimer != nil {
		s.stallTimer.Stop()
		s.stallTimer = nil
	}
	if s.protection != noRequest {
		s.addProtections(s.protection, -1)
		s.protection = noRequest
	}
}

func (s *slot) addProtections(kind requestKind, delta int) {
	previousReads := min(s.protectionCounts[readRequest], 1)
	s.protectionCounts[kind] += delta
	if change := min(s.protectionCounts[readRequest], 1) - previousReads; change != 0 {
		s.pool.readCount += change
		if s.pool.peerReadCounts[s.peer] += change; s.pool.peerReadCounts[s.peer] == 0 {
			delete(s.pool.peerReadCounts, s.peer)
		}
	}
	s.updatePosition(kind)
	if s.parent != nil {
		s.parent.addProtections(kind, delta)
	}
}

func (s *slot) removeFromPool() {
	if !s.isRemoved {
		s.isRemoved = true
		s.pool.count--
		s.pool.extraBytes -= s.extraBytes
		s.updatePosition(s.latestKind)
	}
}

// updatePosition makes an evictable slot the newest of kind, and unlists any other.
func (s *slot) updatePosition(kind requestKind) {
	if s.position != nil {
		s.pool.evictable[s.latestKind].remove(s)
	}
	s.latestKind = kind
	if !s.isRemoved && s.protectionCounts == [requestKindCount]int{} {
		s.pool.evictable[kind].add(s)
	}
}
