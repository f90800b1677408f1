package marker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRestoreOfOnlyTheWALIsDetected(t *testing.T) {
	m, parent := createBackup(t, "echo old > data/wal/journal && cp -a data backup && echo new >> data/wal/journal")
	runScript(t, parent, "rm -r data/wal && cp -a backup/wal data/wal")
	wasCopied := openMarker(t, m.directory).WasCopied
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, wasCopied) })
}
