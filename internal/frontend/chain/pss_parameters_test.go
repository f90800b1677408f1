package chain

import (
	"crypto"
	"crypto/rsa"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestSignatureThatViolatesItsPSSParametersIsRejected(t *testing.T) {
	oidSHA256, oidSHA512 := oid{2, 16, 840, 1, 101, 3, 4, 2, 1}, oid{2, 16, 840, 1, 101, 3, 4, 2, 3}
	// Whatever the leaf declares, its signature uses MGF1 with SHA-256 and a salt of 32 bytes.
	validateLeaf := func(declaredMaskHash oid, declaredSaltLength int) error {
		maskHash := testutil.Must(asn1.Marshal(pkix.AlgorithmIdentifier{Algorithm: declaredMaskHash, Parameters: asn1.NullRawValue}))
		parameters := testutil.Must(asn1.Marshal(struct {
			Hash       pkix.AlgorithmIdentifier `asn1:"explicit,tag:0"`
			Mask       pkix.AlgorithmIdentifier `asn1:"explicit,tag:1"`
			SaltLength int                      `asn1:"explicit,tag:2"`
		}{
			pkix.AlgorithmIdentifier{Algorithm: oidSHA256, Parameters: asn1.NullRawValue},
			pkix.AlgorithmIdentifier{Algorithm: newPKCS1OID(8), Parameters: asn1.RawValue{FullBytes: maskHash}},
			declaredSaltLength,
		}))
		chain := newChain(rsaIssuer, withAlgorithm(newPKCS1OID(10), &rsa.PSSOptions{Hash: crypto.SHA256, SaltLength: 32}, string(parameters)))
		_, _, err := validateChain(newTestValidator(root), chaintest.ListDER(chain...), false, defaultPolicy)
		return err
	}
	require.NoError(t, validateLeaf(oidSHA256, 32))
	for name, err := range map[string]error{
		"salt length": validateLeaf(oidSHA256, 20), "mask hash": validateLeaf(oidSHA512, 32),
		"no salt": validateLeaf(oidSHA256, 0), "negative salt length": validateLeaf(oidSHA256, rsa.PSSSaltLengthEqualsHash),
		"huge salt length": validateLeaf(oidSHA256, math.MaxInt),
	} {
		t.Run(name, func(t *testing.T) { require.Error(t, err) })
	}
}
