package roots

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var (
	hashA, hashB = sha256.Sum256(rootA.PublicKeyInfo.FullBytes), sha256.Sum256(rootB.PublicKeyInfo.FullBytes)
	hexadecimalB = fmt.Sprintf("%x", hashB)
	separatedB   = strings.ReplaceAll(fmt.Sprintf("% X", hashB), " ", ":")
	base64B      = base64.StdEncoding.EncodeToString(hashB[:])
)

func TestBlockedKeyMayBeAHash(t *testing.T) {
	block := chaintest.EncodePEM(rootA)
	for _, line := range []string{
		hexadecimalB, strings.ToUpper(hexadecimalB), separatedB, base64B, "sha256//" + base64B, "SHA256:" + hexadecimalB,
		hexadecimalB + "  -", "SHA2-256(stdin)= " + hexadecimalB, `  - "` + base64B + `"`, hexadecimalB + " # leaked", "\ufeff" + hexadecimalB + "\u00a0",
	} {
		for _, content := range []string{
			line + "\n" + block, block + line, strings.TrimSpace(block) + line, strings.ReplaceAll(line+"\n"+block, "\n", "\r"),
			testutil.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(line + "\r\n" + block)),
		} {
			hashes, err := parseBlockedKeys([]byte(content))
			require.NoError(t, err, content)
			require.Equal(t, []certificate.KeyHash{hashA, hashB}, hashes, content)
		}
	}
	set, err := Load(Files{Roots: createFiles(t, chaintest.EncodePEM(rootA, rootB)), BlockedKeys: createFiles(t, hexadecimalB)})
	require.NoError(t, err)
	require.True(t, hasExactly(set, rootA))
}

func TestBlockedKeysRefuseWhatResemblesAHash(t *testing.T) {
	block := chaintest.EncodePEM(rootA)
	for _, line := range []string{
		hexadecimalB[1:], hexadecimalB + "0", hexadecimalB[:40], hexadecimalB[:20], hexadecimalB[:32] + "O" + hexadecimalB[33:], "0x" + hexadecimalB,
		hexadecimalB + "  key.pem", hexadecimalB + "," + hexadecimalB, base64B[:43], "pin " + base64B, "SHA256 Fingerprint=" + separatedB, fmt.Sprintf("% x", hashB),
	} {
		_, err := parseBlockedKeys([]byte(block + line))
		require.ErrorContains(t, err, fmt.Sprintf("line %d: expected only the SHA-256 hash", strings.Count(block, "\n")+1), line)
	}
}

func TestBlockedKeysIgnoreDescriptions(t *testing.T) {
	description := "subject=CN = Leaked CA 2027\n" + strings.Repeat("=", 60) + "\n" + strings.Repeat("-", 60) + "\n    " + separatedB[:59] + "\n# " + hexadecimalB + "\n"
	hashes, err := parseBlockedKeys([]byte(description + chaintest.EncodePEM(rootA)))
	require.NoError(t, err)
	require.Equal(t, []certificate.KeyHash{hashA}, hashes)
}

func FuzzBlockedHashIsNeverIgnored(f *testing.F) {
	f.Add(chaintest.EncodePEM(rootA), "# comment")
	f.Fuzz(func(t *testing.T, before, after string) {
		if hashes, err := parseBlockedKeys([]byte(before + "\n" + hexadecimalB + "\n" + after)); err == nil {
			require.Contains(t, hashes, certificate.KeyHash(hashB))
		}
	})
}
