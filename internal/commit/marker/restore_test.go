package marker

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func openMarker(t *testing.T, directory string) *Marker {
	m, err := Open(directory, "wal")
	require.NoError(t, err)
	return m
}

func runScript(t *testing.T, directory, script string) {
	command := exec.CommandContext(t.Context(), "sh", "-c", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// createBackup returns the marker of parent/data, refreshed before and after backupScript.
func createBackup(t *testing.T, backupScript string) (m *Marker, parent string) {
	parent = t.TempDir()
	runScript(t, parent, "mkdir -p data/wal/_journal data/wal/shard && echo old > data/wal/_journal/7.wal && echo old > data/wal/shard/3.wal")
	m = openMarker(t, filepath.Join(parent, "data"))
	require.NoError(t, m.Refresh())
	runScript(t, parent, backupScript)
	require.NoError(t, m.Refresh())
	require.False(t, openMarker(t, m.directory).WasCopied, "a backup must not affect the original")
	return m, parent
}

func TestRefreshKeepsEvidenceOfRestore(t *testing.T) {
	for _, restoreScript := range []string{
		"mv data previous && mv backup data", "cp -a backup/. data", "rm -r data/* && cp -a backup/. data", "rm data/marker",
	} {
		t.Run(restoreScript, func(t *testing.T) {
			m, parent := createBackup(t, "cp -a data backup")
			runScript(t, parent, restoreScript)
			refreshErr := m.Refresh()
			require.True(t, openMarker(t, m.directory).WasCopied)
			require.ErrorIs(t, refreshErr, ErrReplaced)
			require.ErrorIs(t, m.Verify(), ErrReplaced)
		})
	}
}

func TestHardLinkCopyIsDetected(t *testing.T) {
	_, parent := createBackup(t, "cp -al data backup")
	require.True(t, openMarker(t, filepath.Join(parent, "backup")).WasCopied)
}

func TestDamagedMarkerIsNoRestore(t *testing.T) {
	m, _ := createBackup(t, "true")
	require.NoError(t, os.WriteFile(filepath.Join(m.directory, FileName), make([]byte, 60), 0o600))
	require.ErrorContains(t, m.Refresh(), "is damaged")
	require.True(t, openMarker(t, m.directory).WasCopied)
}

// The file system has no birth times, and reuses one inode number.
func TestCopyIsDetectedWithoutBirthTimes(t *testing.T) {
	statFile = func(_ int, _ string, _, _ int, stat *unix.Statx_t) error {
		*stat = unix.Statx_t{Mask: unix.STATX_INO, Ino: 12}
		return nil
	}
	t.Cleanup(func() { statFile = unix.Statx })
	if _, _, err := unix.NameToHandleAt(unix.AT_FDCWD, t.TempDir(), 0); err != nil {
		require.ErrorContains(t, Refresh(t.TempDir()), "neither a birth time nor a file handle")
		return
	}
	m, parent := createBackup(t, "cp -a data backup")
	require.True(t, openMarker(t, filepath.Join(parent, "backup")).WasCopied)

	require.NoError(t, os.WriteFile(filepath.Join(m.directory, FileName), []byte("tilelog marker 1 inode 12 birth 0.000000000\n"), 0o600))
	require.False(t, openMarker(t, m.directory).WasCopied, "an earlier release's marker has no file handle")
}

func TestReadErrorsLeaveMarkerIntact(t *testing.T) {
	m, parent := createBackup(t, "true")
	// Offset 0 of a process's memory is unmapped, so reading it gives EIO.
	runScript(t, parent, "mv data/marker intact && ln -s /proc/self/mem data/marker")
	for range 3 {
		_, err := Open(m.directory, "wal")
		require.ErrorIs(t, err, unix.EIO)
	}
	// A node with one bad sector should nevertheless start, even if it cannot ask its peers.
	_, err := Open(m.directory, "wal")
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	runScript(t, parent, "mv -T intact data/marker")
	require.False(t, openMarker(t, m.directory).WasCopied, "the error was transient")
}
