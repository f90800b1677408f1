package network

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

func TestControllerBlocksConnectionOpenedDuringStart(t *testing.T) {
	group, err := process.NewGroup()
	require.NoError(t, err)
	defer group.Close()
	controller, err := StartController(group)
	require.NoError(t, err)
	defer controller.Close()
	var allocator ports.Allocator
	defer allocator.Close()
	port, err := allocator.Reserve(1)
	require.NoError(t, err)
	backend, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}})
	require.NoError(t, err)
	defer backend.Close()
	require.NoError(t, controller.StartProxy("server", ports.FormatAddress(port), backend.Addr().String()))
	sources, destinations := []HostName{"client"}, []HostName{"server"}
	require.NoError(t, controller.SetLinks(sources, destinations, Link{BlockPackets: true}))

	var near net.Conn
	_, err = controller.StartProcess("client", func() (*process.Process, error) {
		near, err = net.Dial("tcp", ports.FormatAddress(port))
		require.NoError(t, err)
		return process.Adopt(os.Getpid())
	})
	require.NoError(t, err)
	defer near.Close()
	require.NoError(t, backend.SetDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = backend.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, controller.SetLinks(sources, destinations, Link{}))
	require.NoError(t, backend.SetDeadline(time.Now().Add(time.Minute)))
	far, err := backend.Accept()
	require.NoError(t, err)
	defer far.Close()
	sendByte(t, far)
	require.NoError(t, receiveByte(near, time.Minute))
	require.NoError(t, controller.CloseProxies("server"))
	require.ErrorIs(t, receiveByte(near, time.Minute), io.EOF)
}
