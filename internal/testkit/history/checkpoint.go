package history

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	ct "github.com/google/certificate-transparency-go"
	cttls "github.com/google/certificate-transparency-go/tls"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
	"golang.org/x/mod/sumdb/note"
)

// signatureExtractor is a note.Verifier that decodes the log's
// RFC6962NoteSignature into head. It does not verify it, so that the caller can
// do that in parallel.
type signatureExtractor struct {
	origin string
	logID  []byte
	head   *ct.SignedTreeHead
}

func (extractor signatureExtractor) Name() string { return extractor.origin }

func (extractor signatureExtractor) KeyHash() uint32 {
	return binary.BigEndian.Uint32(Digest(slices.Concat([]byte(extractor.origin+"\n\x05"), extractor.logID)))
}

func (extractor signatureExtractor) Verify(_, signature []byte) bool {
	input := cryptobyte.String(signature)
	return input.ReadUint64(&extractor.head.Timestamp) && parseSignature(input, &extractor.head.TreeHeadSignature)
}

// parseSignature requires strict DER of an ECDSA signature, because ct.SignatureVerifier ignores trailing bytes.
func parseSignature(encoded []byte, signature *ct.DigitallySigned) bool {
	input := cryptobyte.String(encoded)
	var hash, algorithm uint8
	if !input.ReadUint8(&hash) || !input.ReadUint8(&algorithm) || !input.ReadUint16LengthPrefixed((*cryptobyte.String)(&signature.Signature)) || !input.Empty() {
		return false
	}
	signature.Algorithm = cttls.SignatureAndHashAlgorithm{Hash: cttls.HashAlgorithm(hash), Signature: cttls.SignatureAlgorithm(algorithm)}
	_, _, isPair := parseIntegerPair(signature.Signature)
	return signature.Algorithm.Signature != cttls.ECDSA || isPair
}

func parseIntegerPair(der cryptobyte.String) (r, s *big.Int, isParsed bool) {
	var pair cryptobyte.String
	r, s = new(big.Int), new(big.Int)
	return r, s, der.ReadASN1(&pair, asn1.SEQUENCE) && der.Empty() && pair.ReadASN1Integer(r) && pair.ReadASN1Integer(s) && pair.Empty() &&
		r.Sign() >= 0 && s.Sign() >= 0
}

// parseCheckpoint converts a checkpoint to a tree head whose signature is not yet verified.
func parseCheckpoint(checkpoint []byte, expectedOrigin string, logID []byte) (*ct.SignedTreeHead, error) {
	origin, tree, err := ParseTreeHead(checkpoint)
	if err != nil {
		return nil, err
	}
	if origin != expectedOrigin {
		return nil, fmt.Errorf("checkpoint origin is %q, expected %q", origin, expectedOrigin)
	}
	head := &ct.SignedTreeHead{TreeSize: uint64(tree.N), SHA256RootHash: ct.SHA256Hash(tree.Hash)}
	_, err = note.Open(checkpoint, note.VerifierList(signatureExtractor{origin, logID, head}))
	return head, err
}
