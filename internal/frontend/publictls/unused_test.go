package publictls

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestUnusedCertificateReturnsOnlyIfItSavesAnOrder(t *testing.T) {
	const day, directoryURL = 24 * time.Hour, "https://acme.example/directory"
	for name, test := range map[string]struct {
		remainingValidity  time.Duration
		directoryURL       string
		isUnused, isServed bool
	}{
		"expired and in use":          {-day, directoryURL, false, true},
		"expired":                     {-day, directoryURL, true, false},
		"due for renewal":             {day, directoryURL, true, false},
		"from another directory":      {80 * day, directoryURL + "/staging", true, false},
		"valid for a further 80 days": {80 * day, directoryURL, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			options := ACMEOptions{ACME: config.ACME{Domain: "log.example", DirectoryURL: test.directoryURL}, File: filepath.Join(t.TempDir(), "acme.pem")}
			key, notAfter := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), time.Now().Add(test.remainingValidity)
			template := &x509.Certificate{DNSNames: []string{options.Domain}, NotBefore: notAfter.Add(-90 * day), NotAfter: notAfter}
			der := testutil.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
			(&acmeSource{options: options}).installCertificate(&tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: template})
			if test.isUnused {
				MarkACMEFileUnused(options.File)
				MarkACMEFileUnused(options.File)
			}
			options.DirectoryURL, options.Server = directoryURL, grpc.NewServer()
			source := testutil.Must(NewACME(options))
			require.Equal(t, test.isServed, len(source.Waiting()) == 0)
			require.Equal(t, test.isServed, source.GetExpiry().Unix() == notAfter.Unix())
		})
	}
}
