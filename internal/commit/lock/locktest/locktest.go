// Package locktest runs a one-member etcd on loopback, for tests.
package locktest

import (
	"net/url"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"navarretrust.example/tilelog/internal/commit/lock"
)

// Start returns a client of a new, empty etcd that stops when the test ends.
func Start(t testing.TB) *lock.Client {
	t.Helper()
	urls := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config := embed.NewConfig()
	config.Dir, config.TickMs, config.ElectionMs = t.TempDir(), 10, 100
	config.ListenClientUrls, config.AdvertiseClientUrls = urls, urls
	config.ListenPeerUrls, config.AdvertisePeerUrls = urls, urls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	config.EnableGRPCGateway = false
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	server, err := embed.StartEtcd(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	client, err := lock.NewExternalClient([]string{"http://" + server.Clients[0].Addr().String()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Etcd().Close() })
	return client
}
