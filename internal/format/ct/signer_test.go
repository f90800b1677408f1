package ct_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"testing"

	ctgo "github.com/google/certificate-transparency-go"
	cttls "github.com/google/certificate-transparency-go/tls"
	formatslog "github.com/transparency-dev/formats/log"
	formatsnote "github.com/transparency-dev/formats/note"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const testOrigin = "log.example/2027h1"

var sampleHead = ct.TreeHead{Size: 65_537, Root: ct.Hash{1, 2, 3}, Timestamp: 1_800_000_000_123}

func newTestSigner(seed byte, origin string) *ct.Signer {
	key := testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{seed}, 32)))
	return testutil.Must(ct.NewSigner("2027h1", origin, key))
}

func TestReceiptVerifiesWithReferenceClient(t *testing.T) {
	signer := newTestSigner(1, testOrigin)
	if expected := sha256.Sum256(testutil.Must(x509.MarshalPKIXPublicKey(signer.PublicKey))); signer.ID != expected {
		t.Fatalf("log ID is %x, expected %x", signer.ID, expected)
	}
	verifier := testutil.Must(ctgo.NewSignatureVerifier(signer.PublicKey))
	for _, entry := range sampleEntries {
		leaf := encodeLeaf(entry, 0x0102030405, 1234)
		signature := testutil.Must(signer.SignReceipt(leaf))
		sct := ctgo.SignedCertificateTimestamp{Timestamp: 1234, Extensions: []byte{0, 0, 5, 1, 2, 3, 4, 5}}
		if rest := testutil.Must(cttls.Unmarshal(signature, &sct.Signature)); len(rest) > 0 || !bytes.Equal(leaf.Extensions(), sct.Extensions) {
			t.Fatalf("%d bytes after the signature; extensions are %x, expected %x", len(rest), leaf.Extensions(), sct.Extensions)
		}
		timestamped := &ctgo.TimestampedEntry{X509Entry: &ctgo.ASN1Cert{Data: entry.Certificate}}
		if entry.IsPrecertificate {
			timestamped = &ctgo.TimestampedEntry{
				EntryType:    ctgo.PrecertLogEntryType,
				PrecertEntry: &ctgo.PreCert{IssuerKeyHash: entry.IssuerKeyHash, TBSCertificate: entry.Certificate},
			}
		}
		if err := verifier.VerifySCTSignature(sct, ctgo.LogEntry{Leaf: ctgo.MerkleTreeLeaf{TimestampedEntry: timestamped}}); err != nil {
			t.Error(err)
		}
		if !bytes.Equal(signature, testutil.Must(newTestSigner(1, testOrigin).SignReceipt(leaf))) {
			t.Error("two signers with the same key produced different receipts")
		}
	}
}

func TestCheckpointVerifiesWithReferenceClient(t *testing.T) {
	signer := newTestSigner(1, testOrigin)
	verifier := testutil.Must(formatsnote.NewRFC6962Verifier(testutil.Must(formatsnote.RFC6962VerifierString(testOrigin, signer.PublicKey))))
	for _, head := range []ct.TreeHead{{Root: sha256.Sum256(nil), Timestamp: 1}, sampleHead} {
		parsed, _, signedNote, err := formatslog.ParseCheckpoint(testutil.Must(signer.SignCheckpoint(head)).Note, testOrigin, verifier)
		if err != nil {
			t.Fatal(err)
		}
		// RFC6962STHTimestamp of formats v0.1.1 takes milliseconds for microseconds.
		signature := testutil.Must(base64.StdEncoding.DecodeString(signedNote.Sigs[0].Base64))
		timestamp := ct.Timestamp(binary.BigEndian.Uint64(signature[4:]))
		if actual := (ct.TreeHead{Size: ct.TreeSize(parsed.Size), Root: ct.Hash(parsed.Hash), Timestamp: timestamp}); actual != head {
			t.Errorf("tree head is %+v, expected %+v", actual, head)
		}
	}
}

