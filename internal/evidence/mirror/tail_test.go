package mirror

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/mirrortail"
	"navarretrust.example/tilelog/internal/format/ct"
)

func (f *fixture) uploadTree(size int) tileSource {
	uploader := f.newUploader()
	require.NoError(f.t, uploader.Upload(f.t.Context(), f.growLog(size)))
	return tileSource{shard: uploader, coveredSize: ct.TreeSize(size)}
}

func (f *fixture) setObject(path string, content []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.objects[path] = content; content == nil {
		delete(f.objects, path)
	}
}

func (f *fixture) requireRuns(source tileSource, start ct.TreeSize) (runCount int) {
	for ; start < source.coveredSize; runCount++ {
		run, err := source.readTileRun(f.t.Context(), start)
		require.NoError(f.t, err)
		for _, leaf := range run.Leaves {
			require.Equal(f.t, f.GetLeaf(int(start)).Bytes(), leaf.Bytes())
			start++
		}
	}
	require.Equal(f.t, source.coveredSize, start)
	return runCount
}

func TestTailIsReadFromFullAndPartialTiles(t *testing.T) {
	f := newFixture(t)
	const size = (mirrortail.RunTileCount+1)*ct.TileWidth + 7
	source := f.uploadTree(size)
	require.Equal(t, 2, f.requireRuns(source, 3))

	f.uploadTree(size + ct.TileWidth)
	f.setObject(ct.Tile{Kind: ct.DataTile, Index: mirrortail.RunTileCount + 1, Width: 7}.Path(), nil)
	f.requireRuns(source, size-1)
}

func TestRunEndsWithThePageOfALargeTile(t *testing.T) {
	f := newFixture(t)
	f.AppendRandomEntries(ct.TileWidth, 20_000)
	require.Equal(t, 3, f.requireRuns(f.uploadTree(2*ct.TileWidth), 0))
}

func TestDamagedDataTileIsNamed(t *testing.T) {
	f := newFixture(t)
	source := f.uploadTree(2 * ct.TileWidth)
	const path = "tile/data/001"
	content := f.getObject(path)
	for _, damaged := range [][]byte{nil, content[:len(content)-1], f.getObject("tile/data/000")} {
		f.setObject(path, damaged)
		_, err := source.readTileRun(t.Context(), 0)
		require.ErrorContains(t, err, path)
	}
}

func TestSegmentRootsComeFromFullTiles(t *testing.T) {
	f := newFixture(t)
	hashes := make([]ct.Hash, ct.TileWidth)
	for i := range hashes {
		hashes[i][0] = byte(i)
	}
	f.setObject("tile/2/001", ct.EncodeHashes(hashes))
	f.GrowTo(ct.SegmentSize)
	f.setObject("tile/1/512", f.BuildTile(ct.Tile{Level: 1, Width: ct.TileWidth}))
	source := tileSource{shard: f.newUploader()}
	roots, err := source.ReadSegmentRoots(t.Context(), ct.TileWidth, 2*ct.TileWidth+1)
	require.NoError(t, err)
	require.Equal(t, hashes, roots[:ct.TileWidth])
	require.Equal(t, []ct.Hash{f.LatestCheckpoint(f.Signer.Name).Root}, roots[ct.TileWidth:])
	_, err = source.ReadSegmentRoots(t.Context(), ct.TileWidth, 2*ct.TileWidth+2)
	require.ErrorContains(t, err, "tile/1/513")
}

func TestIssuersAreListedInPages(t *testing.T) {
	f := newFixture(t)
	var expected [][]byte
	for index := range issuerPageLength + 20 {
		expected = append(expected, fmt.Append(nil, "issuer ", index))
		f.setObject(ct.NewIssuer(expected[index]).Fingerprint.Path(), expected[index])
	}
	f.setObject(ct.IssuerPathPrefix+"index.html", []byte("not an issuer"))
	source := tileSource{shard: f.newUploader()}
	for _, maxBytes := range []int{1000, 1 << 20} {
		var actual [][]byte
		for offset := int64(0); offset != mirrortail.EndOfIssuers; {
			page, nextOffset, err := source.ReadIssuers(t.Context(), offset, maxBytes)
			require.NoError(t, err)
			require.Less(t, len(page), len(expected))
			actual, offset = append(actual, page...), nextOffset
		}
		require.ElementsMatch(t, expected, actual)
	}
	f.setObject(ct.Fingerprint{}.Path(), []byte("damaged"))
	_, _, err := source.ReadIssuers(t.Context(), 0, 1000)
	require.ErrorContains(t, err, "has another fingerprint")
}
