package e2e

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

func issueUntrustedChain(t *testing.T, notAfter time.Time) [][]byte {
	directory := t.TempDir()
	require.NoError(t, testca.Create(directory))
	authority, err := testca.Open(directory)
	require.NoError(t, err)
	leaf, err := authority.Issuers[0].IssueLeaf(testca.LeafOptions{NotBefore: time.Now(), NotAfter: notAfter})
	require.NoError(t, err)
	return append([][]byte{leaf.DER}, authority.Issuers[0].Chain...)
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	cluster, _ := startDev(t, "--shards", "2")
	node, chain := cluster.Nodes[0], cluster.issueChain()
	cluster.appendEntries(1)
	expected := cluster.readCheckpoint(node)

	encodeWithLeaf := func(leaf []byte) []byte { return harness.EncodeChain(append([][]byte{leaf}, chain[1:]...)) }
	badSignature := slices.Clone(chain[0])
	badSignature[len(badSignature)-1] ^= 1
	nextShardChain, err := cluster.IssueChain(1)
	require.NoError(t, err)
	untrustedChain := issueUntrustedChain(t, cluster.Target.Logs[0].NotAfterLimit.Add(-time.Second))

	const post, get, addChain = http.MethodPost, http.MethodGet, harness.AddChainPath
	for _, test := range []struct {
		name, method, path string
		body               []byte
		expectedStatus     int
		expectedCause      string
	}{
		{"empty body", post, addChain, nil, 400, "JSON"},
		{"malformed JSON", post, addChain, []byte(`{"chain": [`), 400, "JSON"},
		{"deeply nested JSON", post, addChain, append([]byte(`{"x":`), bytes.Repeat([]byte("["), 20000)...), 400, "JSON"},
		{"malformed base64", post, addChain, []byte(`{"chain": ["!!!!"]}`), 400, "base64"},
		{"empty chain", post, addChain, []byte(`{"chain": []}`), 400, "empty"},
		{"truncated DER", post, addChain, encodeWithLeaf(chain[0][:100]), 400, "malformed"},
		{"trailing DER", post, addChain, encodeWithLeaf(append(slices.Clone(chain[0]), 0)), 400, "trailing"},
		{"bad signature", post, addChain, encodeWithLeaf(badSignature), 400, "signature"},
		{"unknown root", post, addChain, harness.EncodeChain(untrustedChain), 400, "root"},
		{"wrong shard", post, addChain, harness.EncodeChain(nextShardChain), 400, "NotAfter"},
		{"certificate as precertificate", post, "ct/v1/add-pre-chain", harness.EncodeChain(chain), 400, "poison"},
		{"oversized body", post, addChain, encodeWithLeaf(make([]byte, 1<<20)), 413, "bytes"},
		{"wrong method", get, addChain, nil, 405, "POST"},
		{"tile index without padding", get, "tile/0/0.p/1", nil, 400, "tile"},
		{"tile index with a zero group", get, "tile/0/x000/000.p/1", nil, 400, "tile"},
		{"tile width with padding", get, "tile/0/000.p/01", nil, 400, "tile"},
		{"tile beyond the tree", get, "tile/0/000.p/2", nil, 404, "tree size"},
		{"unknown issuer", get, "issuer/" + strings.Repeat("0", 64), nil, 404, "issuer"},
	} {
		t.Run(test.name, func(t *testing.T) {
			response, err := cluster.SendRequest(t.Context(), test.method, node.GetShardURL(test.path), test.body)
			require.NoError(t, err)
			require.Equal(t, test.expectedStatus, response.StatusCode, response.String())
			require.Regexp(t, "(?i)"+test.expectedCause, string(response.Body))
			require.Equal(t, "no-store", response.Header.Get("Cache-Control"))
		})
	}
	t.Run("unknown shard", func(t *testing.T) {
		response, err := cluster.SendRequest(t.Context(), post, node.URL+"/1999h1/"+addChain, harness.EncodeChain(chain))
		require.NoError(t, err)
		require.Equal(t, http.StatusNotFound, response.StatusCode)
		require.Contains(t, string(response.Body), "shard")
	})
	t.Run("slow headers", func(t *testing.T) {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, connection.SetDeadline(time.Now().Add(15*time.Second)))
		_, err = io.WriteString(connection, "GET /health HTTP/1.1\r\nHost: ")
		require.NoError(t, err)
		answer, err := io.ReadAll(connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the server kept the connection open")
		require.Regexp(t, `^HTTP/1\.1 4\d\d `, string(answer))
	})

	require.Equal(t, expected.RootHash, cluster.readCheckpoint(node).RootHash)
	require.Equal(t, expected.TreeSize, cluster.logChain(node, chain))
	cluster.requireRecovery()
}
