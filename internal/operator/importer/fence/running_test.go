package fence

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func createSunlightLock(t *testing.T) (log *synthetic.Log, database string) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	generateLog, _ := synthetictest.NewGenerator(t)
	log, database = generateLog(5), filepath.Join(t.TempDir(), "lock.db")
	statements := fmt.Sprintf("PRAGMA journal_mode = WAL; CREATE TABLE checkpoints (logID BLOB, body BLOB); INSERT INTO checkpoints VALUES (x'%x', x'%x')",
		log.Signer.ID, log.Checkpoint.Note)
	require.NoError(t, exec.CommandContext(t.Context(), "sqlite3", database, statements).Run())
	return log, database
}

func TestOnlyUnfinishedCutoverToTheSameClusterAdmitsFencedSource(t *testing.T) {
	log, database := createSunlightLock(t)
	running := NewRunningSunlight(database, []byte{1})
	verifyOriginal := func(running RunningSource) error {
		return running.VerifyOriginal(t.Context(), log.Signer.Log, log.ReadObject, ct.TreeHead{})
	}
	require.ErrorContains(t, verifyOriginal(running), "stale copy")
	for range 2 {
		require.Equal(t, log.Checkpoint.TreeHead, testutil.Must(running.ApplyFence(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)).TreeHead)
		require.NoError(t, verifyOriginal(running))
	}
	require.ErrorContains(t, verifyOriginal(NewRunningSunlight(database, []byte{2})), "stale copy")

	testutil.Must(NewSunlightFence(database)(t.Context(), log.Signer.Log, log.ReadObject, acceptTree))
	require.Equal(t, Marker+string(log.Checkpoint.Note), string(testutil.Must(querySunlightRow(t.Context(), database, log.Signer.Log, ""))))
	require.ErrorContains(t, verifyOriginal(running), "stale copy")
}

func TestSynchronizedCopyIsNotTakenForTheSource(t *testing.T) {
	log, database := createSunlightLock(t)
	// The source has a new checkpoint at every read.
	verifyOriginal := func(timeout time.Duration) error {
		head := log.Checkpoint.TreeHead
		head.Timestamp = ct.NewTimestamp(time.Now().Add(timeout - DefaultMinCheckpointAge))
		return NewRunningSunlight(database, nil).VerifyOriginal(t.Context(), log.Signer.Log, func(context.Context, string) ([]byte, error) {
			head.Timestamp++
			return testutil.Must(log.Signer.SignCheckpoint(head)).Note, nil
		}, head)
	}
	require.ErrorContains(t, verifyOriginal(time.Second), "copy, whose import would fork the log")

	// Sunlight keeps one connection open.
	command := exec.CommandContext(t.Context(), "sqlite3", "-batch", database)
	input, output := testutil.Must(command.StdinPipe()), testutil.Must(command.StdoutPipe())
	require.NoError(t, command.Start())
	testutil.Must(fmt.Fprintln(input, "SELECT count(*) FROM checkpoints;"))
	require.Equal(t, "1\n", testutil.Must(bufio.NewReader(output).ReadString('\n')))
	require.NoError(t, verifyOriginal(time.Minute))
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait())
}
