package setup

import (
	"os"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestSummaryShowsADamagedKey(t *testing.T) {
	const path = "log-keys/2027h1.key.pem"
	enterDirectory(t)
	require.NoError(t, runInitialize(t))
	expected := testutil.Must(bundle.Summarize("nodes/n1"))
	plaintext := testutil.Must(os.ReadFile("nodes/n1/" + path))
	recipient := config.AgeRecipient(testutil.Must(age.GenerateX25519Identity()).Recipient().String())
	for _, content := range [][]byte{plaintext, testutil.Must(config.EncryptKey(plaintext, recipient))} {
		require.NoError(t, os.WriteFile("nodes/n1/"+path, content, 0o600))
		require.Equal(t, expected, testutil.Must(bundle.Summarize("nodes/n1")))

		require.NoError(t, os.Truncate("nodes/n1/"+path, 100))
		damaged := testutil.Must(bundle.Summarize("nodes/n1"))
		require.NotEqual(t, expected.Files[path], damaged.Files[path])
		require.Equal(t, expected.LogIDs, damaged.LogIDs)
	}
}

func TestSummaryShowsDamageInsideTheArmor(t *testing.T) {
	const path = "log-keys/2027h1.key.pem"
	enterDirectory(t)
	require.NoError(t, runInitialize(t))
	intact := testutil.Must(bundle.Summarize("nodes/n1"))
	recipient := config.AgeRecipient(testutil.Must(age.GenerateX25519Identity()).Recipient().String())
	lines := strings.Split(string(testutil.Must(config.EncryptKey(testutil.Must(os.ReadFile("nodes/n1/"+path)), recipient))), "\n")
	lines[5] = strings.Repeat("A", len(lines[5]))
	require.NoError(t, os.WriteFile("nodes/n1/"+path, []byte(strings.Join(lines, "\n")), 0o600))
	damaged := testutil.Must(bundle.Summarize("nodes/n1"))
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NotEqual(t, intact.Files[path], damaged.Files[path]) })
}
