package staticlog_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

func TestReadsServerThatCompressesThrottlesAndDeletesPartialTiles(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	earlier, log := generateLog(300), generateLog(600)
	for _, contentEncoding := range []string{"gzip", ""} {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			path := strings.TrimPrefix(request.URL.Path, "/prefix/")
			content, err := log.ReadObject(request.Context(), path)
			switch {
			case requestCount.Add(1) == 1:
				writer.WriteHeader(http.StatusTooManyRequests)
			case err != nil || strings.HasSuffix(path, ".p/44"):
				writer.WriteHeader(http.StatusNotFound)
			case strings.HasPrefix(path, "tile/data/"):
				writer.Header().Set("Content-Encoding", contentEncoding)
				_, _ = writer.Write(segment.CompressTile(content))
			default:
				_, _ = writer.Write(content)
			}
		}))
		defer server.Close()
		source, err := staticlog.Open(server.URL + "/prefix/")
		require.NoError(t, err)
		tree, err := staticlog.OpenTree(t.Context(), source, earlier.Checkpoint.TreeHead, func(damage *staticlog.ObjectError) { t.Error(damage) })
		require.NoError(t, err)
		_, leaves, err := tree.ReadEntries(t.Context(), 1)
		require.NoError(t, err)
		require.Len(t, leaves, 44)
	}
}

func TestVerifyPrefix(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log := generateLog(ct.SegmentSize + 300)
	tree, err := staticlog.OpenTree(t.Context(), log.ReadObject, log.Checkpoint.TreeHead, nil)
	require.NoError(t, err)
	for _, size := range []ct.TreeSize{1, 256, 1000, ct.SegmentSize, log.Size - 1, log.Size} {
		head := generateLog(size).Checkpoint.TreeHead
		require.NoError(t, tree.VerifyPrefix(t.Context(), head))
		head.Root[0]++
		require.ErrorContains(t, tree.VerifyPrefix(t.Context(), head), "fork")
	}
	require.ErrorContains(t, tree.VerifyPrefix(t.Context(), ct.TreeHead{Size: log.Size + 1}), "behind")
}

// FuzzDataTile requires that any accepted content has the signed leaf hashes.
func FuzzDataTile(f *testing.F) {
	const dataPath = "tile/data/001.p/2"
	generateLog, _ := synthetictest.NewGenerator(f)
	log := generateLog(ct.TileWidth + 2)
	original, expected, err := staticlog.Source(log.ReadObject).ReadLeaves(f.Context(), ct.Tile{Kind: ct.DataTile, Index: 1, Width: 2})
	require.NoError(f, err)
	f.Add(original)
	f.Add(segment.CompressTile(original))
	f.Fuzz(func(t *testing.T, content []byte) {
		tree, err := staticlog.OpenTree(t.Context(), func(ctx context.Context, path string) ([]byte, error) {
			if path == dataPath {
				return content, nil
			}
			return log.ReadObject(ctx, path)
		}, log.Checkpoint.TreeHead, nil)
		require.NoError(t, err)
		if _, leaves, err := tree.ReadEntries(t.Context(), 1); err == nil {
			require.True(t, slices.EqualFunc(leaves, expected, func(a, b ct.Leaf) bool { return a.Hash() == b.Hash() }))
		} else {
			require.ErrorContains(t, err, dataPath)
		}
	})
}

func TestCheckpointFileMayHaveTrailingSpaces(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log, path := generateLog(1), filepath.Join(t.TempDir(), "checkpoint")
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(log.Checkpoint.Note, []byte("\n"), []byte(" \r\n")), 0o600))
	checkpoint, err := staticlog.ReadCheckpointFile(path, log.Signer.Log)
	require.NoError(t, err)
	require.Equal(t, log.Checkpoint.TreeHead, checkpoint.TreeHead)
}
