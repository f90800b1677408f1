package config

import (
	"fmt"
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

func TestTrustedProxiesNeedNoQuotes(t *testing.T) {
	for _, list := range []string{"[::1/128, ::/0, fd00::/8, &lb 10.0.0.0/8, *lb]", "\n  - ::1/128\n  # comment\n  - ::/0\n  - fd00::/8 # comment\n  - &lb 10.0.0.0/8\n  - *lb"} {
		node, err := loadText(t, t.TempDir(), strings.Replace(readExample(t), "[192.0.2.128/28]", list, 1))
		require.NoError(t, err)
		require.Equal(t, "[::1/128 ::/0 fd00::/8 10.0.0.0/8 10.0.0.0/8]", fmt.Sprint(node.TrustedProxies))
	}
}
