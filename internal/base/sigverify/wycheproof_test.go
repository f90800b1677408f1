package sigverify

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/c2sp/wycheproof"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/sigverify/ecbatch"
	"navarretrust.example/tilelog/internal/base/sigverify/montgomery"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type wycheproofCase struct {
	Name   string
	Result string
	Check  Check
}

func readWycheproofCases(t *testing.T, name string) (cases []wycheproofCase) {
	var file struct {
		TestGroups []struct {
			PublicKeyDer, Sha string
			Tests             []struct {
				TcID                      int
				Comment, Msg, Sig, Result string
			}
		}
	}
	require.NoError(t, json.Unmarshal(testutil.Must(fs.ReadFile(wycheproof.TestVectors, name+"_test.json")), &file))
	for _, group := range file.TestGroups {
		check := Check{Hash: map[string]crypto.Hash{"SHA-256": crypto.SHA256, "SHA-384": crypto.SHA384, "SHA-512": crypto.SHA512}[group.Sha]}
		switch key := testutil.Must(x509.ParsePKIXPublicKey(testutil.Must(hex.DecodeString(group.PublicKeyDer)))).(type) {
		case *rsa.PublicKey:
			check.RSAKey = testutil.Must(NewRSAKey(key))
		case *ecdsa.PublicKey:
			check.ECDSAKey = testutil.Must(NewECDSAKey(key))
		}
		for _, test := range group.Tests {
			hasher := check.Hash.New()
			hasher.Write(testutil.Must(hex.DecodeString(test.Msg)))
			check.Digest, check.Signature = hasher.Sum(nil), testutil.Must(hex.DecodeString(test.Sig))
			cases = append(cases, wycheproofCase{fmt.Sprintf("%s %d (%s)", name, test.TcID, test.Comment), test.Result, check})
		}
	}
	require.NotEmpty(t, cases)
	return cases
}

// requireWycheproofResults expects the "acceptable" signatures to be rejected, as the standard library does.
func requireWycheproofResults(t *testing.T, cases []wycheproofCase) {
	checks := make([]Check, len(cases))
	for index := range cases {
		checks[index] = cases[index].Check
	}
	new(Verifier).VerifyBatch(checks)
	for index, test := range cases {
		require.Equal(t, test.Result == "valid", checks[index].IsValid, test.Name)
	}
}

func TestWycheproofECDSA(t *testing.T) {
	for _, names := range [][]string{{"secp256r1_sha256", "secp256r1_sha512"}, {"secp384r1_sha256", "secp384r1_sha384", "secp384r1_sha512"}} {
		var cases []wycheproofCase
		for _, name := range names {
			cases = append(cases, readWycheproofCases(t, "ecdsa_"+name)...)
		}
		requireWycheproofResults(t, cases)
		claims := make([]ecbatch.Claim, len(cases))
		for index, test := range cases {
			claims[index] = ecbatch.Claim{PublicKey: test.Check.ECDSAKey.encoded, Digest: test.Check.Digest, Signature: test.Check.Signature}
		}
		for _, backend := range montgomery.ListBackends() {
			ecbatch.NewProver(ecbatch.NewCurve(backend, cases[0].Check.ECDSAKey.key.Curve)).Prove(claims)
			for index, test := range cases {
				isXAboveOrder := strings.Contains(test.Name, "has a large x-coordinate") || strings.Contains(test.Name, "x with a reduction")
				require.Equal(t, test.Result == "valid" && !isXAboveOrder, claims[index].IsProven, "%s: %s", backend, test.Name)
			}
		}
	}
}

func TestWycheproofRSA(t *testing.T) {
	for _, bitCount := range []int{2048, 3072, 4096, 8192} {
		for _, hashBits := range []int{256, 384, 512} {
			cases := readWycheproofCases(t, fmt.Sprintf("rsa_signature_%d_sha%d", bitCount, hashBits))
			requireWycheproofResults(t, cases)
			for _, backend := range montgomery.ListBackends() {
				for _, test := range cases {
					key := *test.Check.RSAKey
					require.Equal(t, bitCount <= 8*montgomery.MaxLongBytes, key.longModulus != nil)
					if key.longModulus == nil || len(test.Check.Signature) != key.Size() {
						continue
					}
					key.longModulus = montgomery.NewLongModulus(backend, key.N)
					message := key.appendEncodedMessage(nil, digestInfoPrefixes[test.Check.Hash], test.Check.Digest)
					require.Equal(t, test.Result == "valid", key.proveSignature(test.Check.Signature, message), "%s: %s", backend, test.Name)
				}
			}
		}
	}
}
