package fsck

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/ct"
)

type damageFunc func(content []byte) ([]byte, error)

func flipByte(offset int) damageFunc {
	return func(content []byte) ([]byte, error) {
		content[offset] ^= 1
		return content, nil
	}
}

// checkDamagedLog returns the paths that CheckLog names when damage applies to paths.
func checkDamagedLog(t *testing.T, log *synthetic.Log, damage damageFunc, paths ...string) (named []string, summary Summary, err error) {
	source := func(ctx context.Context, path string) ([]byte, error) {
		content, err := log.ReadObject(ctx, path)
		if slices.Contains(paths, path) {
			return damage(content)
		}
		return content, err
	}
	summary, err = CheckLog(t.Context(), source, Options{
		Log: log.Signer.Log, WorkerCount: 4, StartPhase: func(string, ct.TreeSize) func(ct.TreeSize) { return func(ct.TreeSize) {} },
		ReportProblem: func(problem error) {
			damaged, _ := errors.AsType[*staticlog.ObjectError](problem)
			named = append(named, damaged.Path)
		},
	})
	return named, summary, err
}

func TestIntactLogsPass(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	for _, size := range []ct.TreeSize{0, 1, 255, 256, 257, ct.SegmentSize, ct.SegmentSize + 1} {
		named, summary, err := checkDamagedLog(t, generateLog(size), nil)
		require.NoError(t, err)
		require.Empty(t, named)
		require.Equal(t, size, summary.EntryCount)
	}
}

func TestEachBadObjectIsNamed(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log := generateLog(ct.SegmentSize + 2*ct.TileWidth + 3)
	entry, _, err := log.IssueEntry(0)
	require.NoError(t, err)
	for name, damage := range map[string]damageFunc{
		"flipped bit":   flipByte(7),
		"truncated":     func(content []byte) ([]byte, error) { return content[:len(content)-1], nil },
		"trailing byte": func(content []byte) ([]byte, error) { return append(content, 0), nil },
		"missing":       func([]byte) ([]byte, error) { return nil, staticlog.ErrNotFound },
	} {
		for _, paths := range [][]string{
			{"tile/data/005", "tile/data/258.p/3", "tile/0/200", "tile/2/000.p/1", entry.Chain[0].Path()},
			{"tile/1/000", "tile/1/001.p/2", "tile/0/258.p/3", "tile/data/257"},
		} {
			named, _, err := checkDamagedLog(t, log, damage, paths...)
			require.NoError(t, err, name)
			require.ElementsMatch(t, paths, named, name)
		}
	}
}

func TestEveryHashedPositionIsVerified(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log := generateLog(ct.TileWidth + 3)
	for path, stride := range map[string]int{"tile/0/000": ct.HashSize, "tile/0/001.p/3": 1, "tile/1/000.p/1": 1, "tile/data/001.p/3": 1} {
		content, err := log.ReadObject(t.Context(), path)
		require.NoError(t, err)
		for offset := 0; offset < len(content); offset += stride {
			named, _, err := checkDamagedLog(t, log, flipByte(offset), path)
			require.NoError(t, err)
			require.Equal(t, []string{path}, named, "offset %d", offset)
		}
	}
}

func TestUnhashedPrecertificateIsVerified(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log, tile := generateLog(ct.TileWidth), ct.Tile{Kind: ct.DataTile, Width: ct.TileWidth}
	content, leaves, err := staticlog.Source(log.ReadObject).ReadLeaves(t.Context(), tile)
	require.NoError(t, err)
	precertificate := leaves[slices.IndexFunc(leaves, func(leaf ct.Leaf) bool { return leaf.Entry().IsPrecertificate })].Entry().Precertificate
	named, _, err := checkDamagedLog(t, log, flipByte(bytes.Index(content, precertificate)+20), tile.Path())
	require.NoError(t, err)
	require.Equal(t, []string{tile.Path()}, named)
}

func TestUnreadableSourceDoesNotPass(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log, errRead := generateLog(600), errors.New("input/output error")
	for _, path := range []string{"checkpoint", "tile/1/000.p/2", "tile/0/001", "tile/data/001"} {
		_, _, err := checkDamagedLog(t, log, func([]byte) ([]byte, error) { return nil, errRead }, path)
		require.ErrorIs(t, err, errRead)
	}
	_, _, err := checkDamagedLog(t, log, flipByte(30), "checkpoint")
	require.ErrorContains(t, err, "checkpoint")
}
