package storage_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// redirectingPool sends the link calls for some nodes to others, and counts the uses of gRPC.
type redirectingPool struct {
	*peer.Pool
	targets   map[topology.NodeName]topology.NodeName
	connCount atomic.Int64
}

func (p *redirectingPool) Link(name topology.NodeName, service peer.LinkService) *peer.Link {
	if target, isRedirected := p.targets[name]; isRedirected {
		name = target
	}
	return p.Pool.Link(name, service)
}

func (p *redirectingPool) Conn(name topology.NodeName, class peer.Class) grpc.ClientConnInterface {
	p.connCount.Add(1)
	return p.Pool.Conn(name, class)
}

func TestSealedTilesTravelOverLinks(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	silent, former := cluster.peers.Add("silent", topology.RoleStorage), cluster.peers.Add("former", topology.RoleStorage)
	silent.Server.RegisterLink(remote.TileLink, func([]byte, peer.Responder) {})
	silent.Start()
	former.Start()
	for name, targets := range map[topology.NodeName]map[topology.NodeName]topology.NodeName{
		"healthy": nil, "hedging": {"n1": "silent", "n2": "silent"}, "upgrading": {"n1": "former", "n2": "former", "n3": "former"},
	} {
		pool, options := &redirectingPool{Pool: cluster.peers.Add(name, topology.RoleRead).Pool, targets: targets}, cluster.getClientOptions(nil)
		options.Pool = pool
		store := testutil.Must(storage.Open(options))
		var readers sync.WaitGroup
		for first := range 8 {
			readers.Go(func() {
				for position := first; position < 64; position += 8 {
					checkTile(t, store, getID(0).GetDataTile(position))
					segment.ReleaseBuffer(testutil.Must(store.ReadTile(t.Context(), testShard, getID(0).GetDataTile(position))))
				}
			})
		}
		readers.Wait()
		if name == "upgrading" {
			require.Positive(t, pool.connCount.Load())
		}
		if name == "healthy" {
			_, err := store.ReadTile(t.Context(), testShard, getID(1).GetDataTile(0))
			require.ErrorIs(t, err, storage.ErrUnavailable)
			require.Zero(t, pool.connCount.Load(), "a missing copy is a response of the link")
		}
	}
}
