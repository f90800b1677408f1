package marker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreOfOnlyTheWALIsDetected(t *testing.T) {
	const appendRecord, startFile = "echo new >> data/wal/_journal/7.wal", "echo new > data/wal/_journal/8.wal"
	for name, scripts := range map[string]struct{ write, restore string }{
		"new directory":     {appendRecord, "rm -r data/wal && cp -a backup/wal data/wal"},
		"in place":          {appendRecord, "cp -a backup/wal/. data/wal"},
		"only the journal":  {appendRecord, "cp backup/wal/_journal/7.wal data/wal/_journal"},
		"newer file":        {startFile, "rm data/wal/_journal/8.wal"},
		"only one shard":    {"mv data/wal/shard/3.wal data/wal/shard/4.wal", "rm -r data/wal/shard && cp -a backup/wal/shard data/wal"},
		"no log is left":    {"true", "rm -r data/wal/*"},
		"unrecorded append": {"true", appendRecord + " && mv backup/wal/_journal/7.wal data/wal/_journal"},
	} {
		t.Run(name, func(t *testing.T) {
			running, parent := createBackup(t, "cp -a data backup && "+scripts.write)
			runScript(t, parent, scripts.restore)
			refreshErr := running.Refresh()
			restarted := openMarker(t, running.directory)
			require.True(t, restarted.WasCopied)
			require.ErrorIs(t, refreshErr, ErrReplaced)
			require.ErrorIs(t, running.Verify(), ErrReplaced)

			require.NoError(t, restarted.PrepareLogs())
			require.True(t, openMarker(t, running.directory).WasCopied, "the logs have not recorded the copy yet")
			require.NoError(t, restarted.Refresh())
			require.False(t, openMarker(t, running.directory).WasCopied)
		})
	}
}

func TestRefreshDuringRestoreOfOneLogKeepsItsEnd(t *testing.T) {
	m, parent := createBackup(t, "cp -a data backup")
	runScript(t, parent, "rm -r data/wal/shard")
	require.NoError(t, m.Refresh())
	runScript(t, parent, "cp -a backup/wal/shard data/wal")
	require.True(t, openMarker(t, m.directory).WasCopied)
}

func TestOriginalWALIsNoCopy(t *testing.T) {
	for name, script := range map[string]string{
		"append before a crash":   "echo new >> data/wal/_journal/7.wal",
		"rotation before a crash": "echo new > data/wal/_journal/8.wal && rm data/wal/_journal/7.wal",
		"hard-link backup":        "cp -al data/wal links && touch data/wal/*/*",
		"retired shard":           "rm -r data/wal/shard",
		"deleted WAL":             "rm -r data/wal",
	} {
		t.Run(name, func(t *testing.T) {
			m, parent := createBackup(t, "true")
			runScript(t, parent, script)
			for range 2 {
				restarted := openMarker(t, m.directory)
				require.False(t, restarted.WasCopied)
				require.NoError(t, restarted.PrepareLogs())
				// Opening the logs replaces a damaged one.
				runScript(t, parent, "rm -rf data/wal/shard && mkdir -p data/wal/shard && echo new > data/wal/shard/1.wal")
				require.NoError(t, restarted.Refresh())
			}
		})
	}
}

func TestCountersOfFormat2AreCompared(t *testing.T) {
	for inner, expected := range map[string]bool{"4": true, "5": false, "6": false} {
		m, parent := createBackup(t, "true")
		runScript(t, parent, `grep -v ^ends data/marker > identity && cat identity > data/marker &&
			printf '%020d %020d\n' 5 5 > data/marker.counter && printf '%020d %020d\n' `+inner+" "+inner+" > data/wal/marker.counter")
		upgraded := openMarker(t, m.directory)
		require.Equal(t, expected, upgraded.WasCopied, inner)
		require.NoError(t, upgraded.Refresh())
		require.False(t, openMarker(t, m.directory).WasCopied)
	}
}

func TestDamagedEndIsNoRestore(t *testing.T) {
	m, parent := createBackup(t, "true")
	runScript(t, parent, "sed s/7.wal/6.wal/ data/marker > damaged && cat damaged > data/marker")
	require.ErrorContains(t, m.Refresh(), "is damaged")
	require.True(t, openMarker(t, m.directory).WasCopied)
}

func FuzzParseContent(f *testing.F) {
	f.Add(formatContent("tilelog marker 1 inode 12 birth 0.000000000\n", logEnds{"shard": {Name: "1.wal", Length: 5}}))
	f.Fuzz(func(t *testing.T, content string) {
		if identity, ends := parseContent(content); identity != "" && identity != content {
			require.Equal(t, content, formatContent(identity, ends))
		}
	})
}
