package writeset_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencertest"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var firstDataTile = ct.Tile{Kind: ct.DataTile, Width: ct.TileWidth}

func TestRelaysAreTheNodesWithTheLeastCommitWork(t *testing.T) {
	head := protocol.Head{Epoch: protocol.Epoch{Owner: "n00"}, Membership: protocol.Membership{Current: protocol.WriteSet{"n00", "n01", "n02"}}}
	listRelays := func(count int, zone string, edit func([]topology.Node)) []topology.NodeName {
		var nodes []topology.Node
		for i := range count {
			nodes = append(nodes, topology.Node{Name: topology.NodeName(fmt.Sprintf("n%02d", i)), State: topology.StateReady, Roles: []topology.Role{topology.RoleStorage}})
		}
		edit(nodes)
		return writeset.ListRelays(nodes, zone, ct.LogID{}, head)
	}
	keep := func([]topology.Node) {}
	require.ElementsMatch(t, []topology.NodeName{"n01", "n02"}, listRelays(3, "", keep))
	require.ElementsMatch(t, []topology.NodeName{"n03", "n04"}, listRelays(5, "", keep))
	require.Len(t, listRelays(99, "", keep), 8)
	require.Equal(t, []topology.NodeName{"n05"}, listRelays(6, "", func(nodes []topology.Node) {
		nodes[3].State, nodes[4].Roles = topology.StateDown, []topology.Role{topology.RoleRead}
	}))
	require.Equal(t, []topology.NodeName{"n00"}, listRelays(5, "a", func(nodes []topology.Node) { nodes[0].Zone = "a" }))
	require.Empty(t, listRelays(5, "a", keep))
}

// publishTiles returns a client that knows tileCount tiles to be published.
func publishTiles(t testing.TB, cluster *sequencertest.Cluster, tileCount ct.TreeSize, newContent func(index int) string) *sequencertest.Client {
	writer, reader := cluster.CreateShard(), cluster.AddClient("reader", topology.RoleRead)
	testutil.WaitUntil(t, sequencertest.Timeout, "the tiles are published", func() bool {
		submissions := make([]sequencer.Submission, 64)
		for index := range submissions {
			submissions[index] = sequencertest.NewSubmission(newContent(index))
		}
		_, err := writer.Sequencer.Submit(t.Context(), shard, submissions)
		return err == nil && reader.DescribeShard().Checkpoint.Size >= tileCount*ct.TileWidth
	})
	return reader
}

func TestFullDataTileIsCompressedByOneMember(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	reader := publishTiles(t, cluster, 3, func(index int) string { return rand.Text() + string(bytes.Repeat([]byte(strconv.Itoa(index)), 200)) })
	clients := []*writeset.Client{reader.WriteSets}
	for _, member := range cluster.Members {
		testutil.WaitUntil(t, sequencertest.Timeout, "the member knows the write set", func() bool {
			_, err := member.WriteSets.ReadCheckpoint(t.Context(), shard)
			return err == nil
		})
		clients = append(clients, member.WriteSets)
	}
	for _, client := range clients {
		client.DisableHedging()
	}
	expected := segment.CompressTile(testutil.Must(reader.WriteSets.ReadTile(t.Context(), shard, firstDataTile)))
	for _, client := range clients {
		require.Equal(t, expected, testutil.Must(client.ReadTilePage(t.Context(), shard, firstDataTile, 0)).Content)
	}
	var compressors []topology.NodeName
	for name, member := range cluster.Members {
		if member.WriteSets.HasCompressed(shard, firstDataTile) {
			compressors = append(compressors, name)
		}
	}
	require.Len(t, compressors, 1)
	testutil.WaitUntil(t, sequencertest.Timeout, "the relay has prefetched its next tile", func() bool {
		return cluster.Members[compressors[0]].WriteSets.HasCompressed(shard, ct.Tile{Kind: ct.DataTile, Index: 2, Width: ct.TileWidth})
	})

	cluster.StopNode(compressors[0])
	require.Equal(t, expected, testutil.Must(reader.WriteSets.ReadTilePage(t.Context(), shard, firstDataTile, 0)).Content, "after the relay has stopped")
}

func TestTilesThatExceedTheLinkAreRead(t *testing.T) {
	t.Parallel()
	for name, entryBytes := range map[string]int{"one large page": 4 << 10, "several pages": 10 << 10} {
		cluster := sequencertest.Start(t)
		reader := publishTiles(t, cluster, 1, func(int) string {
			content := make([]byte, entryBytes)
			testutil.Must(rand.Read(content))
			return string(content)
		})
		expected := testutil.Must(reader.WriteSets.ReadTile(t.Context(), shard, firstDataTile))
		require.Greater(t, len(expected), entryBytes*ct.TileWidth, name)
		page := testutil.Must(reader.WriteSets.ReadTilePage(t.Context(), shard, firstDataTile, 0))
		if page.IsCompressed {
			require.Equal(t, segment.CompressTile(expected), page.Content, name)
		} else {
			require.Less(t, page.EndOffset, ct.TileWidth, name)
			require.True(t, bytes.HasPrefix(expected, page.Content), name)
		}
	}
}

