package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// maxAnswerDelay exceeds a round trip between distant sites with three retransmissions.
const maxAnswerDelay = 2 * time.Second

var errLinkClosed = errors.New("the link was closed")

// LinkService is a kind of call on the commit path. Each has its own connection to a peer.
type LinkService struct {
	Name string
	// ServerRole must be in the server's certificate, and ClientRole, unless empty, in the client's.
	ServerRole, ClientRole topology.Role
	// CarriesBlocks means that large requests consist of compressed blocks. A small one
	// has small blocks, which still gain from being compressed together.
	CarriesBlocks bool
	// AnswersAtOnce means that calls are small and wait for no disk. A silence of maxAnswerDelay then shows a
	// broken connection, which is replaced without waiting for keepaliveInterval or for TCP's backoff.
	AnswersAtOnce bool
}

func (s LinkService) getProtocol() string { return wireProtocol + "/" + s.Name }

// Link carries calls to one peer, which handles them in order. Unlike with gRPC, any number of
// calls share one write, and no goroutine lies between the caller and the socket. It connects
// on demand. Only the Invoke methods block.
type Link struct {
	pool    *Pool
	name    topology.NodeName
	address string
	service LinkService

	mutex sync.Mutex
	// session is nil while there is neither a connection nor an attempt.
	session    *linkSession
	lastCallID callID
	// Calls fail with failure until redialTime.
	failure     error
	redialTime  time.Time
	redialDelay time.Duration
	// flushTime is that of the last flush that Invoke has scheduled, and may be in the future.
	flushTime time.Time
	// isYielding means that a caller of InvokeAfterYield is about to flush.
	isYielding atomic.Bool
}

// linkSession is one connection. The link's mutex guards it.
type linkSession struct {
	frameWriter
	cancel context.CancelFunc
	calls  map[callID]pendingCall
	// timer calls expireCalls at expiryTime, which is no later than any call's deadline.
	timer      *time.Timer
	expiryTime time.Time
	// receiveTime is that of the last response, or of the session's start.
	receiveTime time.Time
	// dialDuration is about one round trip. isWarm means that KeepWarm has sent its padding.
	dialDuration time.Duration
	isWarm       bool
}

type pendingCall struct {
	startTime, deadline time.Time
	callback            func([]byte, error)
}

// frameWriter collects frames for one write. It has no connection before the handshake.
type frameWriter struct {
	// frames is nil while nothing is queued.
	frames     *buffer
	connection *tls.Conn
	socket     *socket
}

func (w *frameWriter) isBacklogged() bool {
	return w.frames != nil && len(w.frames.bytes) > maxBacklogBytes || w.socket != nil && w.socket.getBacklogBytes() > maxBacklogBytes
}

// getFrames returns the buffer to append to.
func (w *frameWriter) getFrames() *buffer {
	if w.frames == nil {
		w.frames = takeBuffer(0)
	}
	return w.frames
}

func (w *frameWriter) flush() {
	if w.connection == nil || w.frames == nil {
		return
	}
	if _, err := w.connection.Write(w.frames.bytes); err != nil {
		w.socket.Close() // The reader reports the failure.
	}
	w.frames.release()
	w.frames = nil
	w.socket.flush()
}

// Queue adds a call to the next Flush. callback runs once, on another goroutine. It delays later
// responses, and must not retain the encoded response. After an error the call may still take effect.
func (l *Link) Queue(request proto.Message, timeout time.Duration, callback func([]byte, error)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if err := l.queueCall(request, pendingCall{now, now.Add(timeout), callback}); err != nil {
		go callback(nil, l.wrapError(err))
	}
}

// Connect starts a connection if there is none, which saves a later call two round trips.
func (l *Link) Connect() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startSessionIfDue()
}

func (l *Link) startSessionIfDue() {
	if l.session == nil && l.address != "" && !time.Now().Before(l.redialTime) {
		l.startSession()
	}
}

func (l *Link) queueCall(request proto.Message, call pendingCall) (err error) {
	if l.startSessionIfDue(); l.session == nil {
		return l.failure
	}
	s := l.session
	if s.isBacklogged() {
		return errBacklog
	}
	l.lastCallID++
	// An unanswered call suggests that the link is the limit. Otherwise compression only costs time.
	mayCompress := len(s.calls) > 0 && (!l.service.CarriesBlocks || proto.Size(request) <= maxRecompressedBytes)
	frames := s.getFrames()
	if frames.bytes, err = appendMessage(frames.bytes, l.lastCallID, request, mayCompress); err != nil {
		return err
	}
	s.calls[l.lastCallID] = call
	if call.deadline.Before(s.expiryTime) {
		s.expiryTime = call.deadline
		s.timer.Reset(time.Until(s.expiryTime))
	}
	return nil
}

// Flush sends the queued calls.
func (l *Link) Flush() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.session != nil {
		l.session.flush()
	}
}

// Invoke makes one call and waits for its response. Concurrent calls share one write per
// flushInterval; after an idle interval, a call is sent at once.
func (l *Link) Invoke(ctx context.Context, request, response proto.Message, flushInterval time.Duration) error {
	return l.invoke(ctx, request, response, func() { l.scheduleFlush(flushInterval) })
}

