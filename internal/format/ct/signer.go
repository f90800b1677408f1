package ct

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

const algorithmECDSAWithSHA256 = 0x0403

// Signer holds a shard's private key. Signatures are deterministic (RFC 6979),
// so every node produces the same bytes for the same input.
type Signer struct {
	*Log
	privateKey *ecdsa.PrivateKey
	macKey     []byte
}

// NewSigner binds privateKey to a shard name and origin.
func NewSigner(name ShardName, origin string, privateKey *ecdsa.PrivateKey) (*Signer, error) {
	log, err := NewLog(name, origin, &privateKey.PublicKey)
	if err != nil {
		return nil, err
	}
	secret, err := privateKey.Bytes()
	if err != nil {
		return nil, fmt.Errorf("encode log key: %w", err)
	}
	macKey, err := hkdf.Key(sha256.New, secret, nil, "tilelog MAC key v1 "+origin, sha256.Size)
	if err != nil {
		return nil, fmt.Errorf("derive MAC key: %w", err)
	}
	return &Signer{Log: log, privateKey: privateKey, macKey: macKey}, nil
}

// SignReceipt returns the digitally-signed value of the SCT for leaf. The caller
// must know that a published checkpoint contains leaf at its assigned index.
func (s *Signer) SignReceipt(leaf Leaf) ([]byte, error) {
	// Version v1 and signature type certificate_timestamp are both zero.
	return s.signDigest(leaf.hashWithZeroPrefix(2))
}

// SignCheckpoint signs head, which must be committed in the lock.
func (s *Signer) SignCheckpoint(head TreeHead) (Checkpoint, error) {
	signature, err := s.signDigest(head.computeDigest())
	if err != nil {
		return Checkpoint{}, err
	}
	return s.formatCheckpoint(head, signature), nil
}

// ComputeMAC authenticates message under a key derived from the log key and the
// origin. domain separates message types and must not contain a zero byte.
func (s *Signer) ComputeMAC(domain string, message []byte) []byte {
	mac := hmac.New(sha256.New, s.macKey)
	mac.Write(append([]byte(domain), 0))
	mac.Write(message)
	return mac.Sum(nil)
}

func (s *Signer) signDigest(digest Hash) ([]byte, error) {
	// A nil random source selects RFC 6979.
	der, err := s.privateKey.Sign(nil, digest[:], crypto.SHA256)
	if err != nil {
		return nil, fmt.Errorf("sign with the key of shard %s: %w", s.Name, err)
	}
	return EncodeSignature(der), nil
}

// GetPrivateKey is for a faster signer of HashReceipts, which must give the signatures of SignReceipt.
func (s *Signer) GetPrivateKey() *ecdsa.PrivateKey { return s.privateKey }

// EncodeSignature returns the digitally-signed value of a DER signature by a log's key.
func EncodeSignature(der []byte) []byte {
	signature := binary.BigEndian.AppendUint16(make([]byte, 0, 4+len(der)), algorithmECDSAWithSHA256)
	signature = binary.BigEndian.AppendUint16(signature, uint16(len(der)))
	return append(signature, der...)
}
