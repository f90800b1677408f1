package fence

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestObservationDetectsRunningTesseraCTThatNeverRepublishes(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log, directory := generateLog(5), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, ".state"), 0o700))
	path := filepath.Join(directory, ".state/publish.lock")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	// The observation of an old checkpoint ends before TesseraCT's next interval.
	applyFence := func(location string, duration time.Duration) (FinalTree, error) {
		return RefuseRunningTesseraCT(location, duration, func(context.Context, *ct.Log, staticlog.Source, Verifier) (FinalTree, error) {
			return FinalTree{TreeHead: log.Checkpoint.TreeHead}, nil
		})(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)
	}
	// startOpening returns a function that stops it.
	startOpening := func(flag int) func() {
		ctx, cancel := context.WithCancel(t.Context())
		var process sync.WaitGroup
		process.Go(func() {
			for wait.Sleep(ctx, 100*time.Millisecond) {
				assert.NoError(t, testutil.Must(os.OpenFile(path, flag, 0)).Close())
			}
		})
		return func() { cancel(); process.Wait() }
	}

	stopTesseraCT := startOpening(os.O_RDWR)
	_, err := applyFence(directory, time.Minute)
	stopTesseraCT()
	require.ErrorContains(t, err, "still running")

	require.NoError(t, os.Remove(path)) // A concurrent fork may still have a writable descriptor of this inode.
	require.NoError(t, unix.Mknod(path, unix.S_IFREG|0o600, 0))
	stopBackup := startOpening(os.O_RDONLY)
	defer stopBackup()
	for location, duration := range map[string]time.Duration{directory: time.Second, "https://log.example/2027h1": time.Hour} {
		require.Equal(t, log.Checkpoint.TreeHead, testutil.Must(applyFence(location, duration)).TreeHead)
	}
}
