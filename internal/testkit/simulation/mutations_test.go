package simulation

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// scripts/check-mutations.sh is too slow for CI. This test only keeps its input from becoming outdated.
func TestMutationsApplyAndNameExistingTests(t *testing.T) {
	checkMutations(t, ".")
	checkMutations(t, "../../commit/ring")
}

func checkMutations(t *testing.T, packageDirectory string) {
	var sources strings.Builder
	for _, path := range testutil.Must(filepath.Glob(packageDirectory + "/*_test.go")) {
		sources.Write(testutil.Must(os.ReadFile(path)))
	}
	paths := testutil.Must(filepath.Glob(packageDirectory + "/mutations/*.patch"))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		command := exec.CommandContext(t.Context(), "git", "apply", "--check", "--unidiff-zero", testutil.Must(filepath.Abs(path)))
		command.Dir = "../../.."
		output, err := command.CombinedOutput()
		assert.NoError(t, err, "%s: %s", path, output)

		firstLine, _, _ := strings.Cut(string(testutil.Must(os.ReadFile(path))), "\n")
		names, hasPrefix := strings.CutPrefix(firstLine, "Fails: ")
		require.True(t, hasPrefix, "%s starts with %q, expected a list of tests", path, firstLine)
		for name := range strings.FieldsSeq(names) {
			isDefined := strings.Contains(sources.String(), "\nfunc "+name+"(")
			assert.True(t, isDefined, "%s names the unknown test %s", path, name)
		}
	}
}
