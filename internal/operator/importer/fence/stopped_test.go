package fence

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestObservationDetectsRunningTesseraCTThatNeverRepublishes(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log, directory := generateLog(5), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, ".state"), 0o700))
	file := testutil.Must(os.Create(filepath.Join(directory, ".state/publish.lock")))
	require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	_, err := RefuseRunningTesseraCT(directory, NewObservationFence(time.Minute))(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)
	require.ErrorContains(t, err, "still running")

	require.NoError(t, file.Close())
	for _, location := range []string{directory, "https://log.example/2027h1"} {
		final, err := RefuseRunningTesseraCT(location, func(context.Context, *ct.Log, staticlog.Source, Verifier) (FinalTree, error) {
			return FinalTree{TreeHead: log.Checkpoint.TreeHead}, nil
		})(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)
		require.NoError(t, err)
		require.Equal(t, log.Checkpoint.TreeHead, final.TreeHead)
	}
}