// InvokeAfterYield is like Invoke, for callers that form their own batches. It waits for no
// timer: a call shares its write with those of the goroutines that are already runnable.
func (l *Link) InvokeAfterYield(ctx context.Context, request, response proto.Message) error {
	return l.invoke(ctx, request, response, func() {
		if !l.isYielding.Swap(true) {
			runtime.Gosched()
			l.isYielding.Store(false)
			l.Flush()
		}
	})
}

func (l *Link) invoke(ctx context.Context, request, response proto.Message, flush func()) error {
	type result struct {
		encoded []byte
		err     error
	}
	results := make(chan result, 1)
	l.Queue(request, keepaliveInterval, func(encoded []byte, err error) { results <- result{append([]byte(nil), encoded...), err} })
	flush()
	select {
	case r := <-results:
		if r.err != nil {
			return r.err
		}
		return proto.Unmarshal(r.encoded, response)
	case <-ctx.Done():
		return l.wrapError(ctx.Err())
	}
}

func (l *Link) scheduleFlush(interval time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch now := time.Now(); {
	case l.session == nil || l.flushTime.After(now):
	case now.Sub(l.flushTime) >= interval:
		l.flushTime = now
		l.session.flush()
	default:
		l.flushTime = l.flushTime.Add(interval)
		time.AfterFunc(l.flushTime.Sub(now), l.Flush)
	}
}

func (l *Link) wrapError(err error) error { return fmt.Errorf("node %s: %w", l.name, err) }

func (l *Link) startSession() {
	ctx, cancel := context.WithCancel(context.Background())
	s := &linkSession{cancel: cancel, calls: map[callID]pendingCall{}, receiveTime: time.Now(), expiryTime: time.Now().Add(idleTimeout)}
	l.session, s.timer = s, time.AfterFunc(idleTimeout, func() { l.expireCalls(s) })
	go func(address string) { l.endSession(s, l.runSession(ctx, s, address)) }(l.address)
}

// runSession connects, and delivers responses until an error.
func (l *Link) runSession(ctx context.Context, s *linkSession, address string) error {
	startTime := time.Now()
	raw, err := dialStaggered(ctx, address, l.pool.RedialInterval)
	if err != nil {
		return err
	}
	dialDuration := time.Since(startTime)
	context.AfterFunc(ctx, func() { raw.Close() })
	buffered, configuration := &socket{Conn: raw}, l.pool.identity.ClientTLSConfig(pki.NodeDNSName(l.name))
	configuration.NextProtos = []string{l.service.getProtocol()}
	connection := tls.Client(buffered, configuration)
	// expireCalls cancels ctx if the peer stays silent.
	if err := connection.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("negotiate protocol %s: %w", l.service.getProtocol(), err)
	}
	if !pki.HasRole(connection.ConnectionState().PeerCertificates[0], l.service.ServerRole) {
		return fmt.Errorf("its certificate lacks the %s role", l.service.ServerRole)
	}
	if err := buffered.startBuffering(); err != nil {
		return err
	}
	l.mutex.Lock()
	s.connection, s.socket, s.dialDuration = connection, buffered, dialDuration
	s.flush()
	l.mutex.Unlock()
	for reader := newFrameReader(connection); ; {
		response, err := reader.readFrame()
		if err != nil {
			return err
		}
		l.mutex.Lock()
		call, isPending := s.calls[response.id]
		delete(s.calls, response.id)
		s.receiveTime, l.redialDelay = time.Now(), 0
		l.mutex.Unlock()
		if isPending && response.isError {
			call.callback(nil, l.wrapError(errors.New(string(response.payload))))
		} else if isPending {
			call.callback(response.payload, nil)
		}
	}
}

// endSession fails the session's pending calls.
func (l *Link) endSession(s *linkSession, cause error) {
	l.mutex.Lock()
	s.cancel()
	s.timer.Stop()
	calls := s.calls
	l.session, s.calls, l.failure, l.redialTime = nil, nil, cause, time.Now().Add(l.redialDelay)
	l.redialDelay = min(max(2*l.redialDelay, firstRedialDelay), l.pool.RedialInterval)
	l.mutex.Unlock()
	for _, call := range calls {
		call.callback(nil, l.wrapError(cause))
	}
}

// expireCalls fails the calls that are past their deadlines, and ends a silent or idle session.
func (l *Link) expireCalls(s *linkSession) {
	var expired []pendingCall
	l.mutex.Lock()
	now := time.Now()
	s.expiryTime = now.Add(idleTimeout)
	for id, call := range s.calls {
		if !call.deadline.After(now) {
			expired = append(expired, call)
			delete(s.calls, id)
		} else if call.deadline.Before(s.expiryTime) {
			s.expiryTime = call.deadline
		}
	}
	silence := now.Sub(s.receiveTime)
	isBroken := slices.ContainsFunc(expired, func(call pendingCall) bool {
		return silence >= keepaliveInterval || l.service.AnswersAtOnce && s.connection != nil && min(silence, now.Sub(call.startTime)) >= maxAnswerDelay
	})
	if isBroken || len(s.calls) == 0 && silence >= idleTimeout {
		s.cancel()
	} else if l.session == s {
		s.timer.Reset(s.expiryTime.Sub(now))
	}
	l.mutex.Unlock()
	for _, call := range expired {
		call.callback(nil, l.wrapError(context.DeadlineExceeded))
	}
}

func (l *Link) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.address, l.failure = "", errLinkClosed; l.session != nil {
		l.session.cancel()
	}
}
