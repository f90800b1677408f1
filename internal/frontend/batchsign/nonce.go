package batchsign

import "crypto/sha256"

// maxMessageBytes is the longest input of HMAC in deriveNonce.
const maxMessageBytes = 3*sha256.Size + 1

// deriveNonce returns the first candidate of RFC 6979, section 3.2. reducedDigest is bits2octets(h1).
func deriveNonce(secret *scalarBytes, reducedDigest []byte) scalarBytes {
	var key, value scalarBytes
	for i := range value {
		value[i] = 1
	}
	// These are steps d and e, and then f and g.
	for separator := range byte(2) {
		message := append(make([]byte, 0, maxMessageBytes), value[:]...)
		message = append(append(append(message, separator), secret[:]...), reducedDigest...)
		key = computeHMAC(&key, message)
		value = computeHMAC(&key, value[:])
	}
	return computeHMAC(&key, value[:])
}

// computeHMAC is HMAC-SHA-256. crypto/hmac would allocate 2 KB for the keys of one nonce.
func computeHMAC(key *scalarBytes, message []byte) scalarBytes {
	const innerPad, outerPad = 0x36, 0x5c
	var buffer [sha256.BlockSize + maxMessageBytes]byte
	paddedKey := buffer[:sha256.BlockSize]
	copy(paddedKey, key[:])
	for i := range paddedKey {
		paddedKey[i] ^= innerPad
	}
	inner := sha256.Sum256(append(paddedKey, message...))
	for i := range paddedKey {
		paddedKey[i] ^= innerPad ^ outerPad
	}
	return sha256.Sum256(append(paddedKey, inner[:]...))
}
