package inject

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// processInjector is shared because a process has only one seccomp listener.
var processInjector Injector

func TestMain(m *testing.M) {
	processInjector.faults.Store(&Faults{})
	if err := processInjector.InterceptSyncs(); err != nil {
		panic(err)
	}
	m.Run()
}

func TestDiskFaults(t *testing.T) {
	for _, test := range []struct {
		fault                 DiskFault
		writeError, syncError error
		content               string
		minDuration           time.Duration
	}{
		{NoSpace, syscall.ENOSPC, syscall.ENOSPC, "", 0},
		{IOError, syscall.EIO, syscall.EIO, "", 0},
		{FailedSync, nil, syscall.EIO, "data", 0},
		{TornWrite, syscall.EIO, nil, "da", 0},
		{Slow, nil, nil, "data", SlowSyncDelay},
		{Stall, nil, nil, "data", 300 * time.Millisecond},
	} {
		t.Run(string(test.fault), func(t *testing.T) {
			clearFaults := func() { processInjector.faults.Store(&Faults{}) }
			defer clearFaults()
			path := filepath.Join(t.TempDir(), "file")
			wrapped, err := processInjector.FS().Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			defer wrapped.Close()
			plain, err := os.Open(path)
			require.NoError(t, err)
			defer plain.Close()

			start := time.Now()
			processInjector.faults.Store(&Faults{Disk: test.fault})
			if test.fault == Stall {
				time.AfterFunc(test.minDuration, clearFaults)
			}
			_, err = wrapped.Write([]byte("data"))
			require.ErrorIs(t, err, test.writeError)
			require.ErrorIs(t, plain.Sync(), test.syncError)
			require.GreaterOrEqual(t, time.Since(start), test.minDuration)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, test.content, string(content))
		})
	}
}