func TestVerifyCheckpoint(t *testing.T) {
	signer := newTestSigner(1, testOrigin)
	signedNote := testutil.Must(signer.SignCheckpoint(sampleHead)).Note
	for _, suffix := range []string{"", "— witness.example AAAAAAAAAAAA\n"} {
		if checkpoint, err := signer.VerifyCheckpoint([]byte(string(signedNote) + suffix)); err != nil || checkpoint.TreeHead != sampleHead {
			t.Errorf("suffix %q: tree head is %+v, error %v", suffix, checkpoint.TreeHead, err)
		}
	}
	for name, other := range map[string]*ct.Signer{"key": newTestSigner(2, testOrigin), "origin": newTestSigner(1, "other.example")} {
		if _, err := other.VerifyCheckpoint(signedNote); err == nil {
			t.Errorf("a log with another %s accepted the checkpoint", name)
		}
	}
	for bit := range 8 * len(signedNote) {
		modified := bytes.Clone(signedNote)
		modified[bit/8] ^= 1 << (bit % 8)
		// The last base64 character of the signature can have unused bits.
		isLastCharacter := bit/8 == len(bytes.TrimRight(signedNote, "=\n"))-1
		if _, err := signer.VerifyCheckpoint(modified); err == nil && !isLastCharacter {
			t.Errorf("checkpoint was accepted with bit %d flipped", bit)
		}
	}
}

func TestMACDependsOnEveryInput(t *testing.T) {
	expected := newTestSigner(1, testOrigin).ComputeMAC("ab", []byte("c"))
	for input, mac := range map[string][]byte{
		"":         newTestSigner(1, testOrigin).ComputeMAC("ab", []byte("c")),
		"key":      newTestSigner(2, testOrigin).ComputeMAC("ab", []byte("c")),
		"origin":   newTestSigner(1, "other.example").ComputeMAC("ab", []byte("c")),
		"domain":   newTestSigner(1, testOrigin).ComputeMAC("ax", []byte("c")),
		"message":  newTestSigner(1, testOrigin).ComputeMAC("ab", []byte("x")),
		"boundary": newTestSigner(1, testOrigin).ComputeMAC("a", []byte("bc")),
	} {
		if isEqual := bytes.Equal(mac, expected); isEqual != (input == "") {
			t.Errorf("changed input %q: MAC is equal: %t", input, isEqual)
		}
	}
}

func TestNewLogRejectsInvalidIdentity(t *testing.T) {
	for _, origin := range []string{"", "a b", "a+b", "a\nb", "é"} {
		if _, err := ct.NewLog("shard", origin, newTestSigner(1, testOrigin).PublicKey); err == nil {
			t.Errorf("origin %q was accepted", origin)
		}
	}
	if _, err := ct.NewSigner("shard", testOrigin, testutil.Must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader))); err == nil {
		t.Error("a P-384 key was accepted")
	}
}

func FuzzVerifyCheckpoint(f *testing.F) {
	signer := newTestSigner(1, testOrigin)
	f.Add(testutil.Must(signer.SignCheckpoint(sampleHead)).Note)
	f.Fuzz(func(t *testing.T, signedNote []byte) {
		if checkpoint, err := signer.VerifyCheckpoint(signedNote); err == nil && checkpoint.TreeHead != sampleHead {
			t.Fatalf("accepted the unsigned tree head %+v", checkpoint.TreeHead)
		}
	})
}

func BenchmarkSignReceipt(b *testing.B) {
	signer, leaf := newTestSigner(1, testOrigin), encodeLeaf(ct.Entry{Certificate: make([]byte, 1000)}, 0, 0)
	b.ReportAllocs()
	for index := ct.LeafIndex(0); b.Loop(); index++ {
		leaf.Assign(index, 1)
		testutil.Must(signer.SignReceipt(leaf))
	}
}
