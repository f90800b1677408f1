package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadCheckpointFileRestoresWhiteSpace(t *testing.T) {
	const expected = "ct.example.com/2027h1\n7\nAAAA\n\n— ct.example.com/2027h1 BBBB\n"
	path := filepath.Join(t.TempDir(), "checkpoint")
	for _, content := range []string{
		expected, strings.TrimSpace(expected), "\n" + expected + " \n\n", "\ufeff" + expected,
		strings.ReplaceAll(expected, "\n", " \t\r\n"), strings.ReplaceAll(expected, "\n", "\r"),
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		actual, err := ReadCheckpointFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual), "content %q", content)
	}
}

func TestTimeMayHaveASpaceAfterTheDate(t *testing.T) {
	for _, text := range []string{"2027-07-08T00:00:00Z", "2027-07-08 00:00:00Z", "2027-07-08 05:30:00+05:30\n"} {
		var actual time.Time
		require.NoError(t, decodeTime(&actual, []byte(text)))
		require.Equal(t, time.Date(2027, 7, 8, 0, 0, 0, 0, time.UTC), actual.UTC(), text)
	}
}
