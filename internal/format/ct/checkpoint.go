package ct

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

// TreeHead is what a checkpoint's signature covers.
type TreeHead struct {
	Size      TreeSize
	Root      Hash
	Timestamp Timestamp
}

// Checkpoint is a signed tree head. Timestamps order a shard's checkpoints.
type Checkpoint struct {
	TreeHead
	// Note is the signed note, as served. It is nil in the zero Checkpoint.
	Note []byte
}

// computeDigest hashes the RFC 6962 TreeHeadSignature input.
func (h TreeHead) computeDigest() Hash {
	const version, signatureTypeTreeHash = 0, 1
	input := []byte{version, signatureTypeTreeHash}
	input = binary.BigEndian.AppendUint64(input, uint64(h.Timestamp))
	input = binary.BigEndian.AppendUint64(input, uint64(h.Size))
	return sha256.Sum256(append(input, h.Root[:]...))
}

func (l *Log) formatNoteText(head TreeHead) string {
	return fmt.Sprintf("%s\n%d\n%s\n", l.Origin, head.Size, head.Root)
}

func (l *Log) computeNoteKeyHash() uint32 {
	hash := sha256.Sum256(slices.Concat([]byte(l.Origin), []byte{'\n', signatureTypeRFC6962}, l.ID[:]))
	return binary.BigEndian.Uint32(hash[:])
}

func (l *Log) formatCheckpoint(head TreeHead, digitallySigned []byte) Checkpoint {
	signature := binary.BigEndian.AppendUint32(nil, l.computeNoteKeyHash())
	signature = binary.BigEndian.AppendUint64(signature, uint64(head.Timestamp))
	encoded := base64.StdEncoding.EncodeToString(append(signature, digitallySigned...))
	return Checkpoint{TreeHead: head, Note: fmt.Appendf(nil, "%s\n— %s %s\n", l.formatNoteText(head), l.Origin, encoded)}
}

// OpenNote is note.Open for one key. It also rejects base64 with nonzero padding bits, by
// which anyone could derive further valid encodings of a note.
func OpenNote(signedNote []byte, verifier note.Verifier) (*note.Note, error) {
	opened, err := note.Open(signedNote, note.VerifierList(verifier))
	if err != nil {
		return nil, err
	}
	// The lines are read again because opened omits repeated signatures.
	for line := range strings.Lines(string(signedNote[len(opened.Text)+1:])) {
		if _, err := base64.StdEncoding.Strict().DecodeString(line[strings.LastIndexByte(line, ' ')+1:]); err != nil {
			return nil, fmt.Errorf("a signature is not canonical base64: %w", err)
		}
	}
	return opened, nil
}

// VerifyCheckpoint parses a signed note and verifies the log's signature.
// Signatures by other keys are ignored.
func (l *Log) VerifyCheckpoint(signedNote []byte) (Checkpoint, error) {
	verifier := &noteVerifier{log: l}
	if _, err := OpenNote(signedNote, verifier); err != nil {
		return Checkpoint{}, fmt.Errorf("checkpoint of %s: %w", l.Origin, err)
	}
	return Checkpoint{TreeHead: verifier.head, Note: signedNote}, nil
}

// RemoveOtherSignatures returns a result of VerifyCheckpoint with only the log's RFC 6962 signature.
func (l *Log) RemoveOtherSignatures(checkpoint Checkpoint) Checkpoint {
	verifier := &noteVerifier{log: l}
	_, _ = OpenNote(checkpoint.Note, verifier) // The note is verified.
	return l.formatCheckpoint(verifier.head, verifier.digitallySigned)
}

// noteVerifier is a note.Verifier that retains what it verified.
type noteVerifier struct {
	log             *Log
	head            TreeHead
	digitallySigned []byte
}

func (v *noteVerifier) Name() string    { return v.log.Origin }
func (v *noteVerifier) KeyHash() uint32 { return v.log.computeNoteKeyHash() }

func (v *noteVerifier) Verify(text, signature []byte) bool {
	lines := strings.SplitN(string(text), "\n", 4)
	if len(lines) != 4 {
		return false
	}
	size, sizeErr := strconv.ParseUint(lines[1], 10, 63)
	root, rootErr := tlog.ParseHash(lines[2])
	input := cryptobyte.String(signature)
	var timestamp uint64
	if sizeErr != nil || rootErr != nil || !input.ReadUint64(&timestamp) {
		return false
	}
	v.head = TreeHead{Size: TreeSize(size), Root: root, Timestamp: Timestamp(timestamp)}
	v.digitallySigned = input
	return string(text) == v.log.formatNoteText(v.head) && v.log.verifyDigest(v.head.computeDigest(), input)
}
