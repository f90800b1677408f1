package pemfile

import (
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var (
	first, second       = chaintest.IssueCA(nil, "first"), chaintest.IssueCA(nil, "second")
	firstPEM, secondPEM = chaintest.EncodePEM(first), chaintest.EncodePEM(second)
)

func encodeUTF16(text string) string {
	return testutil.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
}

// See journal/bug-pasted-pem-block-skipped.md.
func TestAlteredBlockIsAnError(t *testing.T) {
	keyPEM := string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: second.PublicKeyInfo.FullBytes}))
	for _, block := range []string{secondPEM, keyPEM} {
		body := regexp.MustCompile(`-----.*\n`).ReplaceAllString(block, "")
		for name, altered := range map[string]string{
			"em dashes":          strings.ReplaceAll(block, "-----", "——-"),
			"only em dashes":     strings.ReplaceAll(block, "-----", "—–"),
			"minus signs":        strings.ReplaceAll(block, "-", "−"),
			"no hyphens":         strings.ReplaceAll(block, "-", ""),
			"two hyphens":        strings.ReplaceAll(block, "-----", "--"),
			"spaces in markers":  strings.NewReplacer("-----B", "----- B", "-----E", "----- E").Replace(block),
			"no-break spaces":    strings.ReplaceAll(block, " ", "\u00a0"),
			"mixed case markers": strings.NewReplacer("BEGIN", "Begin", "END", "End").Replace(block),
			"lower case":         strings.ToLower(block),
			"HTML entities":      strings.ReplaceAll(block, "-", "&#45;"),
			"escaped line ends":  strings.ReplaceAll(block, "\n", `\n`),
			"quoted reply":       "> " + strings.ReplaceAll(block, "\n", "\n> "),
			"commented out":      "# " + strings.ReplaceAll(block, "\n", "\n# "),
			"no markers":         body,
			"JSON string":        fmt.Sprintf(`{"certificates": [%q]}`, strings.ReplaceAll(body, "\n", "")),
			"no END line":        strings.Split(block, "-----END")[0],
		} {
			for _, content := range []string{firstPEM + altered, encodeUTF16(firstPEM + altered)} {
				_, err := Decode([]byte(content))
				require.ErrorContains(t, err, "line ", name)
			}
		}
	}
	_, err := Decode([]byte(firstPEM + strings.Join(strings.Split(secondPEM, "\n")[2:4], "\n")))
	require.ErrorContains(t, err, fmt.Sprintf("line %d: base64 text", strings.Count(firstPEM, "\n")+1))
	_, err = Decode(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}}))
	require.ErrorContains(t, err, "line 1: PEM block is encrypted")
}

func TestDescriptiveTextIsIgnored(t *testing.T) {
	for _, text := range []string{
		"--- End Entity Certificate ---", "Begin with the certificate of the root.", "# BEGIN CERTIFICATE LIST", strings.Repeat("=", 70), strings.Repeat("aB01", 16),
		"https://example.com/GoogleChrome/CertificateTransparency/blob/main/RootCertificates", "MIIB" + strings.Repeat("x", 39) + "=",
		"# " + base64.StdEncoding.EncodeToString(first.PublicKeyInfo.FullBytes),
	} {
		blocks, err := Decode([]byte(firstPEM + text + "\n" + secondPEM))
		require.NoError(t, err, text)
		require.Equal(t, []Block{{LabelCertificate, first.DER}, {LabelCertificate, second.DER}}, blocks)
	}
}

func TestPoolOmitsNoCertificate(t *testing.T) {
	for content, expected := range map[string]string{
		firstPEM + strings.ReplaceAll(secondPEM, "CERTIFICATE", "TRUSTED CERTIFICATE"): "TRUSTED CERTIFICATE",
		firstPEM + strings.ReplaceAll(secondPEM, "CERTIFICATE", "PKCS7"):               "PKCS7",
		firstPEM + secondPEM[:50] + secondPEM[54:]:                                     "damaged",
		strings.ReplaceAll(secondPEM, "CERTIFICATE", "PRIVATE KEY"):                    "no PEM block has the label",
	} {
		_, err := ParsePool([]byte(content))
		require.ErrorContains(t, err, expected)
	}
	certificates, err := ParseCertificates([]byte(strings.ReplaceAll(firstPEM, "CERTIFICATE", "PRIVATE KEY") + secondPEM))
	require.NoError(t, err)
	require.Len(t, certificates, 1)
}

func TestSystemBundleIsAPool(t *testing.T) {
	content, err := os.ReadFile("/etc/ssl/certs/ca-certificates.crt")
	if err != nil {
		t.Skipf("the system CA bundle is absent: %v", err)
	}
	require.Len(t, testutil.Must(ParseCertificates(content)), len(chaintest.DecodePEM(content)))
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("# comment\r\n" + firstPEM + secondPEM))
	f.Fuzz(func(t *testing.T, content []byte) {
		if blocks, err := Decode(content); (err == nil || errors.Is(err, ErrNoBlock)) && len(blocks) < len(chaintest.DecodePEM(content)) {
			t.Fatal("a block that encoding/pem finds was skipped without an error")
		}
	})
}
