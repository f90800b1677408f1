package diagnosis

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
	"navarretrust.example/tilelog/internal/testkit/testutil"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
)

func TestOnlyTheWrongClockIsNamed(t *testing.T) {
	listProblems := func(yearOffsets ...int) []string {
		cluster := newHealthyCluster()
		for i, offset := range yearOffsets {
			cluster.Nodes[i].ClockTime = cluster.Time.AddDate(offset, 0, 0)
		}
		return ListProblems(cluster.BuildReport().Findings)
	}
	require.Regexp(t, `^\[Node n2 has a wrong clock`, listProblems(0, -5, 0))
	require.Regexp(t, `^\[Node n1 has a wrong clock`, listProblems(1, 0))
	require.Empty(t, listProblems(-5, -5, -5), "the observer's clock is the one that differs")
}

// A node whose clock precedes the certificates refuses every connection.
func TestClockThatRejectsCertificatesIsNamed(t *testing.T) {
	authority := testutil.Must(pki.CreateAuthority(t.TempDir()))
	loadCredentials := func(name topology.NodeName) *peer.Credentials {
		return testutil.Must(peer.LoadCredentials(testutil.Must(authority.Issue(t.TempDir(), name))))
	}
	nodeCredentials := loadCredentials("n3")
	listener := testutil.Must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		configuration := testutil.Must(nodeCredentials.ServerTLSConfig().GetConfigForClient(hello))
		configuration.NextProtos, configuration.Time = hello.SupportedProtos, func() time.Time { return time.Now().AddDate(-5, 0, 0) }
		return configuration, nil
	}}))
	server := grpc.NewServer()
	t.Cleanup(server.Stop)
	go func() { _ = server.Serve(listener) }()
	pool := peer.NewPool(loadCredentials("operator"))
	t.Cleanup(pool.Close)
	pool.SetAddress("n3", listener.Addr().String())

	// An attempt can also fail with a reset connection, before the alert is read.
	testutil.WaitUntil(t, time.Minute, "the diagnosis names the clock", func() bool {
		_, err := operatorpb.NewOperatorClient(pool.Conn("n3", peer.Commit)).DescribeNode(t.Context(), &operatorpb.Empty{})
		cluster := newHealthyCluster()
		cluster.Nodes[2].State, cluster.Nodes[2].Error = topology.StateDown, err.Error()
		return strings.Contains(cluster.BuildReport().Findings[0].String(), "check the node's clock")
	})
}

func TestDrainedAndStoppedNodeIsNoProblem(t *testing.T) {
	cluster := newHealthyCluster()
	cluster.Nodes = append(cluster.Nodes, Node{Node: topology.Node{Name: "n4", State: topology.StateDown, Draining: true, Roles: config.AllRoles()}})
	for i := range cluster.Nodes {
		cluster.Nodes[i].Host = string(cluster.Nodes[i].Name)
	}
	report := cluster.BuildReport()
	require.Empty(t, ListProblems(report.Findings))
	require.Equal(t, Healthy, report.Health)

	cluster.Nodes[2].Roles = config.DataRoles()
	require.Regexp(t, "Node n4 does not answer", ListProblems(cluster.BuildReport().Findings), "only two other hosts have the lock role")
	cluster.Nodes[2].Roles = config.AllRoles()

	// The node has stopped before the end of its drain.
	cluster.Shards[0].WriteSet = protocol.WriteSet{"n1", "n2", "n4"}
	require.Regexp(t, "the write set has 2 live members", ListProblems(cluster.BuildReport().Findings))
}
