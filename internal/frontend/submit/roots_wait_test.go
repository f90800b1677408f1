package submit

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestGetRootsWaitsForTheFirstReadOfTheLock(t *testing.T) {
	rootsFile := filepath.Join(t.TempDir(), "roots.pem")
	require.NoError(t, os.WriteFile(rootsFile, []byte(chaintest.EncodePEM(chaintest.IssueCA(nil, "root"))), 0o600))
	signer := testutil.Must(ct.NewSigner("2027h1", "log.example/2027h1", testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	synctest.Test(t, func(t *testing.T) {
		manager := testutil.Must(roots.NewManager(roots.Options{
			Files: roots.Files{Roots: []string{rootsFile}}, StatePath: rootsFile + ".state", Signers: []*ct.Signer{signer},
		}))
		handler, headerTime := &rootsEndpoint{roots: manager.Store()}, time.Now()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		require.ErrorIs(t, handler.serveRoots(httptest.NewRecorder(), request, headerTime), roots.ErrNotSynchronized)
		require.Equal(t, admission.HoldTimeout, time.Since(headerTime)) // The clock is virtual.

		handler.roots = roots.NewStore(manager.Store().Current())
		require.NoError(t, handler.serveRoots(httptest.NewRecorder(), request, headerTime))
	})
}
