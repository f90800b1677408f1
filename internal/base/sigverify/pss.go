package sigverify

import (
	"bytes"
	"crypto"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// PSSParameters are those of RFC 4055, section 3.1. crypto/rsa has no separate
// hash for the mask, and cannot require a salt of length 0.
type PSSParameters struct {
	// MaskHash is the hash of MGF1.
	MaskHash crypto.Hash
	// SaltLength is in bytes.
	SaltLength int
}

// VerifyPSS reports whether signature is valid with exactly these parameters (RFC 8017, sections 8.1.2 and 9.1.2).
// Like VerifyPKCS1v15, it compares the whole encoded message.
func (k *RSAKey) VerifyPSS(hash crypto.Hash, digest, signature []byte, parameters PSSParameters) bool {
	bitCount := k.N.BitLen() - 1
	blockLength := (bitCount+7)/8 - hash.Size() - 1
	if len(digest) != hash.Size() || len(signature) != k.Size() || parameters.SaltLength < 0 || parameters.SaltLength >= blockLength {
		return false
	}
	message := k.recoverMessage(signature)
	if message == nil {
		return false
	}
	// The message has a leading zero byte if bitCount is a multiple of 8.
	blockEnd := len(message) - hash.Size() - 1
	mask := generateMask(parameters.MaskHash, message[blockEnd:len(message)-1], blockLength)
	salt := make([]byte, parameters.SaltLength)
	subtle.XORBytes(salt, message[blockEnd-len(salt):blockEnd], mask[blockLength-len(salt):])

	block := slices.Concat(make([]byte, blockLength-len(salt)-1), []byte{1}, salt)
	subtle.XORBytes(block, block, mask)
	block[0] &= 0xff >> (-bitCount & 7)
	hasher := hash.New()
	hasher.Write(slices.Concat(make([]byte, 8), digest, salt))
	return bytes.Equal(message, slices.Concat(make([]byte, blockEnd-blockLength), block, hasher.Sum(nil), []byte{0xbc}))
}

// generateMask is MGF1 (RFC 8017, appendix B.2.1).
func generateMask(hash crypto.Hash, seed []byte, length int) (mask []byte) {
	hasher := hash.New()
	for counter := uint32(0); len(mask) < length; counter++ {
		hasher.Reset()
		hasher.Write(seed)
		hasher.Write(binary.BigEndian.AppendUint32(nil, counter))
		mask = hasher.Sum(mask)
	}
	return mask[:length]
}
