package public

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/submit"
)

// The handler, which answers 503, must reach its limit before the pool, which closes a load balancer's connection.
func TestServerHasAStreamForTheFirstRefusedSubmission(t *testing.T) {
	log := &evictionLog{limiter: NewServer(nil).limiter}
	connection := log.openConnection("balancer")
	for range submit.MaxRequestCount + 1 {
		require.NotNil(t, connection.addStream())
	}
	require.Empty(t, log.names)
}
