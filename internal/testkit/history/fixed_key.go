package history

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"math/big"

	"filippo.io/nistec"
	ct "github.com/google/certificate-transparency-go"
	cttls "github.com/google/certificate-transparency-go/tls"
)

const (
	windowBits  = 10
	windowCount = (256 + windowBits - 1) / windowBits
	scalarBytes = 32
)

// fixedKey verifies ECDSA signatures of one P-256 key without point doublings, in a third of the time of crypto/ecdsa.
// Element [i][j] is the key times j·2^(i·windowBits). It takes 2.5 MB.
type fixedKey [windowCount][1 << windowBits]nistec.P256Point

// newFixedKey returns nil for any other kind of key.
func newFixedKey(publicKey any) *fixedKey {
	key, isECDSA := publicKey.(*ecdsa.PublicKey)
	if !isECDSA || key.Curve != elliptic.P256() {
		return nil
	}
	encoded, _ := key.Bytes() // If this fails, so does SetBytes.
	unit, err := nistec.NewP256Point().SetBytes(encoded)
	if err != nil {
		return nil
	}
	table := new(fixedKey)
	for i := range table {
		multiples := &table[i]
		multiples[0].Set(nistec.NewP256Point())
		for j := 1; j < len(multiples); j++ {
			multiples[j].Add(&multiples[j-1], unit)
		}
		unit.Add(unit, &multiples[len(multiples)-1])
	}
	return table
}

// acceptsSignature reports whether signature is a valid ECDSA signature with SHA-256. A nil table accepts none.
func (table *fixedKey) acceptsSignature(message []byte, signature *ct.DigitallySigned) bool {
	if table == nil || signature.Algorithm != (cttls.SignatureAndHashAlgorithm{Hash: cttls.SHA256, Signature: cttls.ECDSA}) {
		return false
	}
	order := elliptic.P256().Params().N
	r, s, isParsed := parseIntegerPair(signature.Signature)
	if !isParsed || r.Sign() <= 0 || s.Sign() <= 0 || r.Cmp(order) >= 0 || s.Cmp(order) >= 0 {
		return false
	}
	digest := sha256.Sum256(message)
	inverse := new(big.Int).ModInverse(s, order)
	baseScalar, keyScalar := new(big.Int).SetBytes(digest[:]), new(big.Int).Mul(r, inverse)
	baseScalar.Mod(baseScalar.Mul(baseScalar, inverse), order)
	keyScalar.Mod(keyScalar, order)
	sum, err := nistec.NewP256Point().ScalarBaseMult(baseScalar.FillBytes(make([]byte, scalarBytes)))
	if err != nil {
		return false
	}
	for i := range table {
		digit := uint(0)
		for bit := range windowBits {
			digit |= keyScalar.Bit(i*windowBits+bit) << bit
		}
		sum.Add(sum, &table[i][digit])
	}
	encodedX, err := sum.BytesX() // It fails for the point at infinity.
	x := new(big.Int).SetBytes(encodedX)
	return err == nil && x.Mod(x, order).Cmp(r) == 0
}
