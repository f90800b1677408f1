package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/format/ct"
)

// CheckLockEndpoints returns an error if two of the endpoints answer for different etcd clusters.
// It accepts silent ones, because a lost etcd cluster must be replaceable.
func (c *Connection) CheckLockEndpoints(ctx context.Context, clusterTLS pki.Files, endpoints []string) error {
	credentials, err := peer.LoadCredentials(cmp.Or(c.Config.ExternalLock.TLS, clusterTLS))
	if err != nil {
		return fmt.Errorf("external_lock.tls: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	clusterIDs := parallel.Map(maxConcurrentCalls, endpoints, func(_ int, endpoint string) uint64 {
		client, err := lock.NewExternalClient([]string{endpoint}, credentials.ClientTLSConfig(""))
		if err != nil {
			return 0
		}
		defer client.Etcd().Close()
		response, err := client.Etcd().Get(ctx, lock.RecordPrefix)
		if err != nil {
			return 0
		}
		return response.Header.ClusterId
	})
	first := slices.IndexFunc(clusterIDs, func(id uint64) bool { return id != 0 })
	if other := slices.IndexFunc(clusterIDs, func(id uint64) bool { return id != 0 && id != clusterIDs[first] }); other >= 0 {
		return fmt.Errorf("%s and %s belong to different etcd clusters", endpoints[first], endpoints[other])
	}
	return nil
}

// ListStoredShards returns the shards of which an answering node stores a head, whatever the lock says.
func (c *Connection) ListStoredShards(ctx context.Context) (names []ct.ShardName) {
	for _, observations := range c.fetchObservations(ctx) {
		for _, shard := range observations.Shards {
			if shard.HeadTimestamp != 0 && !slices.Contains(names, shard.Name) {
				names = append(names, shard.Name)
			}
		}
	}
	return names
}
