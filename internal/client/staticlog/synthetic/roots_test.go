package synthetic_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestRootsFile(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	options := generateLog(1).Options
	options.Size, options.CertificateInterval, options.RootsFile = 2*ct.SegmentSize+5, ct.SegmentSize, filepath.Join(t.TempDir(), "roots")
	computed, err := synthetic.New(t.Context(), options)
	require.NoError(t, err)
	cached, err := synthetic.New(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, computed.Checkpoint, cached.Checkpoint)

	content, err := os.ReadFile(options.RootsFile)
	require.NoError(t, err)
	content[len(content)-1]++
	require.NoError(t, os.WriteFile(options.RootsFile, content, 0o600))
	altered, err := synthetic.New(t.Context(), options)
	require.NoError(t, err)
	require.NotEqual(t, computed.Checkpoint.Root, altered.Checkpoint.Root, "the root of segment 1 must come from the file")

	options.CertificateInterval /= 2
	_, err = synthetic.New(t.Context(), options)
	require.ErrorContains(t, err, "other options")
	options.Size += ct.SegmentSize
	_, err = synthetic.New(t.Context(), options)
	require.ErrorContains(t, err, "has 64 bytes, expected 96")
}
