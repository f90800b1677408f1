package testca

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestGeneratorSignsValidlyWithDistinctNonces(t *testing.T) {
	ca := createCA(t.TempDir())
	var generator Generator
	for _, keyType := range keyTypes {
		seen := make(map[string]bool)
		for i := range 3*nonceBatchSize + 1 {
			issuer := ca.Issuers[IssuerIndex(keyType, i%IssuersPerKeyType)]
			issued := testutil.Must(generator.IssueLeaf(issuer, LeafOptions{Seed: [32]byte{byte(i)}, Precertificate: i%2 == 0}))
			leaf := testutil.Must(x509.ParseCertificate(issued.DER))
			require.NoError(t, leaf.CheckSignatureFrom(issuer.certificate), "leaf %d of %s", i, keyType)
			if key, isRSA := issuer.certificate.PublicKey.(*rsa.PublicKey); isRSA {
				require.Equal(t, []int{2048, 65537}, []int{key.N.BitLen(), key.E})
				continue
			}
			var signature struct{ R, S *big.Int }
			testutil.Must(asn1.Unmarshal(leaf.Signature, &signature))
			require.False(t, seen[signature.R.String()], "leaf %d of %s repeats r", i, keyType)
			seen[signature.R.String()] = true
		}
		require.Equal(t, keyType == RSA2048, len(generator.nonces) == 0)
	}
}

func TestGeneratorDoesNotRevealUnmarkedKey(t *testing.T) {
	unmarked := testutil.Must(createCA(t.TempDir()).Issuers[0].IssueSubordinate([32]byte{}, 0))
	expected := testutil.Must(unmarked.IssueLeaf(LeafOptions{}))
	require.Equal(t, expected, testutil.Must(new(Generator).IssueLeaf(unmarked, LeafOptions{})), "expected the nonce of RFC 6979")
}

func TestMultiPrimeSignerMatchesStandardLibrary(t *testing.T) {
	for _, key := range []*rsa.PrivateKey{generateWordPrimeKey(), testutil.Must(rsa.GenerateKey(rand.Reader, 2048))} {
		var allOnes [sha256.Size]byte
		for i := range allOnes {
			allOnes[i] = 0xff
		}
		for _, digest := range [][sha256.Size]byte{{}, allOnes, sha256.Sum256(nil)} {
			expected := testutil.Must(rsa.SignPKCS1v15(nil, key, crypto.SHA256, digest[:]))
			require.Equal(t, expected, testutil.Must(newMultiPrimeSigner(key).Sign(nil, digest[:], crypto.SHA256)), "%d primes", len(key.Primes))
		}
	}
}
