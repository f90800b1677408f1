package fence

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
	t.Parallel()
	log, database := createSunlightLock(t)
	running := NewRunningSunlight(database, []byte{1})
	verifyOriginal := func(running RunningSource) error {
		old := log.Checkpoint.TreeHead
		old.Timestamp = ct.NewTimestamp(time.Now().Add(-time.Hour))
		return running.VerifyOriginal(t.Context(), log.Signer.Log, func(context.Context, string) ([]byte, error) {
			return testutil.Must(log.Signer.SignCheckpoint(old)).Note, nil
		}, old)
	}
	require.ErrorContains(t, verifyOriginal(running), "stale copy")
	startWriter(t, database, true)
	startWriter(t, database, false) // It stands for a backup tool.
	for range 2 {
		require.Equal(t, log.Checkpoint.TreeHead, testutil.Must(running.ApplyFence(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)).TreeHead)
		require.NoError(t, verifyOriginal(running))
	}
	require.ErrorContains(t, verifyOriginal(NewRunningSunlight(database, []byte{2})), "stale copy")

	testutil.Must(NewSunlightFence(database)(t.Context(), log.Signer.Log, log.ReadObject, acceptTree))
	require.Equal(t, Marker+string(log.Checkpoint.Note), string(testutil.Must(querySunlightRow(t.Context(), database, log.Signer.Log, ""))))
	require.ErrorContains(t, verifyOriginal(running), "stale copy")
}

// verifyPublishingSunlight checks database for a source that has a new checkpoint at every read.
func verifyPublishingSunlight(t *testing.T, log *synthetic.Log, database string, timeout time.Duration) error {
	head := log.Checkpoint.TreeHead
	head.Timestamp = ct.NewTimestamp(time.Now().Add(timeout - DefaultMinCheckpointAge))
	return NewRunningSunlight(database, nil).VerifyOriginal(t.Context(), log.Signer.Log, func(context.Context, string) ([]byte, error) {
		head.Timestamp++
		return testutil.Must(log.Signer.SignCheckpoint(head)).Note, nil
	}, head)
}

// openConnection keeps database open in another process until the test ends.
func openConnection(t *testing.T, database, statement string) {
	command := exec.CommandContext(t.Context(), "sqlite3", "-batch", database)
	input, output := testutil.Must(command.StdinPipe()), testutil.Must(command.StdoutPipe())
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	testutil.Must(fmt.Fprintln(input, statement, "SELECT count(*) FROM checkpoints;"))
	require.Equal(t, "1\n", testutil.Must(bufio.NewReader(output).ReadString('\n')))
}

