package marker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreOfOnlyTheWALIsDetected(t *testing.T) {
	for _, restoreScript := range []string{
		"rm -r data/wal && cp -a backup/wal data/wal", "cp -a backup/wal/. data/wal",
		"rm -r data/wal && mkdir data/wal && cp -a backup/wal/journal data/wal", // An earlier release wrote no counter.
	} {
		t.Run(restoreScript, func(t *testing.T) {
			running, parent := createBackup(t, "echo old > data/wal/journal && cp -a data backup && echo new >> data/wal/journal")
			runScript(t, parent, restoreScript)
			refreshErr := running.Refresh()
			restarted := openMarker(t, running.directory)
			require.True(t, restarted.WasCopied)
			require.ErrorIs(t, refreshErr, ErrReplaced)
			require.ErrorIs(t, running.Verify(), ErrReplaced)

			require.NoError(t, restarted.Refresh())
			require.False(t, openMarker(t, running.directory).WasCopied)
		})
	}
}

func TestOriginalWALIsNoCopy(t *testing.T) {
	for name, script := range map[string]string{
		"upgrade":                  "rm -f data/marker.counter data/wal/marker.counter",
		"crash between the writes": "cp backup/marker.counter data",
		"torn write":               ": > data/marker.counter",
		"deleted WAL":              "rm -r data/wal",
	} {
		t.Run(name, func(t *testing.T) {
			m, parent := createBackup(t, "cp -a data backup")
			runScript(t, parent, script)
			for range 2 {
				restarted := openMarker(t, m.directory)
				require.False(t, restarted.WasCopied)
				require.NoError(t, restarted.Refresh())
				runScript(t, parent, "mkdir -p data/wal")
				require.NoError(t, restarted.Refresh())
			}
		})
	}
}

func TestDamagedCounterIsNoRestore(t *testing.T) {
	m, parent := createBackup(t, "true")
	runScript(t, parent, "sed -i s/0/1/ data/wal/marker.counter")
	require.ErrorContains(t, m.Refresh(), "is damaged")
	require.True(t, openMarker(t, m.directory).WasCopied)
}
