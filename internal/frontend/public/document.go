package public

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

const (
	documentLifetime = 250 * time.Millisecond
	documentTimeout  = 2 * time.Second
	maxDocumentBytes = 1 << 20
)

// Document is a small, changing resource at a fixed path.
type Document struct {
	Endpoint    refusal.Endpoint
	ContentType string
	// IsUncached makes each response the result of a Build that began after the request arrived, so
	// that no node answers with an older version than another has served. Concurrent requests share one.
	IsUncached bool
	// Build otherwise runs a few times a second at most, whatever the request rate.
	Build func(context.Context) ([]byte, error)
}

// NewHandler returns a value for Options.Routes.
func (d Document) NewHandler(refusals *refusal.Writer) http.Handler {
	type result struct {
		body   string
		err    error
		expiry time.Time
	}
	results := cache.New[struct{}](maxDocumentBytes, func(cached result) int { return len(cached.body) })
	build := func(result) (result, error) {
		ctx, cancel := context.WithTimeout(context.Background(), documentTimeout)
		defer cancel()
		startTime := time.Now()
		body, err := d.Build(ctx)
		if d.IsUncached {
			return result{string(body), err, startTime}, nil
		}
		return result{string(body), err, time.Now().Add(documentLifetime)}, nil
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := refusal.RequireMethod(response, request, http.MethodGet); err != nil {
			refusals.Write(response, d.Endpoint, err)
			return
		}
		arrival := time.Now()
		current, err := results.GetOrUpdate(request.Context(), struct{}{}, func(cached result) bool { return cached.expiry.After(arrival) }, build)
		if err := cmp.Or(err, current.err); err != nil {
			refusals.Write(response, d.Endpoint, err)
			return
		}
		response.Header().Set("Content-Type", d.ContentType)
		response.Header().Set("Cache-Control", "no-store")
		response.Header().Set("X-Content-Type-Options", "nosniff")
		_, _ = io.WriteString(response, current.body)
	})
}
