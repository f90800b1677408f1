package roots

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var rootA, rootB, rootC = chaintest.IssueCA(nil, "A"), chaintest.IssueCA(nil, "B"), chaintest.IssueCA(nil, "C")

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func createFiles(t *testing.T, contents ...string) (paths []string) {
	t.Helper()
	for _, content := range contents {
		path := filepath.Join(t.TempDir(), "input.pem")
		writeFile(t, path, content)
		paths = append(paths, path)
	}
	return paths
}

func hasExactly(set *Set, expected ...*chaintest.Certificate) bool {
	return slices.EqualFunc(set.Certificates(), slices.SortedFunc(slices.Values(chaintest.ListDER(expected...)), bytes.Compare), bytes.Equal)
}

func TestLoadFileVariants(t *testing.T) {
	a, b := chaintest.EncodePEM(rootA), chaintest.EncodePEM(rootB)
	encodeUTF16 := func(order unicode.Endianness, text string) string {
		return testutil.Must(unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text))
	}
	for name, contents := range map[string][]string{
		"clean":             {a + b},
		"two files":         {b, a},
		"duplicates":        {a + b + a, b},
		"CRLF":              {strings.ReplaceAll(a+b, "\n", "\r\n")},
		"CR":                {strings.ReplaceAll(a+b, "\n", "\r")},
		"BOM in each part":  {"\ufeff" + a + "\ufeff" + b},
		"UTF-16":            {encodeUTF16(unicode.LittleEndian, "# Főtanúsítvány 根\n"+a+strings.ReplaceAll(b, "\n", "\u00a0\r\n"))},
		"UTF-16LE appended": {a + encodeUTF16(unicode.LittleEndian, b)},
		"UTF-16BE appended": {a + encodeUTF16(unicode.BigEndian, b)},
		"UTF-8 appended":    {encodeUTF16(unicode.LittleEndian, a) + b},
		"non-ASCII text":    {a + "# Főtanúsítvány 根\n" + b + "\x1a"},
		"text in between":   {"# Autorit\xe9\n-------\n" + a + "\nB\n===\n" + b + "end"},
		"no final newline":  {strings.TrimSpace(a) + strings.TrimSpace(b)},
		"indented":          {strings.ReplaceAll(a+b, "\n", " \n\t")},
	} {
		if set, err := Load(Files{Roots: createFiles(t, contents...)}); err != nil || !hasExactly(set, rootA, rootB) {
			t.Errorf("%s: expected roots A and B; error: %v", name, err)
		}
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	a, b := chaintest.EncodePEM(rootA), chaintest.EncodePEM(rootB)
	secondBlock := fmt.Sprintf("input.pem: line %d: ", strings.Count(a, "\n")+1)
	var sameSubject []*chaintest.Certificate
	for range maxKeysPerSubject + 1 {
		sameSubject = append(sameSubject, chaintest.IssueCA(nil, "A"))
	}
	edRoot := chaintest.IssueCA(rootA, "Ed25519", chaintest.WithKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	mlDSARoot := chaintest.IssueCA(rootA, "cross-signed", func(c *chaintest.Certificate) { c.Algorithm.Algorithm = []int{2, 16, 840, 1, 101, 3, 4, 3, 17} })
	for _, c := range []struct {
		files    Files
		expected string
	}{
		{Files{}, "no root certificate"},
		{Files{Roots: []string{filepath.Join(t.TempDir(), "absent.pem")}}, "absent.pem"},
		{Files{Roots: createFiles(t, a, "")}, "input.pem: no PEM block"},
		{Files{Roots: createFiles(t, string(rootA.DER))}, "binary DER content"},
		{Files{Roots: createFiles(t, a+string(rootB.DER))}, "binary DER content"},
		{Files{Roots: createFiles(t, string(rootB.DER)+a)}, "binary DER content"},
		{Files{Roots: createFiles(t, b), BlockedKeys: createFiles(t, a+string(rootC.PublicKeyInfo.FullBytes))}, secondBlock + "binary DER content"},
		{Files{Roots: createFiles(t, a+b[:100])}, secondBlock + "PEM block is truncated"},
		{Files{Roots: createFiles(t, a[:100]+b)}, "line 1: PEM block is truncated"},
		{Files{Roots: createFiles(t, a[10:]+b)}, "line 2: base64 text outside a PEM block"},
		{Files{Roots: createFiles(t, a+b[:50]+"!"+b[51:])}, secondBlock + "illegal base64"},
		{Files{Roots: createFiles(t, a+b[:50]+b[54:])}, secondBlock + "malformed root"},
		{Files{Roots: createFiles(t, strings.ReplaceAll(a, "CERTIFICATE", "PRIVATE KEY"))}, `"PRIVATE KEY"`},
		{Files{Roots: createFiles(t, chaintest.EncodePEM(edRoot))}, `"CN=Ed25519": unsupported`},
		{Files{Roots: createFiles(t, chaintest.EncodePEM(mlDSARoot))}, `"CN=cross-signed": unsupported signature algorithm 2.16.840.1.101.3.4.3.17`},
		{Files{Roots: createFiles(t, chaintest.EncodePEM(sameSubject...))}, "more than 16 root keys"},
		{Files{Roots: createFiles(t, a), BlockedKeys: createFiles(t, a)}, "every root is blocked"},
		{Files{Roots: createFiles(t, a), BlockedKeys: createFiles(t, "")}, "read blocked keys"},
	} {
		if _, err := Load(c.files); err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("error is %v, expected it to contain %q", err, c.expected)
		}
	}
}

func TestBlockedRootsAreOmitted(t *testing.T) {
	key := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: rootA.PublicKeyInfo.FullBytes})
	set, err := Load(Files{
		Roots:       createFiles(t, chaintest.EncodePEM(rootA, rootB, rootC)),
		BlockedKeys: createFiles(t, string(key)+chaintest.EncodePEM(rootB)),
	})
	if err != nil || !hasExactly(set, rootC) {
		t.Fatalf("expected only root C; error: %v", err)
	}
}

func TestReissuedRootIsTriedOnce(t *testing.T) {
	reissued := chaintest.IssueCA(nil, "A", chaintest.WithKey(rootA.Key))
	set := testutil.Must(NewSet(chaintest.ListDER(rootA, reissued), nil))
	if count := len(set.FindBySubject(rootA.Subject.FullBytes)); count != 1 || !hasExactly(set, rootA, reissued) {
		t.Fatalf("%d candidates among %d roots, expected 1 among 2", count, len(set.Certificates()))
	}
}

func TestLoadDebianBundle(t *testing.T) {
	const path = "/etc/ssl/certs/ca-certificates.crt"
	content, err := os.ReadFile(path)
	if err != nil {
		t.Skipf("the system CA bundle is absent: %v", err)
	}
	set := testutil.Must(Load(Files{Roots: []string{path}}))
	for index, der := range chaintest.DecodePEM(content) {
		if !set.Contains(der) {
			t.Errorf("root %d is missing", index)
		}
	}
}
