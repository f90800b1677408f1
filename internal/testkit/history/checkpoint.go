package history

import (
	"encoding/binary"
	"fmt"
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
	rest, err := cttls.Unmarshal(encoded, signature)
	return err == nil && len(rest) == 0 && (signature.Algorithm.Signature != cttls.ECDSA || isIntegerPair(signature.Signature))
}

func isIntegerPair(der cryptobyte.String) bool {
	var pair cryptobyte.String
	var r, s []byte
	return der.ReadASN1(&pair, asn1.SEQUENCE) && der.Empty() && pair.ReadASN1Integer(&r) && pair.ReadASN1Integer(&s) && pair.Empty()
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
