package fence

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestSunlightIsNotFencedIfStagingIsUnreadable(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	generateLog, _ := synthetictest.NewGenerator(t)
	log, database, errRead := generateLog(5), filepath.Join(t.TempDir(), "lock.db"), errors.New("permission denied")
	statements := fmt.Sprintf("CREATE TABLE checkpoints (logID BLOB, body BLOB); INSERT INTO checkpoints VALUES (x'%x', x'%x')", log.Signer.ID, log.Checkpoint.Note)
	require.NoError(t, exec.CommandContext(t.Context(), "sqlite3", database, statements).Run())
	_, err := NewSunlightFence(database)(t.Context(), log.Signer.Log, func(ctx context.Context, path string) ([]byte, error) {
		if strings.HasPrefix(path, "staging/") {
			return nil, errRead
		}
		return log.ReadObject(ctx, path)
	}, acceptTree)
	require.ErrorIs(t, err, errRead)
	require.NotContains(t, string(testutil.Must(os.ReadFile(database))), Marker)
}
