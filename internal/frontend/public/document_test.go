package public

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

func TestUncachedDocumentIsBuiltAfterEachRequestArrives(t *testing.T) {
	version := 0
	build := func(context.Context) ([]byte, error) { return []byte(strconv.Itoa(version)), nil }
	handler := Document{Endpoint: "document", IsUncached: true, Build: build}.NewHandler(refusal.NewWriter(nil))
	for version = range 10 {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		require.Equal(t, strconv.Itoa(version), response.Body.String())
	}
}
