package public

import (
	"net/http"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

const (
	// startupHoldTimeout leaves room within 2 s for a retransmitted SYN or for a retry,
	// each of which costs a client 1 s.
	startupHoldTimeout = 500 * time.Millisecond
	// maxStartupDuration counts from SetHandlers. A node that refills its disk serves
	// normally long before it is ready.
	maxStartupDuration = 10 * time.Second
)

var errStarting = refusal.Unavailable.Errorf("the node is starting")

// SetHandlers releases the held requests. It must be called at most once.
func (s *Server) SetHandlers(handlers Handlers) {
	s.router.Handlers = handlers
	close(s.router.handlersSet)
	time.AfterFunc(maxStartupDuration, s.EndStartup)
}

// EndStartup gives later requests the whole admission.HoldTimeout. It must follow SetHandlers.
func (s *Server) EndStartup() { s.router.isStarted.Store(true) }

// awaitHandlers sets a request's deadline, and holds a request that precedes SetHandlers.
func (r *router) awaitHandlers(headerTime time.Time) (admission.Timing, error) {
	if r.isStarted.Load() {
		return admission.Timing{HeaderTime: headerTime, Deadline: headerTime.Add(admission.HoldTimeout)}, nil
	}
	timing := admission.Timing{HeaderTime: headerTime, Deadline: headerTime.Add(startupHoldTimeout)}
	select {
	case <-r.handlersSet:
		if time.Now().Before(timing.Deadline) {
			return timing, nil
		}
	case <-time.After(time.Until(timing.Deadline)):
	}
	return admission.Timing{}, errStarting
}

// getHeaderTime accounts for fasthttp, which calls the handler only once the body begins.
func getHeaderTime(response http.ResponseWriter) time.Time {
	if http1, ok := response.(*http1Response); ok {
		return http1.getHeaderTime()
	}
	return time.Now()
}
