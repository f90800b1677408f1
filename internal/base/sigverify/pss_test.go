package sigverify

import (
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/hex"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// crypto/rsa cannot sign without a salt, so the signature is from OpenSSL with rsa_pss_saltlen:0.
func TestPSSSignatureWithoutSaltVerifiesOnlyWithLengthZero(t *testing.T) {
	modulus := testutil.Must(hex.DecodeString("A556021535A9573C1E33A1635BD235B4C42ACC68813E13B349DB0CC648AB6959F0FECB9630C27C4D3B61D1DF6A37057247EAFCFDE7F3D201CB0646C6B978F1B4" +
		"D1EE737377A1B4B591CE893C403B3BDFE6F6667A0953D0DF0BCF34BFA3480403979451BD98B39D8E86E71CE2D67080D843B5EBB7EE15C08AEFC00D2DDD7B64DD"))
	signature := testutil.Must(hex.DecodeString("91512c8268a446d2ccfc458aa7dfb235e64cc99fef5822c942f6b336a6713c631e75956b5e15ed9c5d9af4c4770c062637688f3a6f8cdcf3477772bb738d00cb" +
		"111e6dd52dd507dc448f895a9747ead9168679f0f5dda9ed109bd5dd3760e04d385da74e324e84ae22d1386415427b676a1b5c678735f268a53ab765147c3906"))
	key := testutil.Must(NewRSAKey(&rsa.PublicKey{N: new(big.Int).SetBytes(modulus), E: 65537}))
	digest := sha256.Sum256([]byte("message"))
	for saltLength := -1; saltLength <= sha256.Size; saltLength++ {
		require.Equal(t, saltLength == 0, key.VerifyPSS(crypto.SHA256, digest[:], signature, saltLength), "saltLength %d", saltLength)
	}
}
