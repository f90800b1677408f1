package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRestartWaitsUntilAStoppedDrainedNodeIsNoVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, nodes := &Connection{connectTime: time.Now()}, buildNodes("up up up draining")
		nodes[0].WriteSetSize = 3
		require.Empty(t, testutil.Must(connection.listRestartWaits(nodes, "a")))

		nodes[3] = buildNodes("up up up down")[3]
		nodes[3].Draining = true
		time.Sleep(10 * time.Second)
		require.NotEmpty(t, testutil.Must(connection.listRestartWaits(nodes, "a")))
		time.Sleep(voterRemovalTimeout)
		require.Empty(t, testutil.Must(connection.listRestartWaits(nodes, "a")))
	})
}
