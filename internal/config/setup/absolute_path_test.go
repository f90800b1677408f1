package setup

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config/bundle"
)

// An absolute path names a file on the host, so the installation checks it instead of the operator's machine.
func TestInstallationRefusesUnusableCredentialsAtAbsolutePath(t *testing.T) {
	enterDirectory(t)
	path := filepath.Join(t.TempDir(), "s3")
	require.NoError(t, runInitialize(t, "none", "{mirror: {endpoint: 'https://s3.example', region: r, bucket: logs, credentials_file: '"+path+"'}}"))
	files, err := bundle.ReadFiles("nodes/n1")
	require.NoError(t, err)
	require.NoError(t, os.Mkdir("host", 0o700))
	installBundle := func() error {
		return bundle.Installation{Files: files}.Install("host", func(path string) error { return CheckFile(path, io.Discard) })
	}
	require.ErrorContains(t, installBundle(), "outside_evidence.mirror.credentials_file")
	require.NoError(t, os.WriteFile(path, []byte("[other]\n"), 0o600))
	require.ErrorContains(t, installBundle(), "has no [default] section")
	require.NoFileExists(t, "host/config.yaml")
	require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = a\naws_secret_access_key = b\n"), 0o600))
	require.NoError(t, installBundle())
}
