package evidence

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

// witnessFixture is a shard with one witness, which cosigns everything until refusal is set.
type witnessFixture struct {
	*shard
	service *Service
	log     *tilestest.Log
	server  *httptest.Server
	refusal atomic.Pointer[http.HandlerFunc]
}

func newWitnessFixture(t *testing.T) *witnessFixture {
	privateKey, verifierKey, err := note.GenerateKey(rand.Reader, "example")
	require.NoError(t, err)
	signer, err := cosignature.NewSignerForCosignatureV1(privateKey)
	require.NoError(t, err)
	f, log := &witnessFixture{}, tilestest.NewLog(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if refuse := f.refusal.Load(); refuse != nil {
			refuse.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		text := string(bytes.Split(body, []byte("\n\n"))[1]) + "\n"
		signed, err := note.Sign(&note.Note{Text: text}, signer)
		assert.NoError(t, err)
		_, _ = writer.Write(signed[len(text)+1:])
	}))
	t.Cleanup(server.Close)
	service, err := NewService(Options{
		Sources: config.OutsideEvidence{Witnesses: []config.Witness{{URL: server.URL, VerifierKey: verifierKey}}},
		Signers: []*ct.Signer{log.Signer}, Tiles: log.NewReader(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	f.shard, f.service, f.log, f.server = service.shards.Get(tilestest.Shard), service, log, server
	return f
}

func (f *witnessFixture) refuseRequests(statusCode int, body string) {
	f.refusal.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, body, statusCode) })))
}

func (f *witnessFixture) publishCheckpoint(ctx context.Context, size ct.TreeSize, timestamp ct.Timestamp) error {
	checkpoint, err := f.signer.SignCheckpoint(ct.TreeHead{Size: size, Timestamp: timestamp})
	if err != nil {
		return err
	}
	return f.sources["witness example"](ctx, publication{checkpoint: checkpoint})
}

func TestCosignedCheckpointExpiresWhileWitnessIsDown(t *testing.T) {
	f := newWitnessFixture(t)
	require.NoError(t, f.publishCheckpoint(t.Context(), 0, 1000))
	f.refuseRequests(http.StatusServiceUnavailable, "")
	require.Error(t, f.publishCheckpoint(t.Context(), 3, 11_000))
	require.NotNil(t, f.collector.BuildNote())
	require.Error(t, f.publishCheckpoint(t.Context(), 3, 11_001))
	require.Nil(t, f.collector.BuildNote())
}

// Witnesses of earlier versions of the specification answer 409, not 422, to another root of the same size.
func TestWitnessConflictAtEqualSizeIsInconsistency(t *testing.T) {
	for _, body := range []string{"3", ""} {
		f := newWitnessFixture(t)
		f.refuseRequests(http.StatusConflict, body)
		assert.ErrorIs(t, f.publishCheckpoint(t.Context(), 3, 1000), witness.ErrInconsistent)
	}
}
