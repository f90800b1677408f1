package witness

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-long-origin.md.
func TestProbeStatesNoLatestTree(t *testing.T) {
	signer, bodies := testutil.Must(NewLogSigner(tilestest.NewLog(t).Signer)), make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		bodies <- testutil.Must(io.ReadAll(request.Body))
		http.Error(response, "5", http.StatusConflict)
	}))
	defer server.Close()
	client := testutil.Must(NewClient(config.Witness{URL: server.URL, VerifierKey: signer.VerifierKey}))
	require.EqualValues(t, 5, testutil.Must(client.OpenShard(signer, nil, nil).ReadHead(t.Context())).Size)

	probe, hasOldSize := bytes.CutPrefix(<-bodies, []byte("old 0\n\n"))
	require.True(t, hasOldSize)
	opened := testutil.Must(note.Open(probe, note.VerifierList(client.verifier)))
	require.Equal(t, signer.Origin+"\n0\n47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=\n", opened.Text)
	require.Zero(t, testutil.Must(cosignature.CoSigV1Timestamp(opened.Sigs[0])).Unix())
}
