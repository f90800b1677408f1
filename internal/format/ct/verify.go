package ct

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

const signatureTypeRFC6962 = 0x05

// FormatVerifierKey returns the key in the form of c2sp.org/signed-note.
func (l *Log) FormatVerifierKey() (string, error) {
	der, err := x509.MarshalPKIXPublicKey(l.PublicKey)
	encoded := base64.StdEncoding.EncodeToString(append([]byte{signatureTypeRFC6962}, der...))
	return fmt.Sprintf("%s+%08x+%s", l.Origin, l.computeNoteKeyHash(), encoded), err
}

// VerifyReceipt checks a result of Signer.SignReceipt.
func (l *Log) VerifyReceipt(leaf Leaf, digitallySigned []byte) error {
	if !l.verifyDigest(leaf.hashWithZeroPrefix(2), digitallySigned) {
		return errors.New("the SCT's signature does not match the entry and the log's key")
	}
	return nil
}

func (l *Log) verifyDigest(digest Hash, digitallySigned cryptobyte.String) bool {
	var algorithm uint16
	var der cryptobyte.String
	return digitallySigned.ReadUint16(&algorithm) && algorithm == algorithmECDSAWithSHA256 &&
		digitallySigned.ReadUint16LengthPrefixed(&der) && digitallySigned.Empty() && ecdsa.VerifyASN1(l.PublicKey, digest[:], der)
}
