package montgomery

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestGeneratedFilesAreCurrent(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the generator")
	}
	// The test cache depends only on files that this process reads.
	testutil.Must(os.ReadDir("generator"))
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "go", "run", "-C", "generator", ".", "-pkg", "montgomery",
		"-out", filepath.Join(directory, "kernels_amd64.s"), "-stubs", filepath.Join(directory, "kernels_amd64.go")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	// The first line has the command's arguments.
	readBody := func(path string) string {
		_, body, _ := strings.Cut(string(testutil.Must(os.ReadFile(path))), "\n")
		return body
	}
	for _, name := range []string{"kernels_amd64.s", "kernels_amd64.go"} {
		require.True(t, readBody(name) == readBody(filepath.Join(directory, name)), "%s is outdated; run go generate", name)
	}
}
