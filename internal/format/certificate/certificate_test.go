package certificate_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"slices"
	"testing"
	"time"

	ctx509 "github.com/google/certificate-transparency-go/x509"
	"pgregory.net/rapid"

	"navarretrust.example/tilelog/internal/base/sigverify"
	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func hasEqualFields(actual *certificate.Certificate, expected *x509.Certificate) bool {
	return bytes.Equal(actual.Issuer, expected.RawIssuer) && bytes.Equal(actual.Subject, expected.RawSubject) &&
		bytes.Equal(actual.PublicKeyInfo, expected.RawSubjectPublicKeyInfo) &&
		actual.NotBefore.Equal(expected.NotBefore) && actual.NotAfter.Equal(expected.NotAfter)
}

func TestAgreesWithX509(t *testing.T) {
	rsaKey := testutil.Must(rsa.GenerateKey(rand.Reader, 2048))
	ecdsaKey := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	templates := rapid.Custom(func(t *rapid.T) *x509.Certificate {
		return &x509.Certificate{
			Subject:               pkix.Name{CommonName: rapid.String().Draw(t, "name")},
			NotBefore:             time.Unix(rapid.Int64Range(-1e9, 1e10).Draw(t, "notBefore"), 0),
			NotAfter:              time.Unix(rapid.Int64Range(-1e9, 1e10).Draw(t, "notAfter"), 0),
			BasicConstraintsValid: rapid.Bool().Draw(t, "hasConstraints"),
			IsCA:                  rapid.Bool().Draw(t, "isCA"),
			KeyUsage:              x509.KeyUsage(rapid.IntRange(0, 511).Draw(t, "keyUsage")),
			ExtKeyUsage:           rapid.SliceOf(rapid.SampledFrom([]x509.ExtKeyUsage{0, 1, 2, 3})).Draw(t, "usages"),
		}
	})
	for algorithm, key := range map[x509.SignatureAlgorithm]crypto.Signer{
		x509.SHA256WithRSA: rsaKey, x509.SHA384WithRSA: rsaKey, x509.SHA512WithRSA: rsaKey,
		x509.SHA256WithRSAPSS: rsaKey, x509.SHA384WithRSAPSS: rsaKey, x509.SHA512WithRSAPSS: rsaKey,
		x509.ECDSAWithSHA256: ecdsaKey, x509.ECDSAWithSHA384: ecdsaKey, x509.ECDSAWithSHA512: ecdsaKey,
	} {
		for index := range 40 {
			seed := 100*int(algorithm) + index
			template := templates.Example(seed)
			template.SignatureAlgorithm = algorithm
			der := testutil.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
			der[len(der)-1] ^= byte(seed % 2)
			expected, actual := testutil.Must(x509.ParseCertificate(der)), testutil.Must(certificate.Parse(der))
			isValid := testutil.Must(actual.ParsePublicKey()).Verify(new(sigverify.Verifier), testutil.Must(actual.ParseSignature()))
			for property, agrees := range map[string]bool{
				"fields":     hasEqualFields(actual, expected),
				"signature":  isValid == (expected.CheckSignature(algorithm, expected.RawTBSCertificate, expected.Signature) == nil),
				"CA":         (actual.CheckCA() == nil) == (expected.IsCA && (expected.KeyUsage == 0 || expected.KeyUsage&x509.KeyUsageCertSign != 0)),
				"serverAuth": actual.HasExtendedKeyUsage(certificate.UsageServerAuth) == slices.Contains(expected.ExtKeyUsage, x509.ExtKeyUsageServerAuth),
			} {
				if !agrees {
					t.Errorf("%s, seed %d: disagrees with crypto/x509 on %s", algorithm, seed, property)
				}
			}
		}
	}
}

// The lengths cross each boundary at which a DER length prefix changes size.
func TestRemovePoisonAtEveryLength(t *testing.T) {
	issuer := chaintest.IssueCA(nil, "CA")
	for _, base := range []int{0, 65_250} {
		for length := base; length < base+300; length++ {
			padding := pkix.Extension{Id: asn1.ObjectIdentifier{1, 2, 3}, Value: make([]byte, length)}
			issued := chaintest.Issue(issuer, "leaf", chaintest.WithExtensions(chaintest.Poison, padding))
			expected := testutil.Must(ctx509.RemoveCTPoison(testutil.Must(asn1.Marshal(issued.TBS))))
			if !bytes.Equal(testutil.Must(certificate.Parse(issued.DER)).RemovePoison(), expected) {
				t.Fatalf("extension length %d: result differs from certificate-transparency-go", length)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(chaintest.IssueCA(nil, "CA", chaintest.WithKey(testutil.Must(rsa.GenerateKey(rand.Reader, 1024)))).DER)
	f.Add(chaintest.IssueCA(nil, "precertificate", chaintest.WithExtensions(chaintest.Poison)).DER)
	f.Fuzz(func(t *testing.T, der []byte) {
		actual, err := certificate.Parse(der)
		if err != nil {
			return
		}
		if expected, err := x509.ParseCertificate(der); err == nil && !hasEqualFields(actual, expected) {
			t.Fatal("fields differ from crypto/x509")
		}
		if isPrecertificate, _ := actual.CheckPoison(); isPrecertificate {
			if rest, err := asn1.Unmarshal(actual.RemovePoison(), new(asn1.RawValue)); err != nil || len(rest) > 0 {
				t.Fatalf("RemovePoison did not return one DER element: %v", err)
			}
		}
		// The remaining calls must not panic.
		_, _ = actual.CheckCA(), certificate.FormatName(actual.Subject)
		key, keyErr := actual.ParsePublicKey()
		if signature, err := actual.ParseSignature(); err == nil && keyErr == nil {
			key.Verify(new(sigverify.Verifier), signature)
		}
	})
}
