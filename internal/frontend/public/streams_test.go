package public

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/submit"
)

const typicalHeaderBytes = 1 << 10

// The handler, which answers 503, must reach its limit before the pool, which closes a load balancer's connection.
func TestServerHasAStreamForTheFirstRefusedSubmission(t *testing.T) {
	log := &evictionLog{limiter: NewServer(nil).limiter}
	connection := log.openConnection("balancer")
	for range submit.MaxRequestCount + 1 {
		require.NotNil(t, connection.addStream(typicalHeaderBytes))
	}
	require.Empty(t, log.names)
}

func TestLongHeadersOfStreamsCountTowardsTheMemoryLimit(t *testing.T) {
	const expectedCount = MaxMemoryBytes / (connectionBytes + 2*maxHeaderBytes)
	log := &evictionLog{limiter: NewServer(nil).limiter}
	connection := log.openConnection("client")
	var streams []*slot
	for range expectedCount {
		stream := connection.addStream(maxHeaderBytes)
		require.True(t, stream.protect(submissionRequest))
		streams = append(streams, stream)
	}
	require.Nil(t, connection.addStream(maxHeaderBytes), "every stream is protected")

	streams[0].unprotect()
	streams = append(streams, connection.addStream(maxHeaderBytes))
	require.Equal(t, []string{"client"}, log.names)
	for _, stream := range streams {
		stream.release()
	}
	require.Zero(t, log.streams.extraBytes)
}
