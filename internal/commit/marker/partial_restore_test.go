package marker

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// rsync compares sizes and whole seconds of modification times, which the marker and its backup can share.
func TestRestoreThatSkipsTheMarkerIsDetected(t *testing.T) {
	if _, err := exec.LookPath("rsync"); err != nil {
		t.Skip("rsync is not installed")
	}
	for _, flags := range []string{"--delete", "--inplace", "--delete --inplace"} {
		t.Run(flags, func(t *testing.T) {
			m, parent := createBackup(t, "cp -a data backup && echo new >> data/wal/_journal/7.wal")
			runScript(t, parent, "truncate -r data/marker backup/marker && find data backup -exec touch -d @1000000000 {} + && rsync -a "+flags+" backup/ data")
			require.True(t, testutil.Must(readState(m.directory)).isOriginal(), "rsync has skipped the marker")
			require.True(t, openMarker(t, m.directory).WasCopied)
		})
	}
}
