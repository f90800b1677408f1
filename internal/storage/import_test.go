package storage_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
)

func readSourceObject(_ context.Context, path string) ([]byte, error) {
	if path == ct.CheckpointPath {
		return nil, nil
	}
	tile, err := ct.ParseTilePath(path)
	if err != nil {
		return nil, err
	}
	return testContent.ReadTile(tile)
}

func newImport(t *testing.T, index ct.SegmentIndex) remote.Import {
	return remote.Import{ID: getID(index), Root: getRoot(t, index), Source: readSourceObject}
}

func startImportCluster(t *testing.T) (_ *testCluster, operator *storage.Store) {
	cluster := newTestCluster(t, 4)
	cluster.configure = func(options *storage.Options) { options.WriteSet = uncreatedShard{} }
	cluster.startAll()
	return cluster, cluster.openClient(pki.RoleOperator)
}

func TestImportSegmentBeforeShardIsCreated(t *testing.T) {
	t.Parallel()
	cluster, operator := startImportCluster(t)
	ctx, imported := t.Context(), newImport(t, 0)
	for name, damage := range map[string]func([]byte) []byte{
		"truncated tile":  func(content []byte) []byte { return content[:len(content)/8] },
		"other timestamp": func(content []byte) []byte { content[7] ^= 1; return content },
	} {
		damaged := imported
		damaged.Source = func(ctx context.Context, path string) ([]byte, error) {
			content, err := readSourceObject(ctx, path)
			return damage(content), err
		}
		require.ErrorIs(t, operator.ImportSegment(ctx, damaged, nil), remote.ErrSource, name)
		require.Empty(t, cluster.listHolders(0), name)
	}
	require.NoError(t, operator.ImportSegment(ctx, imported, nil))
	foreign := imported
	foreign.Root[0]++
	require.Equal(t, codes.AlreadyExists, status.Code(operator.ImportSegment(ctx, foreign, nil)))

	var contentHashes []uint64
	for range 2 {
		reports := operator.VerifyCopies(ctx, imported.ID, imported.Root)
		require.Len(t, reports, 3)
		for _, report := range reports {
			require.NoError(t, report.Err)
			require.EqualValues(t, len(getSegmentFile(t, 0)), report.Size)
			require.Equal(t, reports[0].Summary.ContentHash, report.Summary.ContentHash)
		}
		contentHashes = append(contentHashes, reports[0].Summary.ContentHash)
	}
	require.NotEqual(t, contentHashes[0], contentHashes[1], "an earlier summary must not answer a new challenge")
	require.Len(t, cluster.listHolders(0), 3)
}

func TestOnlyAnOperatorMakesANodeReadAURL(t *testing.T) {
	t.Parallel()
	cluster, operator := startImportCluster(t)
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		content, _ := readSourceObject(request.Context(), strings.TrimPrefix(request.URL.Path, "/"))
		_, _ = writer.Write(content)
	}))
	defer server.Close()
	imported := newImport(t, 0)
	imported.Source, imported.SourceURL = nil, server.URL
	for _, role := range []topology.Role{topology.RoleRead, topology.RoleStorage, topology.RoleSequencer} {
		require.Equal(t, codes.PermissionDenied, status.Code(cluster.openClient(role).ImportSegment(t.Context(), imported, nil)), role)
	}
	require.Zero(t, requestCount.Load())
	require.NoError(t, operator.ImportSegment(t.Context(), imported, nil))
	require.EqualValues(t, 1+ct.TileWidth, requestCount.Load())

	imported.SourceURL = t.TempDir()
	require.ErrorContains(t, operator.ImportSegment(t.Context(), imported, nil), "is not an http or https URL")
}

func TestAnotherNodeBuildsOnceTheBuilderIsDown(t *testing.T) {
	t.Parallel()
	cluster, operator := startImportCluster(t)
	imported := newImport(t, 0)
	firstChoice := placement.NewTable(cluster.Nodes()).Choose(imported.ID, nil)[0]
	builder := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.Name == firstChoice })]
	var firstBuild sync.Once
	imported.Source = func(ctx context.Context, path string) ([]byte, error) {
		if path == "tile/data/100" {
			firstBuild.Do(func() {
				builder.updateRow(func(row *topology.Node) { row.State = topology.StateDown })
				<-ctx.Done()
			})
		}
		return readSourceObject(ctx, path)
	}
	require.NoError(t, operator.ImportSegment(t.Context(), imported, nil))
	require.NotContains(t, cluster.listHolders(0), firstChoice)
	require.True(t, operator.IsDurable(t.Context(), imported.ID, imported.Root))
}

func TestSourceIsRelayedToANodeThatCannotReadItsURL(t *testing.T) {
	t.Parallel()
	_, operator := startImportCluster(t)
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	imported, warningCount := newImport(t, 0), 0
	imported.SourceURL = server.URL
	require.NoError(t, operator.ImportSegment(t.Context(), imported, func(error) { warningCount++ }))
	require.Equal(t, 1, warningCount)
}
