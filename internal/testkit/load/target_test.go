package load

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicKeyFileHoldsOneBlock(t *testing.T) {
	const block = "-----BEGIN PUBLIC KEY-----\nAQ==\n-----END PUBLIC KEY-----\n"
	path := filepath.Join(t.TempDir(), "key.pem")
	for content, isValid := range map[string]bool{block: true, block + block: false, "-----BEGIN PUBLIC KEY-----\n" + block: false, "": false} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := ReadPublicKey(path)
		require.Equal(t, isValid, err == nil, "%q gave error %v", content, err)
	}
}
