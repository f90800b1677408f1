package public

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestCongestedIntakeReplacesConnectionsSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var subject intake
		admit := func(gateDelay, inputAge time.Duration) bool {
			return subject.admitConnection(gateDelay, func() time.Duration { return inputAge })
		}
		startTime := time.Now()
		require.True(t, admit(0, time.Minute), "a connection that waited for a paused node")
		require.Zero(t, time.Since(startTime))
		require.False(t, subject.takeSurplus())

		require.False(t, admit(time.Second, time.Minute))
		require.True(t, admit(time.Second, 0))
		require.True(t, admit(time.Second, 0))
		require.Equal(t, 2*congestedAcceptInterval, time.Since(startTime))
		require.Equal(t, []bool{true, true, false}, []bool{subject.takeSurplus(), subject.takeSurplus(), subject.takeSurplus()})

		require.True(t, admit(time.Second, 0))
		require.False(t, admit(0, time.Minute))
		require.True(t, admit(0, 0))
		require.False(t, subject.takeSurplus(), "the end of the congestion cancels the surplus")
		time.Sleep(maxAcceptDelay)
		require.True(t, admit(0, time.Minute))
	})
}

func TestInputAgeIncludesTheWaitForAccept(t *testing.T) {
	source := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer source.Close()
	client := testutil.Must(net.Dial("tcp", source.Addr().String()))
	defer client.Close()
	testutil.Must(client.Write([]byte("GET")))
	time.Sleep(100 * time.Millisecond)
	accepted := newSocket(testutil.Must(source.AcceptTCP()))
	defer accepted.Close()
	require.GreaterOrEqual(t, accepted.getInputAge(), 80*time.Millisecond)
}
