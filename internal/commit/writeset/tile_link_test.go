package writeset_test

import (
	"crypto/rand"
	"testing"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencertest"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// BenchmarkRemoteTile shows the CPU time of both nodes with -cpu 1. The data tile is compressed and cached.
func BenchmarkRemoteTile(b *testing.B) {
	reader := publishTiles(b, sequencertest.Start(b), 1, func(int) string {
		content := make([]byte, 500)
		testutil.Must(rand.Read(content))
		return string(content)
	})
	member := reader.DescribeShard().Sequencer
	for name, tile := range map[string]ct.Tile{"data": firstDataTile, "uncompressed": firstDataTile, "hash": {Width: ct.TileWidth}} {
		request := &writesetpb.PageRequest{Shard: string(shard), TilePath: tile.Path(), AcceptsGzip: name != "uncompressed"}
		b.Run(name+"/link", func(b *testing.B) {
			for b.Loop() {
				testutil.Must(writeset.ReadRemotePage(writeset.Transport{Pool: reader.Pool}, b.Context(), member, request))
			}
		})
		b.Run(name+"/gRPC", func(b *testing.B) {
			for b.Loop() {
				testutil.Must(writesetpb.NewTilesClient(reader.Pool.Conn(member, peer.Read)).ReadPage(b.Context(), request))
			}
		})
	}
}
