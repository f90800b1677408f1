package testca

import (
	"bytes"
	"compress/gzip"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	ctx509 "github.com/google/certificate-transparency-go/x509"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func createCA(directory string) *CA {
	return testutil.Must(Open(testutil.Must(directory, Create(directory))))
}

func TestLeavesChainToRoots(t *testing.T) {
	directory := t.TempDir()
	ca := createCA(directory)
	createCA(directory) // must keep the roots
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(testutil.Must(os.ReadFile(filepath.Join(directory, RootsFile))))
	for i, issuer := range ca.Issuers {
		intermediate := testutil.Must(x509.ParseCertificate(issuer.Chain[0]))
		intermediates := x509.NewCertPool()
		intermediates.AddCert(intermediate)
		// The years cross 2050, where the time encoding changes.
		options := LeafOptions{NotBefore: time.Now(), NotAfter: time.Date(2045+i, 1, 1, 0, 0, 0, 0, time.UTC)}
		leaf := testutil.Must(x509.ParseCertificate(testutil.Must(issuer.IssueLeaf(options)).DER))
		if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates}); err != nil || !leaf.NotAfter.Equal(options.NotAfter) {
			t.Errorf("issuer %d: error %v and NotAfter %s, expected %s", i, err, leaf.NotAfter, options.NotAfter)
		}
		if !bytes.Equal(leaf.Raw, testutil.Must(issuer.IssueLeaf(options)).DER) {
			t.Errorf("issuer %d: equal options gave different leaves", i)
		}
		options.Precertificate = true
		issued := testutil.Must(issuer.IssueLeaf(options))
		precertificate := testutil.Must(x509.ParseCertificate(issued.DER))
		if err := precertificate.CheckSignatureFrom(intermediate); err != nil {
			t.Errorf("issuer %d: %v", i, err)
		}
		if !bytes.Equal(issued.LoggedTBS, testutil.Must(ctx509.BuildPrecertTBS(precertificate.RawTBSCertificate, nil))) {
			t.Errorf("issuer %d: LoggedTBS differs from certificate-transparency-go's", i)
		}
	}
}

func TestLeavesHaveRealisticSizeAndEntropy(t *testing.T) {
	// The first tiles of Navigli2025h2, all precertificates, shrink from 1,590 to 375 bytes per entry.
	const leafCount, realRatio = 256, 1590.0 / 375
	ca := createCA(t.TempDir())
	for _, keyType := range keyTypes {
		var tile, compressed bytes.Buffer
		var generator Generator
		leafBytes := 0
		for i := range leafCount {
			leaf := testutil.Must(generator.IssueLeaf(ca.Issuers[IssuerIndex(keyType, 0)], LeafOptions{Seed: [32]byte{byte(i)}, Precertificate: true}))
			leafBytes += len(leaf.DER)
			tile.Write(leaf.LoggedTBS)
			tile.Write(leaf.DER)
		}
		compressor := gzip.NewWriter(&compressed)
		testutil.Must(testutil.Must(compressor.Write(tile.Bytes())), compressor.Close())
		size, ratio := leafBytes/leafCount, float64(tile.Len())/float64(compressed.Len())
		t.Logf("%s: %d bytes per leaf, %d per compressed entry, ratio %.2f", keyType, size, compressed.Len()/leafCount, ratio)
		if size < 1000 || size > 1400 || ratio > realRatio {
			t.Errorf("%s: expected 1000 to 1400 bytes and a ratio of at most %.2f", keyType, realRatio)
		}
	}
}

func BenchmarkIssueLeaf(b *testing.B) {
	ca := createCA(b.TempDir())
	for _, keyType := range keyTypes {
		b.Run(string(keyType), func(b *testing.B) {
			var generator Generator
			for b.Loop() {
				testutil.Must(generator.IssueLeaf(ca.Issuers[IssuerIndex(keyType, 0)], LeafOptions{Precertificate: true}))
			}
		})
	}
}
