package replica

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestCheckFilesDetectsReplacedIssuerFile(t *testing.T) {
	const issuerPath, replacementPath = "/wal/shard0/issuers", "/replacement"
	m := newFilledMember(t, 1)
	require.NoError(t, m.Get("shard0").CheckFiles(t.Context()))
	content := testutil.Must(m.disk.UnsafeGetFileDataBuffer(issuerPath))
	replacement := testutil.Must(m.disk.Create(replacementPath, vfs.WriteCategoryUnspecified))
	testutil.Must(replacement.Write(slices.Clone(content[:len(content)/2])))
	require.NoError(t, replacement.Close())
	require.NoError(t, m.disk.Rename(replacementPath, issuerPath))

	err := m.Get("shard0").CheckFiles(t.Context())
	bootErr := m.bootWithReadErrors("")
	require.ErrorContains(t, bootErr, "corrupt", "the next start must find the damage")
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
