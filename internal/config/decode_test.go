package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// loadWithLines replaces line 4 of the example, its zone.
func loadWithLines(t *testing.T, lines string) (*Node, error) {
	return loadText(t, t.TempDir(), strings.Replace(readExample(t), "zone: a\n", lines+"\n", 1))
}

func FuzzStringKeepsItsText(f *testing.F) {
	for _, text := range []string{"010", "1.10", "1.0", "0x1F", "0o7", "0b1", "1_000", "+1", "-0", "1e3", "1.e3", "True", "no", ".inf", ".NaN", "2027-01-01", "18446744073709551616"} {
		f.Add(text)
	}
	plainPattern := regexp.MustCompile(`^[-+.]?\w[\w.+-]*$`)
	f.Fuzz(func(t *testing.T, text string) {
		if !plainPattern.MatchString(text) || strings.EqualFold(text, "null") {
			t.Skip()
		}
		node, err := loadWithLines(t, "zone: &zone "+text+" # comment\nblocked_keys_files: [*zone, !!str "+text+"]")
		require.NoError(t, err)
		require.Equal(t, []string{text, text, text}, []string{node.Zone, filepath.Base(node.BlockedKeysFiles[0]), filepath.Base(node.BlockedKeysFiles[1])})
		path := filepath.Join(t.TempDir(), "saved.yaml")
		require.NoError(t, node.Save(path))
		saved, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, text, saved.Zone)
	})
}

func TestNumbersAndBooleansKeepTheirForms(t *testing.T) {
	for _, text := range []string{"1500000", "1_500_000", "1.5e6", "15e5", `"1500000"`, "&rate +1500000 # comment", "\n  # comment\n  1500000"} {
		node, err := loadWithLines(t, "bulk_read_bytes_per_second: "+text)
		require.NoError(t, err, text)
		require.Equal(t, 1_500_000, node.BulkReadBytesPerSecond, text)
	}
	for text, expected := range map[string]bool{"true": true, "True": true, "FALSE": false} {
		node, err := loadText(t, t.TempDir(), strings.Replace(readExample(t), "    origin:", "    reject_expired: "+text+"\n    origin:", 1))
		require.NoError(t, err)
		require.Equal(t, expected, node.Shards[0].RejectExpired, text)
	}
}

func TestAmbiguousTextIsRefused(t *testing.T) {
	const notInteger = "config.yaml:4: write_set_size: must be an integer"
	for lines, expected := range map[string]string{
		"write_set_size: 3.9":                    notInteger,
		`write_set_size: "5.5"`:                  notInteger,
		"write_set_size: 03":                     notInteger,
		"write_set_size: [3]":                    notInteger,
		"zone: !east a":                          "YAML tags are not supported",
		"public_tls: {key_file: a, 443: true}":   `unknown field "443"`,
		"public_tls: {key_file: a, null: other}": `unknown field "null"`,
	} {
		_, err := loadWithLines(t, lines)
		require.ErrorContains(t, err, expected, lines)
	}
}

func TestCommonMistakesAreExplained(t *testing.T) {
	for lines, expected := range map[string]string{
		"public_tls:\n\tkey_file: a":      "config.yaml:5: the line is indented with a tab",
		"zone:a":                          "with a space after the colon",
		"blocked_keys_files: blocked.pem": "config.yaml:4: blocked_keys_files: must be a list",
		"nodes: []":                       "this command needs a node's config.yaml",
	} {
		_, err := loadWithLines(t, lines)
		require.ErrorContains(t, err, expected, lines)
	}
	_, err := loadText(t, t.TempDir(), "\r\n")
	require.ErrorContains(t, err, "config.yaml: the file is empty")
}

func TestUTF16FileIsDecoded(t *testing.T) {
	directory, text := t.TempDir(), strings.Replace(readExample(t), "zone: a\n", "zone: Zürich\n", 1)
	expected, err := loadText(t, directory, text)
	require.NoError(t, err)
	for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encoded, err := unicode.UTF16(byteOrder, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
		require.NoError(t, err)
		node, err := loadText(t, directory, encoded)
		require.NoError(t, err)
		require.Equal(t, expected, node)
	}
}

func TestFileHasOneDocument(t *testing.T) {
	example := readExample(t)
	for _, text := range []string{"---\n" + example, "%YAML 1.2\n---\n" + example + "...\n", "# comment\n---\n---\n" + example + "---\n# comment\n"} {
		_, err := loadText(t, t.TempDir(), text)
		require.NoError(t, err, text)
	}
	for _, separator := range []string{"---\n", "...\n", "---\n---\n", "...\n---\n# comment\n"} {
		_, err := loadText(t, t.TempDir(), example+separator+"write_set_size: 5\n")
		require.ErrorContains(t, err, "a second YAML document", separator)
	}
}

func TestKeyFileHasOneKey(t *testing.T) {
	var content []byte
	for range 2 {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		der, err := x509.MarshalPKCS8PrivateKey(key)
		require.NoError(t, err)
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...)
	}
	path := filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, err := ReadPrivateKey(path)
	require.ErrorContains(t, err, "holds 2 keys")
}