// grpcTiles serves one page, as a member without the tile link does.
type grpcTiles struct {
	writesetpb.UnimplementedTilesServer
}

func (grpcTiles) ReadPage(context.Context, *writesetpb.PageRequest) (*writesetpb.Page, error) {
	return &writesetpb.Page{Content: []byte("tile"), EndOffset: ct.TileWidth}, nil
}

// startMembersBesideRelay returns a client of three members that serve tiles only over gRPC. Each function sets up one relay.
func startMembersBesideRelay(t *testing.T, registerRelays ...func(*peer.Server)) *writeset.Client {
	members := startScriptedMembers(t, func(node *peertest.Peer) { writesetpb.RegisterTilesServer(node.Server, grpcTiles{}) })
	head := members.buildHead(ct.TileWidth, 1, protocol.Active)
	members.setState(head, head)
	for index, registerRelay := range registerRelays {
		relay := members.Add(topology.NodeName("relay"+strconv.Itoa(index)), topology.RoleStorage)
		registerRelay(relay.Server)
		relay.Start()
	}
	testutil.WaitUntil(t, sequencertest.Timeout, "the write set is known", func() bool {
		_, err := members.client.ReadCheckpoint(t.Context(), shard)
		return err == nil
	})
	return members.client
}

func TestTilesAreReadFromNodesWithoutTheLink(t *testing.T) {
	t.Parallel()
	client := startMembersBesideRelay(t, func(*peer.Server) {})
	for _, tile := range []ct.Tile{firstDataTile, {Width: ct.TileWidth}} {
		require.Equal(t, "tile", string(testutil.Must(client.ReadTilePage(t.Context(), shard, tile, 0)).Content))
	}
}

func TestSilentRelayIsNotAskedForEachTile(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int64
	client := startMembersBesideRelay(t, func(server *peer.Server) {
		server.RegisterLink(peer.LinkService{Name: "tile", ServerRole: topology.RoleStorage}, func([]byte, peer.Responder) { callCount.Add(1) })
	})
	startTime := time.Now()
	for range 20 {
		require.Equal(t, "tile", string(testutil.Must(client.ReadTilePage(t.Context(), shard, firstDataTile, 0)).Content))
	}
	testutil.WaitUntil(t, sequencertest.Timeout, "the relay is asked", func() bool { return callCount.Load() > 0 })
	require.LessOrEqual(t, callCount.Load(), 1+int64(time.Since(startTime)/time.Second))
}

func TestAnotherRelayReplacesAFailedOne(t *testing.T) {
	t.Parallel()
	newRelay := func(response *writesetpb.LinkPage) func(*peer.Server) {
		return func(server *peer.Server) {
			server.RegisterLink(peer.LinkService{Name: "tile", ServerRole: topology.RoleStorage}, func(_ []byte, responder peer.Responder) { responder.Queue(response, nil) })
		}
	}
	client := startMembersBesideRelay(t,
		newRelay(&writesetpb.LinkPage{Error: []byte("failed")}),
		newRelay(&writesetpb.LinkPage{Page: &writesetpb.Page{Content: []byte("relayed"), EndOffset: ct.TileWidth, IsGzip: true}}))
	client.DisableHedging()
	for index := range uint64(2) {
		tile := ct.Tile{Kind: ct.DataTile, Index: index, Width: ct.TileWidth}
		require.Equal(t, "relayed", string(testutil.Must(client.ReadTilePage(t.Context(), shard, tile, 0)).Content), "tile %d", index)
	}
}

func TestConcurrentTileReadsShareNoBuffer(t *testing.T) {
	t.Parallel()
	const tileCount, readerCount = 3, 12
	reader := publishTiles(t, sequencertest.Start(t), tileCount, func(int) string { return strings.Repeat(rand.Text(), 8) })
	var readers errgroup.Group
	for i := range uint64(readerCount) {
		tile := ct.Tile{Kind: ct.DataTile, Index: i % tileCount, Width: ct.TileWidth}
		expected := testutil.Must(reader.WriteSets.ReadTile(t.Context(), shard, tile))
		require.Equal(t, tile.Start(), testutil.Must(ct.ParseLeaves(expected))[0].Index())
		readers.Go(func() error {
			for range 10 {
				if content, err := reader.WriteSets.ReadTile(t.Context(), shard, tile); err != nil || !bytes.Equal(expected, content) {
					return errors.Join(fmt.Errorf("%s differs from its first read", tile.Path()), err)
				}
			}
			return nil
		})
	}
	require.NoError(t, readers.Wait())
}
