package submit

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/segmentio/encoding/json"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

// rootsEndpoint serves get-roots.
type rootsEndpoint struct {
	roots  *roots.Store
	cached atomic.Pointer[rootsResponse]
}

// rootsResponse is the get-roots body of one root set.
type rootsResponse struct {
	set *roots.Set
	// body is a string so that responses can share it.
	body string
}

func (e *rootsEndpoint) serveRoots(response http.ResponseWriter, request *http.Request, headerTime time.Time) error {
	if err := refusal.RequireMethod(response, request, http.MethodGet); err != nil {
		return err
	}
	// After a quick restart, the node is still in a load balancer's rotation.
	if !e.roots.IsSynchronized() {
		ctx, cancel := context.WithDeadline(request.Context(), headerTime.Add(admission.HoldTimeout))
		defer cancel()
		if err := e.roots.WaitUntilSynchronized(ctx); err != nil {
			return err
		}
	}
	set, cached := e.roots.Current(), e.cached.Load()
	if cached == nil || cached.set != set {
		body, err := json.Marshal(map[string][][]byte{"certificates": set.Certificates()})
		if err != nil {
			return err
		}
		cached = &rootsResponse{set, string(body)}
		e.cached.Store(cached)
	}
	response.Header().Set("Cache-Control", "no-cache")
	response.Header().Set("Content-Length", strconv.Itoa(len(cached.body)))
	response.Header()["Content-Type"] = jsonContentType
	_, _ = io.WriteString(response, cached.body)
	return nil
}
