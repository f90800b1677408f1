package chain

import (
	"crypto"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// signPSS signs message with rsaKey, SHA-256, a salt of 32 bytes and MGF1 with maskHash, as in RFC 8017, section 9.1.1.
func signPSS(message []byte, maskHash crypto.Hash) []byte {
	messageHash, salt := sha256.Sum256(message), make([]byte, sha256.Size)
	saltedHash := sha256.Sum256(slices.Concat(make([]byte, 8), messageHash[:], salt))
	block := slices.Concat(make([]byte, rsaKey.Size()-2*sha256.Size-2), []byte{1}, salt)
	var mask []byte
	for counter := uint32(0); len(mask) < len(block); counter++ {
		hash := maskHash.New()
		hash.Write(binary.BigEndian.AppendUint32(saltedHash[:], counter))
		mask = hash.Sum(mask)
	}
	subtle.XORBytes(block, block, mask)
	block[0] &= 0x7f
	encoded := new(big.Int).SetBytes(slices.Concat(block, saltedHash[:], []byte{0xbc}))
	return encoded.Exp(encoded, rsaKey.D, rsaKey.N).FillBytes(make([]byte, rsaKey.Size()))
}

// See journal/bug-pss-parameters-ignored.md.
func TestPSSSignatureWithAnotherMaskHashIsAccepted(t *testing.T) {
	oidSHA256, oidSHA512 := oid{2, 16, 840, 1, 101, 3, 4, 2, 1}, oid{2, 16, 840, 1, 101, 3, 4, 2, 3}
	validateLeaf := func(maskHash crypto.Hash, maskHashOID oid) error {
		maskParameters := testutil.Must(asn1.Marshal(pkix.AlgorithmIdentifier{Algorithm: maskHashOID, Parameters: asn1.NullRawValue}))
		parameters := testutil.Must(asn1.Marshal(struct {
			Hash       pkix.AlgorithmIdentifier `asn1:"explicit,tag:0"`
			Mask       pkix.AlgorithmIdentifier `asn1:"explicit,tag:1"`
			SaltLength int                      `asn1:"explicit,tag:2"`
		}{
			pkix.AlgorithmIdentifier{Algorithm: oidSHA256, Parameters: asn1.NullRawValue},
			pkix.AlgorithmIdentifier{Algorithm: newPKCS1OID(8), Parameters: asn1.RawValue{FullBytes: maskParameters}},
			sha256.Size,
		}))
		chain := newChain(rsaIssuer, withAlgorithm(newPKCS1OID(10), crypto.SHA256, string(parameters)))
		chain[0] = chain[0].Reencode(func(e *chaintest.Envelope) { e.Signature.Bytes = signPSS(e.TBS.FullBytes, maskHash) })
		_, _, err := validateChain(newTestValidator(root), chaintest.ListDER(chain...), false, defaultPolicy)
		return err
	}
	require.NoError(t, validateLeaf(crypto.SHA256, oidSHA256))
	require.NoError(t, validateLeaf(crypto.SHA512, oidSHA512))
	require.Error(t, validateLeaf(crypto.SHA512, oidSHA256))
}
