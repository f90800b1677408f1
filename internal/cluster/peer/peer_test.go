package peer_test

import (
	"context"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// guardedService answers only callers with the sequencer role.
type guardedService struct {
	healthpb.UnimplementedHealthServer
}

func (guardedService) Check(ctx context.Context, _ *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	return &healthpb.HealthCheckResponse{}, peer.RequireRole(ctx, topology.RoleSequencer)
}

func startService(server *peertest.Peer) {
	healthpb.RegisterHealthServer(server.Server, guardedService{})
	server.Start()
}

func expectCode(t *testing.T, connection grpc.ClientConnInterface, requestBytes int, expected codes.Code, options ...grpc.CallOption) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	request := &healthpb.HealthCheckRequest{Service: string(make([]byte, requestBytes))}
	if _, err := healthpb.NewHealthClient(connection).Check(ctx, request, options...); status.Code(err) != expected {
		t.Fatalf("call returned %v, expected code %s", err, expected)
	}
}

func copyFile(t *testing.T, source, destination string) {
	t.Helper()
	content, err := os.ReadFile(source)
	if err == nil {
		err = os.WriteFile(destination, content, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestRolesAndMessageLimit(t *testing.T) {
	cluster := peertest.New(t, 2)
	startService(cluster.Peers[0])
	connection := cluster.Peers[1].Pool.Conn("n1", peer.Commit)
	expectCode(t, connection, peer.MaxMessageBytes-16, codes.OK)
	expectCode(t, connection, peer.MaxMessageBytes, codes.ResourceExhausted)
	expectCode(t, cluster.Add("keyless", topology.RoleStorage).Pool.Conn("n1", peer.Commit), 0, codes.PermissionDenied)
	if peer.RequireRole(t.Context(), topology.RoleSequencer) == nil {
		t.Error("RequireRole accepted a context without a caller")
	}
}

func TestCertificateFromAnotherClusterIsRefused(t *testing.T) {
	server, foreignPeer := peertest.New(t, 1).Peers[0], peertest.New(t, 1).Peers[0]
	startService(server)
	copyFile(t, server.Credentials.CAFile, foreignPeer.Credentials.CAFile) // Only the server can object.
	foreignPeer.Pool.SetAddress("n1", server.Address)
	expectCode(t, foreignPeer.Pool.Conn("n1", peer.Commit), 0, codes.Unavailable)
}

func TestAnotherNodeAtTheAddressIsRefused(t *testing.T) {
	cluster := peertest.New(t, 2)
	startService(cluster.Peers[0])
	pool := cluster.Peers[1].Pool
	pool.SetAddress("n3", cluster.Peers[0].Address)
	expectCode(t, pool.Conn("n3", peer.Commit), 0, codes.Unavailable)
	expectCode(t, pool.Conn("unknown", peer.Commit), 0, codes.Unavailable)
}

func TestHandleSurvivesRestartAndMove(t *testing.T) {
	cluster := peertest.New(t, 2)
	server, connection := cluster.Peers[0], cluster.Peers[1].Pool.Conn("n1", peer.Read)
	startService(server)
	expectCode(t, connection, 0, codes.OK)
	server.Stop()
	expectCode(t, connection, 0, codes.Unavailable)
	startService(server)
	expectCode(t, connection, 0, codes.OK, grpc.WaitForReady(true))
	server.Stop()
	startService(cluster.Add("n1", server.Roles...))
	expectCode(t, connection, 0, codes.OK)
}

func TestCertificateRotation(t *testing.T) {
	cluster := peertest.New(t, 1)
	startService(cluster.Peers[0])
	client, renewed := cluster.Add("client", topology.RoleRead), cluster.Add("client", topology.RoleSequencer)

	// Each class makes a new handshake. The old pair stays in use while only the key is replaced.
	copyFile(t, renewed.Credentials.KeyFile, client.Credentials.KeyFile)
	expectCode(t, client.Pool.Conn("n1", peer.Commit), 0, codes.PermissionDenied)
	copyFile(t, renewed.Credentials.CertificateFile, client.Credentials.CertificateFile)
	expectCode(t, client.Pool.Conn("n1", peer.Read), 0, codes.OK)
}

// The client of an external lock keeps one configuration for all its connections.
func TestRetainedClientConfigurationUsesRotatedCertificate(t *testing.T) {
	cluster := peertest.New(t, 1)
	startService(cluster.Peers[0])
	client, renewed := cluster.Add("client", topology.RoleRead), cluster.Add("client", topology.RoleSequencer)
	configuration := client.Credentials.ClientTLSConfig(pki.NodeDNSName("n1"))
	configuration.NextProtos = []string{"tilelog/2"}
	transport := credentials.NewTLS(configuration)
	copyFile(t, renewed.Credentials.KeyFile, client.Credentials.KeyFile)
	copyFile(t, renewed.Credentials.CertificateFile, client.Credentials.CertificateFile)
	connection, err := grpc.NewClient("passthrough:///"+cluster.Peers[0].Address, grpc.WithTransportCredentials(transport))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	expectCode(t, connection, 0, codes.OK)
}

func BenchmarkCall(b *testing.B) {
	cluster := peertest.New(b, 2)
	startService(cluster.Peers[0])
	client := healthpb.NewHealthClient(cluster.Peers[1].Pool.Conn("n1", peer.Commit))
	request := &healthpb.HealthCheckRequest{Service: string(make([]byte, 30<<10))}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := client.Check(b.Context(), request); err != nil {
			b.Fatal(err)
		}
	}
}
