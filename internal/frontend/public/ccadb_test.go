package public

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/lock/locktest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestUnknownRootIsRetryableUntilTheFirstCCADBReport(t *testing.T) {
	t.Parallel()
	fileRoot, listedRoot, unlistedRoot := chaintest.IssueCA(nil, "file"), chaintest.IssueCA(nil, "listed"), chaintest.IssueCA(nil, "unlisted")
	var isAvailable atomic.Bool
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if !isAvailable.Load() {
			response.WriteHeader(http.StatusBadGateway)
		}
		fmt.Fprintf(response, "Intended Use Case(s) Served,X.509 Certificate (PEM)\nServer Authentication,\"%s\"\n", chaintest.EncodePEM(listedRoot))
	}))
	t.Cleanup(server.Close)
	rootsFile, lock := filepath.Join(t.TempDir(), "roots.pem"), locktest.Start(t)
	require.NoError(t, os.WriteFile(rootsFile, []byte(chaintest.EncodePEM(fileRoot)), 0o600))
	var manager *roots.Manager
	f := newProtocolFixture(t, plainHTTP1, nil, func(options *submit.Options) {
		manager = testutil.Must(roots.NewManager(roots.Options{
			Files: roots.Files{Roots: []string{rootsFile}}, StatePath: rootsFile + ".state", Signers: []*ct.Signer{options.Shards[0].Signer},
			Lock: lock.Etcd(), PollInterval: 10 * time.Millisecond, CCADBURL: server.URL, HTTPClient: server.Client(),
		}))
		options.Roots = manager.Store()
	})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _ = manager.Run(t.Context()) })
	submitChain := func(root *chaintest.Certificate) int {
		return f.sendRequest("POST", addChainPath, encodeCertificates(chaintest.Issue(root, "leaf"))).StatusCode
	}
	waitForStatus := func(root *chaintest.Certificate, expected int) {
		require.Eventually(t, func() bool { return submitChain(root) == expected }, time.Minute, 10*time.Millisecond, "status %d", expected)
	}

	waitForStatus(fileRoot, http.StatusOK)
	require.Eventually(t, func() bool { return len(manager.ListErrors()) > 0 }, time.Minute, 10*time.Millisecond)
	require.Equal(t, http.StatusServiceUnavailable, submitChain(listedRoot))
	isAvailable.Store(true)
	waitForStatus(listedRoot, http.StatusOK)
	waitForStatus(unlistedRoot, http.StatusBadRequest)
}
