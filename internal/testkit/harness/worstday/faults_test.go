package worstday

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

func TestSlowDiskQueuesAnotherProgramsSyncs(t *testing.T) {
	group, err := process.NewGroup()
	require.NoError(t, err)
	defer group.Close()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	disk := new(inject.SlowDisk)
	disk.SetSpeed(inject.DiskSpeed{OperationsPerSecond: 100})
	start := time.Now()
	started, err := disk.StartProcess(func() (*process.Process, error) {
		return group.Start([]string{"sh", "-c", `for i in 1 2 3 4 5 6 7 8 9 10; do sync "$0" & done; wait`, path}, nil, path+".log")
	})
	require.NoError(t, err)
	require.NoError(t, started.Wait(t.Context()))
	require.GreaterOrEqual(t, time.Since(start), 300*time.Millisecond, "expected 3 operations for each fsync")
}
