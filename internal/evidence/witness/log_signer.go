package witness

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"filippo.io/mldsa"
	cosignature "github.com/transparency-dev/formats/note"

	"navarretrust.example/tilelog/internal/format/ct"
)

const signatureTypeMLDSA44 = 0x06

// LogSigner adds the log's ML-DSA-44 signature, in the format of c2sp.org/tlog-cosignature,
// to checkpoints that leave the cluster. Its key is derived from the log key and the
// origin, so it needs no custody of its own and is no stronger than the log key.
type LogSigner struct {
	*ct.Signer
	// VerifierKey is the ML-DSA-44 key in the form that witnesses register.
	VerifierKey string

	subtreeSigner *cosignature.SubtreeSigner
}

// NewLogSigner returns the same key on every node.
func NewLogSigner(signer *ct.Signer) (*LogSigner, error) {
	seed := signer.ComputeMAC("ML-DSA-44 seed", nil)
	key, err := mldsa.NewPrivateKey(mldsa.MLDSA44(), seed)
	if err != nil {
		return nil, err
	}
	keyHash := sha256.Sum256(slices.Concat([]byte(signer.Origin), []byte{'\n', signatureTypeMLDSA44}, key.PublicKey().Bytes()))
	formatKey := func(content []byte) string {
		return fmt.Sprintf("%s+%x+%s", signer.Origin, keyHash[:4], base64.StdEncoding.EncodeToString(append([]byte{signatureTypeMLDSA44}, content...)))
	}
	subtreeSigner, err := cosignature.NewMLDSASigner("PRIVATE+KEY+" + formatKey(seed))
	return &LogSigner{Signer: signer, VerifierKey: formatKey(key.PublicKey().Bytes()), subtreeSigner: subtreeSigner}, err
}

// AddSignature uses the checkpoint's own timestamp, because a later one would state that
// the tree had not grown by then.
func (s *LogSigner) AddSignature(checkpoint ct.Checkpoint) (ct.Checkpoint, error) {
	signature, err := s.subtreeSigner.SignSubtree(uint64(checkpoint.Timestamp.Time().Unix()), s.Origin, 0, uint64(checkpoint.Size), checkpoint.Root[:])
	if err != nil {
		return ct.Checkpoint{}, fmt.Errorf("ML-DSA-44 signature of shard %s: %w", s.Name, err)
	}
	encoded := base64.StdEncoding.EncodeToString(append(binary.BigEndian.AppendUint32(nil, s.subtreeSigner.KeyHash()), signature...))
	checkpoint.Note = fmt.Appendf(slices.Clip(checkpoint.Note), "— %s %s\n", s.Origin, encoded)
	return checkpoint, nil
}
