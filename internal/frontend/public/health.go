package public

import (
	"io"
	"net/http"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

const (
	submitHealthPath = "/health"
	readHealthPath   = "/health/read"
	tilesHealthPath  = "/health/tiles"

	healthEndpoint refusal.Endpoint = "health"
)

// HealthOptions configures the endpoints that load balancers check.
type HealthOptions struct {
	// ObserveCheck, if set, is called for each request to a health endpoint.
	ObserveCheck func(*http.Request)
}

func isHealthPath(path string) bool {
	return path == submitHealthPath || path == readHealthPath || path == tilesHealthPath
}

// serveHealth requires that the node has the role that path checks.
func (r *router) serveHealth(response http.ResponseWriter, request *http.Request, path string) {
	if r.Health.ObserveCheck != nil {
		r.Health.ObserveCheck(request)
	}
	var err error
	switch path {
	case submitHealthPath:
		err = r.Submit.CheckHealth(request.Context())
	case readHealthPath:
		err = r.Read.CheckHealth(request.Context())
	}
	if err != nil {
		r.refusals.Write(response, healthEndpoint, err)
		return
	}
	response.Header().Set("Cache-Control", "no-store")
	_, _ = io.WriteString(response, "ok\n")
}
