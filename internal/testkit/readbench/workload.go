package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

const tilesPerSegment = ct.SegmentSize / ct.TileWidth

// sealedLog has the expected responses, without the last segment, which is recent.
type sealedLog struct {
	checkpoint []byte
	// The indexes are those of the tiles.
	dataTiles, hashTiles [][]byte
}

type request struct {
	url     string
	isRight func(body []byte) bool
}

// workload has the requests of each node, which its clients make in turn.
type workload struct {
	name     string
	requests [][]request
}

// downloadLog verifies each entry's index, and its hash against the hash tile.
func downloadLog(ctx context.Context, cluster *harness.Dev) (*sealedLog, error) {
	checkpoint, err := cluster.Nodes[0].ReadCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	log, fetch := &sealedLog{checkpoint: []byte(checkpoint.Text)}, newHTTP1Fetcher(nil)
	for index := range uint64(max(0, checkpoint.TreeSize/ct.SegmentSize-1)) * tilesPerSegment {
		tile := ct.Tile{Index: index, Width: ct.TileWidth}
		hashes, err := fetch(cluster.Nodes[0].GetShardURL(tile.Path()), nil)
		if err != nil {
			return nil, err
		}
		tile.Kind = ct.DataTile
		compressed, err := fetch(cluster.Nodes[0].GetShardURL(tile.Path()), nil)
		if err != nil {
			return nil, err
		}
		if !hasEntries(compressed, tile, hashes) {
			return nil, fmt.Errorf("%s does not match its hashes", tile.Path())
		}
		log.dataTiles, log.hashTiles = append(log.dataTiles, compressed), append(log.hashTiles, hashes)
	}
	return log, nil
}

func hasEntries(compressed []byte, tile ct.Tile, hashes []byte) bool {
	content, decompressErr := segment.DecompressTile(compressed)
	leaves, parseErr := ct.ParseLeaves(content)
	for i, leaf := range leaves {
		if i >= tile.Width || leaf.Index() != tile.Start()+ct.LeafIndex(i) || leaf.Hash() != ct.Hash(hashes[i*ct.HashSize:]) {
			return false
		}
	}
	return decompressErr == nil && parseErr == nil && len(leaves) == tile.Width
}

// listRequests returns a request for each tile of the segments that isSelected accepts.
func (l *sealedLog) listRequests(prefix string, kind ct.TileKind, isSelected func(segmentIndex int) bool) (requests []request) {
	contents := map[ct.TileKind][][]byte{ct.DataTile: l.dataTiles, ct.HashTile: l.hashTiles}[kind]
	for index, expected := range contents {
		if tile := (ct.Tile{Kind: kind, Index: uint64(index), Width: ct.TileWidth}); isSelected(index / tilesPerSegment) {
			requests = append(requests, request{prefix + tile.Path(), func(body []byte) bool { return bytes.Equal(body, expected) }})
		}
	}
	return requests
}

// listWideHashRequests uses several widths, because the caches would hold all full hash tiles of a small log.
func (l *sealedLog) listWideHashRequests(prefix string, isSelected func(segmentIndex int) bool) (requests []request) {
	for width := ct.TileWidth - 16; width < ct.TileWidth; width++ {
		for index, hashes := range l.hashTiles {
			if tile := (ct.Tile{Index: uint64(index), Width: width}); isSelected(index / tilesPerSegment) {
				requests = append(requests, request{prefix + tile.Path(), func(body []byte) bool { return bytes.Equal(body, hashes[:width*ct.HashSize]) }})
			}
		}
	}
	return requests
}

func (l *sealedLog) listPartialRequests(prefix string) (requests []request) {
	random := rand.New(rand.NewPCG(1, 1))
	for index, hashes := range l.hashTiles {
		tile := ct.Tile{Kind: ct.DataTile, Index: uint64(index), Width: 1 + random.IntN(ct.TileWidth-1)}
		requests = append(requests, request{prefix + tile.Path(), func(body []byte) bool { return hasEntries(body, tile, hashes) }})
	}
	return requests
}

// listCheckpointRequests expects the same origin, size and root, under any signature.
func (l *sealedLog) listCheckpointRequests(prefix string) []request {
	text, _, _ := strings.Cut(string(l.checkpoint), "\n\n")
	expected := []byte(text)
	return []request{{prefix + ct.CheckpointPath, func(body []byte) bool { return bytes.HasPrefix(body, expected) }}}
}

func selectAny(int) bool { return true }

func (l *sealedLog) listWorkloads(nodes []*harness.Node) (workloads []workload) {
	for _, node := range nodes {
		prefix := node.GetShardURL("")
		isLocal := func(index int) bool {
			paths, _ := filepath.Glob(fmt.Sprintf("%s/segments/*/%08d.seg", node.DataDirectory, index))
			return len(paths) > 0
		}
		isRemote := func(index int) bool { return !isLocal(index) }
		remoteTiles := l.listRequests(prefix, ct.DataTile, isRemote)
		for i, part := range []struct {
			name     string
			requests []request
		}{
			{"local-data", l.listRequests(prefix, ct.DataTile, isLocal)},
			{"remote-data", remoteTiles},
			{"popular-remote-data", remoteTiles[:min(len(remoteTiles), 16)]},
			{"download", l.listRequests(prefix, ct.DataTile, selectAny)},
			{"local-hash", l.listRequests(prefix, ct.HashTile, isLocal)},
			{"remote-hash", l.listWideHashRequests(prefix, isRemote)},
			{"old-partial-data", l.listPartialRequests(prefix)},
			{"checkpoint", l.listCheckpointRequests(prefix)},
		} {
			if i == len(workloads) {
				workloads = append(workloads, workload{name: part.name})
			}
			if len(part.requests) > 0 {
				workloads[i].requests = append(workloads[i].requests, part.requests)
			}
		}
	}
	return workloads
}
