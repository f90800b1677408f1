package public

import (
	"net/http"
	"time"

	"navarretrust.example/tilelog/internal/refusal"
	"navarretrust.example/tilelog/internal/submit"
)

// maxStartupWait leaves a submission the time for one commit.
const maxStartupWait = submit.BodyTimeout - 250*time.Millisecond

var errStarting = refusal.Unavailable.Errorf("the node is starting")

// SetHandlers ends the startup. It must be called at most once.
func (s *Server) SetHandlers(handlers Handlers) {
	s.router.Handlers = handlers
	close(s.router.started)
}

// awaitHandlers holds a request that precedes SetHandlers. The returned writer makes
// the wait count against a submission's time limit.
func (r *router) awaitHandlers(response http.ResponseWriter) (http.ResponseWriter, error) {
	select {
	case <-r.started:
		return response, nil
	default:
	}
	headerTime := time.Now()
	if timer, ok := response.(submit.HeaderTimer); ok {
		headerTime = timer.GetHeaderTime()
	} else {
		response = heldResponse{response, headerTime}
	}
	select {
	case <-r.started:
		if time.Since(headerTime) < maxStartupWait {
			return response, nil
		}
	case <-time.After(maxStartupWait - time.Since(headerTime)):
	}
	return response, errStarting
}

type heldResponse struct {
	http.ResponseWriter
	headerTime time.Time
}

func (r heldResponse) GetHeaderTime() time.Time    { return r.headerTime }
func (r heldResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
