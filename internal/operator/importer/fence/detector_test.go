package fence

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestSunlightDetectorReportsFence(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	generateLog, _ := synthetictest.NewGenerator(t)
	log, database := generateLog(5), filepath.Join(t.TempDir(), "lock.db")
	statements := fmt.Sprintf("CREATE TABLE checkpoints (logID BLOB, body BLOB); INSERT INTO checkpoints VALUES (x'%x', x'%x')", log.Signer.ID, log.Checkpoint.Note)
	require.NoError(t, exec.CommandContext(t.Context(), "sqlite3", database, statements).Run())
	detectFence := NewSunlightDetector(database)
	require.False(t, testutil.Must(detectFence(t.Context(), log.Signer.Log)))
	testutil.Must(NewSunlightFence(database)(t.Context(), log.Signer.Log, log.ReadObject))
	require.True(t, testutil.Must(detectFence(t.Context(), log.Signer.Log)))
}
