package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/member"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
)

func TestLockPortIsUnreachableAfterTwoFailedProbes(t *testing.T) {
	var allocator ports.Allocator
	defer allocator.Close()
	port, err := allocator.Reserve(1)
	require.NoError(t, err)
	voter := member.Voter{ID: 1, Name: "n2", Address: ports.FormatAddress(port)}
	prober := lockPortProber{listVoters: func() []member.Voter { return []member.Voter{voter} }}
	failTwice := func() {
		prober.probeVoters(t.Context())
		require.Empty(t, prober.listUnreachable())
		prober.probeVoters(t.Context())
		require.Equal(t, map[topology.NodeName]string{"n2": voter.Address}, prober.listUnreachable())
	}
	failTwice()
	voter.ID++
	require.Empty(t, prober.listUnreachable(), "the voter has restarted")
	failTwice()

	listener, err := net.Listen("tcp", voter.Address)
	require.NoError(t, err)
	defer listener.Close()
	prober.probeVoters(t.Context())
	require.Empty(t, prober.listUnreachable())
}
