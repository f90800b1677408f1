package history

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/asn1"
	"fmt"
	"math/big"
	"testing"

	ct "github.com/google/certificate-transparency-go"
	cttls "github.com/google/certificate-transparency-go/tls"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestFixedKeyAgreesWithStandardLibrary(t *testing.T) {
	key := testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), Digest(nil)))
	table := newFixedKey(key.Public())
	algorithm := cttls.SignatureAndHashAlgorithm{Hash: cttls.SHA256, Signature: cttls.ECDSA}
	requireAgreement := func(message, signature []byte) {
		t.Helper()
		require.Equal(t, ecdsa.VerifyASN1(&key.PublicKey, Digest(message), signature),
			table.acceptsSignature(message, &ct.DigitallySigned{Algorithm: algorithm, Signature: signature}), "message %q, signature %x", message, signature)
	}
	var message, signature []byte
	for i := range 300 {
		message = fmt.Append(nil, i)
		signature = testutil.Must(key.Sign(nil, Digest(message), crypto.SHA256))
		require.True(t, table.acceptsSignature(message, &ct.DigitallySigned{Algorithm: algorithm, Signature: signature}), "message %q", message)
	}
	requireAgreement([]byte("other"), signature)
	for bit := range 8 * len(signature) {
		changed := bytes.Clone(signature)
		changed[bit/8] ^= 1 << (bit % 8)
		requireAgreement(message, changed)
	}
	order := elliptic.P256().Params().N
	listVariants := func(value *big.Int) []*big.Int {
		return []*big.Int{value, new(big.Int), order, new(big.Int).Neg(value), new(big.Int).Add(order, value), new(big.Int).Sub(order, value)}
	}
	r, s, _ := parseIntegerPair(signature)
	// With this r, the two points cancel.
	infinite := new(big.Int).ModInverse(new(big.Int).SetBytes(Digest(nil)), order)
	infinite.Mod(infinite.Neg(infinite.Mul(infinite, new(big.Int).SetBytes(Digest(message)))), order)
	for _, changedR := range append(listVariants(r), infinite) {
		for _, changedS := range listVariants(s) {
			requireAgreement(message, testutil.Must(asn1.Marshal([]*big.Int{changedR, changedS})))
		}
	}
	algorithm.Hash = cttls.SHA384
	require.False(t, table.acceptsSignature(message, &ct.DigitallySigned{Algorithm: algorithm, Signature: signature}))
}
