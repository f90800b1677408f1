package targetfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicKeyFileHoldsOneBlock(t *testing.T) {
	const block = "-----BEGIN PUBLIC KEY-----\nAQ==\n-----END PUBLIC KEY-----\n"
	path := filepath.Join(t.TempDir(), "key.pem")
	for content, isValid := range map[string]bool{
		block:                                  true,
		"\ufeff" + block:                       true,
		"The key of 2027h1\n" + block:          true,
		"":                                     false,
		block + block:                          false,
		"-----BEGIN PUBLIC KEY-----\n" + block: false,
		block[1:] + block:                      false,
		block + strings.ToLower(block):         false,
		block + "AQ==\n-----END PUBLIC KEY-----\n":     false,
		strings.ReplaceAll(block, "PUBLIC", "PRIVATE"): false,
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		der, err := ReadPublicKey(path)
		require.Equal(t, isValid, err == nil, "%q gave error %v", content, err)
		if isValid {
			require.Equal(t, []byte{1}, der)
		}
	}
}
