package public

import (
	"io"
	"net/http"
	"strconv"

	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/weight"
)

const (
	submitHealthPath = "/health"
	readHealthPath   = "/health/read"
	tilesHealthPath  = "/health/tiles"

	weightField = "Tilelog-Weight"

	healthEndpoint refusal.Endpoint = "health"
)

// HealthOptions configures the endpoints that load balancers check.
type HealthOptions struct {
	// ObserveCheck, if set, is called for each request to a health endpoint.
	ObserveCheck func(*http.Request)
	// GetWeight, if set, returns the share of traffic that the node asks for.
	GetWeight func() int
}

// getWeight may precede SetHandlers. A starting node asks for the least traffic.
func (r *router) getWeight() int {
	handlers := r.handlers.Load()
	if handlers == nil {
		return weight.Min
	}
	if handlers.Health.GetWeight == nil {
		return weight.Max
	}
	return handlers.Health.GetWeight()
}

func isHealthPath(path string) bool {
	return path == submitHealthPath || path == readHealthPath || path == tilesHealthPath
}

// serveHealth requires that the node has the role that path checks.
func (r *router) serveHealth(response http.ResponseWriter, request *http.Request, path string) {
	handlers := r.handlers.Load()
	if handlers.Health.ObserveCheck != nil {
		handlers.Health.ObserveCheck(request)
	}
	response.Header().Set(weightField, strconv.Itoa(r.getWeight()))
	var err error
	switch path {
	case submitHealthPath:
		err = handlers.Submit.CheckHealth(request.Context())
	case readHealthPath:
		err = handlers.Read.CheckHealth(request.Context())
	}
	if err != nil {
		r.refusals.Write(response, healthEndpoint, err)
		return
	}
	response.Header().Set("Cache-Control", "no-store")
	_, _ = io.WriteString(response, "ok\n")
}