// startWriter runs write transactions in another process until the test ends. Like Sunlight, it can exit at the fence.
func startWriter(t *testing.T, database string, exitsAtFence bool) {
	command := exec.CommandContext(t.Context(), "sqlite3", "-batch", "-bail", "-cmd", ".timeout 60000", database)
	input, output := testutil.Must(command.StdinPipe()), bufio.NewReader(testutil.Must(command.StdoutPipe()))
	require.NoError(t, command.Start())
	// The first read creates the -shm file, which lasts as long as the connection.
	testutil.Must(fmt.Fprintln(input, "SELECT count(*) FROM checkpoints;"))
	require.Equal(t, "1\n", testutil.Must(output.ReadString('\n')))
	// json fails for a fenced row.
	begin := fmt.Sprintf("BEGIN IMMEDIATE; SELECT count(json(iif(%t AND instr(body, x'%x'), '{', '1'))) FROM checkpoints;", exitsAtFence, Marker)
	var writer sync.WaitGroup
	writer.Go(func() {
		for err := error(nil); err == nil; {
			for _, statement := range []string{begin, "COMMIT; SELECT 1;"} {
				_, _ = fmt.Fprintln(input, statement) // The read fails too.
				_, err = output.ReadString('\n')
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	t.Cleanup(func() { writer.Wait(); _ = command.Wait() }) // The test's context has killed it.
}

func TestSynchronizedCopyIsNotTakenForTheSource(t *testing.T) {
	t.Parallel()
	log, database := createSunlightLock(t)
	require.ErrorContains(t, verifyPublishingSunlight(t, log, database, time.Minute), "synchronized copy")
	require.NoError(t, os.WriteFile(database+"-shm", make([]byte, 1<<15), 0o600))
	// Within a timeout below minSpan, even the source would be refused.
	require.ErrorContains(t, verifyPublishingSunlight(t, log, database, 3*time.Second), "synchronized copy")
	startWriter(t, database, true)
	require.NoError(t, verifyPublishingSunlight(t, log, database, time.Minute))
}

func TestOneReadOfTheDatabaseIsNotTakenForTheSource(t *testing.T) {
	log, database := createSunlightLock(t)
	openConnection(t, database, "BEGIN IMMEDIATE;")
	// With a timeout of 0, the lock is seen once, like that of the recovery at the start of a short read.
	require.ErrorContains(t, verifyPublishingSunlight(t, log, database, 0), "synchronized copy")
}

func TestOpenReplicaIsNotTakenForTheSource(t *testing.T) {
	t.Parallel()
	log, database := createSunlightLock(t)
	replica := filepath.Join(t.TempDir(), "replica.db")
	require.NoError(t, os.WriteFile(replica, testutil.Must(os.ReadFile(database)), 0o600))
	openConnection(t, replica, "BEGIN;")
	require.ErrorContains(t, verifyPublishingSunlight(t, log, replica, 3*time.Second), "synchronized copy")
}

func TestWrittenReplicaIsNotTakenForTheSource(t *testing.T) {
	t.Parallel()
	log, replica := createSunlightLock(t)
	startWriter(t, replica, false)
	running := newRunningSunlight(replica, []byte{1}, time.Hour)
	readRow := func() string {
		return string(testutil.Must(querySunlightRow(t.Context(), replica, log.Signer.Log, "")))
	}

	ctx, cancel := context.WithCancel(t.Context())
	interrupted := make(chan error, 1)
	go func() {
		_, err := running.ApplyFence(ctx, log.Signer.Log, log.ReadObject, acceptTree)
		interrupted <- err
	}()
	testutil.WaitUntil(t, time.Minute, "the replica is fenced", func() bool { return strings.HasPrefix(readRow(), running.marker) })
	cancel()
	require.Error(t, <-interrupted)

	_, err := newRunningSunlight(replica, []byte{1}, time.Second).ApplyFence(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)
	require.ErrorContains(t, err, "may be a replica")
	require.Equal(t, Marker+string(log.Checkpoint.Note), readRow(), "the marker admits a repetition")
}

func TestLinkToLockFileIsNotTakenForTheSource(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log := generateLog(5)
	for name, createLink := range map[string]func(string, string) error{"hard": os.Link, "symbolic": os.Symlink} {
		original, directory := testutil.Must(os.Create(filepath.Join(t.TempDir(), "publish.lock"))), t.TempDir()
		require.NoError(t, unix.FcntlFlock(original.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
		require.NoError(t, os.Mkdir(filepath.Join(directory, ".state"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, ".state/treeState"), nil, 0o600))
		require.NoError(t, createLink(original.Name(), filepath.Join(directory, ".state/publish.lock")))
		head := log.Checkpoint.TreeHead
		head.Timestamp = ct.NewTimestamp(time.Now())
		err := NewRunningTesseraCT(directory, nil).VerifyOriginal(t.Context(), log.Signer.Log, func(context.Context, string) ([]byte, error) {
			head.Timestamp++
			return testutil.Must(log.Signer.SignCheckpoint(head)).Note, nil
		}, head)
		assert.ErrorContains(t, err, "link", name)
		require.NoError(t, original.Close())
	}
}

// See journal/bug-cutover-accepts-synchronized-copy.md.
func TestReplicaWhoseWriterExitsIsNotTakenForTheSource(t *testing.T) {
	t.Parallel()
	log, replica := createSunlightLock(t)
	startWriter(t, replica, true)
	_, err := NewRunningSunlight(replica, []byte{1}).ApplyFence(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
