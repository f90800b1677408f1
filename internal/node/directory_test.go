package node

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/marker"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestDirectoryMustShareCAOrLogWithConfiguration(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, checkDirectoryOwner(directory, clusterIdentity{"ca1", []string{"log1"}}))
	require.NoError(t, checkDirectoryOwner(directory, clusterIdentity{"ca1", []string{"log2"}}), "the only shard was replaced")
	require.NoError(t, checkDirectoryOwner(directory, clusterIdentity{"ca2", []string{"log2", "log3"}}), "the CA was replaced")
	for range 2 {
		require.ErrorContains(t, checkDirectoryOwner(directory, clusterIdentity{"ca3", []string{"log4"}}), "another cluster's")
	}
}

func TestUnmountedVolumeIsNotReplacedByItsMountPoint(t *testing.T) {
	require.Equal(t, "/proc", testutil.Must(findMountPoint("/proc/absent/data")))

	mountPoint := t.TempDir()
	directory := filepath.Join(mountPoint, "data")
	t.Setenv(mountPointVariable, mountPoint)
	_, err := lockMountedDirectory(directory)
	require.ErrorContains(t, err, "no volume is mounted")
	require.NoDirExists(t, directory)

	t.Setenv(mountPointVariable, "")
	for range 2 {
		require.NoError(t, testutil.Must(lockMountedDirectory(directory)).Close())
		require.Equal(t, testutil.Must(findMountPoint(directory)), os.Getenv(mountPointVariable))
	}
}

func TestUnmountedVolumeIsNoRestore(t *testing.T) {
	directory, n := t.TempDir(), &node{}
	n.config = &config.Node{DataDirectory: directory}
	require.NoError(t, marker.Refresh(directory))
	n.copyMarker.Store(testutil.Must(marker.Open(directory, walDirectory)))
	require.NoError(t, os.Remove(filepath.Join(directory, marker.FileName)))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	t.Setenv(mountPointVariable, "")
	require.False(t, n.waitWhileDirectoryIsReplaced(ctx), "a restore needs an operator")
	t.Setenv(mountPointVariable, directory)
	require.True(t, n.waitWhileDirectoryIsReplaced(ctx), "the next boot waits for the volume")
}
