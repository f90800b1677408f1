package evidence

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence/mirror"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startCheckpointOnlyBucket answers AccessDenied for every object but the checkpoint.
func startCheckpointOnlyBucket(t *testing.T, signedNote []byte) config.Mirror {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if path.Base(request.URL.Path) != ct.CheckpointPath {
			http.Error(response, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_, _ = response.Write(signedNote)
	}))
	t.Cleanup(server.Close)
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(credentialsFile, []byte("[default]\naws_access_key_id = test\naws_secret_access_key = test\n"), 0o600))
	return config.Mirror{Endpoint: server.URL, Region: "test", Bucket: "bucket", CredentialsFile: credentialsFile}
}

func TestUnreadableGenerationRecordHidesNoCheckpoint(t *testing.T) {
	log := tilestest.NewLog(t)
	log.GrowTo(7)
	for signedNote, isValid := range map[string]bool{string(log.LatestCheckpoint(tilestest.Shard).Note): true, "damaged": false} {
		sources := config.OutsideEvidence{Mirror: startCheckpointOnlyBucket(t, []byte(signedNote))}
		service := testutil.Must(NewService(Options{Sources: sources, Signers: []*ct.Signer{log.Signer}, Tiles: log.NewReader(), Logger: slog.New(slog.DiscardHandler)}))
		evidence, err := service.FetchEvidence(t.Context(), tilestest.Shard)
		require.Error(t, err)
		require.Nil(t, evidence.Mirror)
		require.Equal(t, isValid, evidence.PartialMirror != nil)
		if isValid {
			require.EqualValues(t, 7, evidence.PartialMirror.Complete.Size)
		}
	}
}

func TestSourceBucketWithoutListPermissionReportsAbsence(t *testing.T) {
	_, err := testutil.Must(mirror.OpenBucket(startCheckpointOnlyBucket(t, nil))).ReadLogObject(t.Context(), "staging/5-00")
	require.ErrorIs(t, err, staticlog.ErrNotFound)
}
