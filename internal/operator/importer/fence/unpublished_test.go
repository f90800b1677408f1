package fence

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestCheckpointIsNotFinalBesideALargerTreeState(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log, directory := generateLog(5), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, ".state"), 0o700))
	writeTreeState := func(marker string, size ct.TreeSize) {
		state := testutil.Must(json.Marshal(map[string]any{"size": size, "root": log.Checkpoint.Root[:]}))
		require.NoError(t, os.WriteFile(filepath.Join(directory, ".state/treeState"), append([]byte(marker), state...), 0o600))
	}
	observeSource := func(location string) (err error) {
		synctest.Test(t, func(t *testing.T) {
			_, err = RefuseUnpublishedEntries(location, NewObservationFence(0))(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)
		})
		return err
	}

	require.NoError(t, observeSource(directory))
	require.NoError(t, observeSource("https://log.example/2027h1"))
	writeTreeState("damaged", 5)
	require.ErrorContains(t, observeSource(directory), "is not JSON")
	for _, marker := range []string{"", Marker} {
		writeTreeState(marker, 5)
		require.NoError(t, observeSource(directory))
		writeTreeState(marker, 6)
		require.ErrorContains(t, observeSource(directory), "--tesseract-directory "+directory)
	}

	// The refusal precedes a fence's irreversible step.
	_, err := RefuseUnpublishedEntries(directory, func(ctx context.Context, _ *ct.Log, _ staticlog.Source, verify Verifier) (FinalTree, error) {
		err := verify(ctx, FinalTree{TreeHead: log.Checkpoint.TreeHead})
		require.ErrorContains(t, err, "has 6 entries")
		return FinalTree{}, err
	})(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)
	require.ErrorContains(t, err, "has 6 entries")
}

// A URL or a bucket shows only what the source has published.
func TestObservationThroughURLDetectsUnpublishedReceipts(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	published, committed := generateLog(5), generateLog(6)
	synctest.Test(t, func(t *testing.T) {
		final, err := RefuseUnpublishedEntries("https://log.example/2027h1", NewObservationFence(0))(t.Context(), published.Signer.Log, published.ReadObject, acceptTree)
		testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, err != nil || final.Size == committed.Size) })
	})
}

func TestURLIsNotResolvedInTheWorkingDirectory(t *testing.T) {
	const url = "https://log.example/2027h1"
	t.Chdir(t.TempDir())
	// The relative path then fails with an error other than ErrNotExist, as in a directory that the user cannot search.
	require.NoError(t, os.WriteFile("https:", nil, 0o600))
	applyFence := func(context.Context, *ct.Log, staticlog.Source, Verifier) (FinalTree, error) { return FinalTree{}, nil }
	_, err := RefuseRunningTesseraCT(url, 0, RefuseUnpublishedEntries(url, applyFence))(t.Context(), nil, nil, acceptTree)
	require.NoError(t, err)
}
