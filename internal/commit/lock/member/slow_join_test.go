package member

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// A FIFO among the old WAL files delays the join after the promotion, as a slow disk does.
func TestJoinThatExceedsStepTimeoutKeepsItsMember(t *testing.T) {
	c := startCluster(t)
	_, followers := c.findLeader()
	joining := followers[0]
	joining.stop()
	walDirectory := datadir.ToWALDir(filepath.Join(joining.directory, "old"))
	fifoPath := filepath.Join(walDirectory, "0.wal")
	require.NoError(t, os.MkdirAll(walDirectory, 0o700))
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	formerDirectories := testutil.Must(filepath.Glob(filepath.Join(joining.directory, "*")))

	c.startNode(joining)
	var fifo *os.File
	testutil.WaitUntil(t, time.Minute, "the member opens the FIFO", func() bool {
		fifo, _ = os.OpenFile(fifoPath, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails without a reader.
		return fifo != nil
	})
	directories := testutil.Must(filepath.Glob(filepath.Join(joining.directory, "*")))
	expected := slices.DeleteFunc(directories, func(directory string) bool { return slices.Contains(formerDirectories, directory) })
	time.Sleep(stepTimeout)
	require.NoError(t, os.Remove(fifoPath))
	require.NoError(t, fifo.Close())

	testutil.WaitUntil(t, time.Minute, "the member serves", joining.member.IsServing)
	require.Equal(t, expected, []string{joining.member.current.Load().Server.Cfg.DataDir})
	c.commit()
}
