package setup

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config/bundle"
)

func TestRefusedInstallationChangesNoFile(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t))
	require.NoError(t, os.CopyFS("host", os.DirFS("nodes/n1")))
	installed, err := bundle.Summarize("host")
	require.NoError(t, err)
	require.NoError(t, runInitialize(t, "2027h2", "2027h2}\n  - {name: 2028h1"))
	installBundle := func(source string, edit func(*bundle.Installation)) error {
		files, err := bundle.ReadFiles(source)
		require.NoError(t, err)
		installation := bundle.Installation{Replaced: installed.Revision, Files: files}
		edit(&installation)
		return installation.Install("host", func(path string) error { return CheckFile(path, io.Discard) })
	}
	expected := readFiles(t, "host/*.*", "host/revision", "host/log-keys/*", "host/files/tls/*")
	for message, edit := range map[string]func(*bundle.Installation){
		"another installation":      func(i *bundle.Installation) { i.Replaced.Digest = "other" },
		"is not a path in a bundle": func(i *bundle.Installation) { i.Files["files/../../other"] = nil },
		"roots_files":               func(i *bundle.Installation) { delete(i.Files, "files/tls/cluster-ca.pem") },
		"is never replaced":         func(i *bundle.Installation) { i.Files["log-keys/2027h1.key.pem"] = i.Files["key.pem"] },
	} {
		require.ErrorContains(t, installBundle("nodes/n1", edit), message)
	}
	require.ErrorContains(t, installBundle("nodes/n2", func(*bundle.Installation) {}), "has the bundle of node n1")
	require.Equal(t, expected, readFiles(t, "host/*.*", "host/revision", "host/log-keys/*", "host/files/tls/*"))
	require.NoError(t, installBundle("nodes/n1", func(*bundle.Installation) {}))
	require.FileExists(t, "host/log-keys/2028h1.key.pem")
}
