// Package fakelog is a minimal in-memory static-ct-api log for tests of the load
// generator and the checker. It takes its formats from certificate-transparency-go
// and shares no code with them or with the server.
package fakelog

import (
	"compress/gzip"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	ct "github.com/google/certificate-transparency-go"
	"github.com/google/certificate-transparency-go/tls"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// Origin is the first line of every checkpoint.
const Origin = "fake.example/log"

// Log is an http.Handler for both prefixes. Set its fault fields before serving.
type Log struct {
	// SkipDeduplication logs a resubmitted leaf again.
	SkipDeduplication bool
	// RandomizeSignatures makes the SCTs of one entry differ.
	RandomizeSignatures bool
	// SkipValidation accepts a leaf with an invalid signature.
	SkipValidation bool
	// OmitRoot leaves the root out of the stored chain.
	OmitRoot bool
	// ClockOffset is added to all timestamps.
	ClockOffset time.Duration

	key   *ecdsa.PrivateKey
	roots map[string][]byte // by subject

	mutex   sync.Mutex
	leaves  []ct.MerkleTreeLeaf
	entries [][]byte
	hashes  []tlog.Hash
	indexes map[[sha256.Size]byte]int
	issuers map[string][]byte
}

// New returns an empty log with a new key that accepts the given roots.
func New(rootsPEM []byte) *Log {
	roots := make(map[string][]byte)
	for block, rest := pem.Decode(rootsPEM); block != nil; block, rest = pem.Decode(rest) {
		roots[string(testutil.Must(x509.ParseCertificate(block.Bytes)).RawSubject)] = block.Bytes
	}
	return (&Log{key: testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), roots: roots}).Fork()
}

// Fork returns an empty log with the same key and roots.
func (log *Log) Fork() *Log {
	return &Log{key: log.key, roots: log.roots, indexes: make(map[[sha256.Size]byte]int), issuers: make(map[string][]byte)}
}

// PublicKey returns the log's SubjectPublicKeyInfo.
func (log *Log) PublicKey() []byte { return testutil.Must(x509.MarshalPKIXPublicKey(log.key.Public())) }

func (log *Log) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPost {
		if receipt, err := log.addChain(request); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else {
			_, _ = writer.Write(receipt)
		}
		return
	}
	switch content := log.readPath(request.URL.Path[1:]); {
	case content == nil:
		http.NotFound(writer, request)
	case strings.HasPrefix(request.URL.Path, "/tile/data/") && request.Header.Get("Accept-Encoding") == "gzip":
		writer.Header().Set("Content-Encoding", "gzip")
		compressor := testutil.Must(gzip.NewWriterLevel(writer, gzip.HuffmanOnly))
		_, _ = compressor.Write(content)
		_ = compressor.Close()
	default:
		_, _ = writer.Write(content)
	}
}

func (log *Log) addChain(request *http.Request) ([]byte, error) {
	var body ct.AddChainRequest
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil || len(body.Chain) < 2 {
		return nil, errors.New("expected a leaf and an intermediate")
	}
	certificates, err := x509.ParseCertificates(slices.Concat(body.Chain...))
	if err == nil && !log.SkipValidation {
		err = certificates[0].CheckSignatureFrom(certificates[1])
	}
	if err != nil {
		return nil, err
	}
	entryType, suffix := ct.X509LogEntryType, []byte{}
	if strings.HasSuffix(request.URL.Path, "/add-pre-chain") {
		entryType, suffix = ct.PrecertLogEntryType, testutil.Must(tls.Marshal(ct.ASN1Cert{Data: body.Chain[0]}))
	}
	leaf, err := ct.MerkleTreeLeafFromRawChain([]ct.ASN1Cert{{Data: body.Chain[0]}, {Data: body.Chain[1]}}, entryType, 0)
	if err != nil {
		return nil, err
	}
	issuers := append(slices.Clone(body.Chain[1:]), log.roots[string(certificates[len(certificates)-1].RawIssuer)])
	if log.OmitRoot {
		issuers = issuers[:1]
	}
	return log.SignReceipt(log.appendLeaf(*leaf, suffix, issuers))
}

// AppendCertificate logs arbitrary bytes as a certificate without a chain.
func (log *Log) AppendCertificate(der []byte) ct.MerkleTreeLeaf {
	return log.appendLeaf(*ct.CreateX509MerkleTreeLeaf(ct.ASN1Cert{Data: der}, 0), nil, nil)
}

// SignReceipt returns the JSON response for a logged leaf.
func (log *Log) SignReceipt(logged ct.MerkleTreeLeaf) ([]byte, error) {
	sct := ct.SignedCertificateTimestamp{Timestamp: logged.TimestampedEntry.Timestamp, Extensions: logged.TimestampedEntry.Extensions}
	logID := sha256.Sum256(log.PublicKey())
	return json.Marshal(ct.AddChainResponse{
		ID: logID[:], Timestamp: sct.Timestamp, Extensions: base64.StdEncoding.EncodeToString(sct.Extensions),
		Signature: log.signMessage(testutil.Must(ct.SerializeSCTSignatureInput(sct, ct.LogEntry{Leaf: logged}))),
	})
}

func (log *Log) appendLeaf(leaf ct.MerkleTreeLeaf, suffix []byte, issuers [][]byte) ct.MerkleTreeLeaf {
	key := sha256.Sum256(testutil.Must(tls.Marshal(leaf)))
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if index, found := log.indexes[key]; found && !log.SkipDeduplication {
		return log.leaves[index]
	}
	index := len(log.leaves)
	leaf.TimestampedEntry.Timestamp = log.readClock()
	leaf.TimestampedEntry.Extensions = binary.BigEndian.AppendUint64(nil, 5<<40|uint64(index))
	suffix = binary.BigEndian.AppendUint16(suffix, uint16(len(issuers)*sha256.Size))
	for _, issuer := range issuers {
		fingerprint := sha256.Sum256(issuer)
		log.issuers[fmt.Sprintf("issuer/%x", fingerprint)] = issuer
		suffix = append(suffix, fingerprint[:]...)
	}
	encoded := testutil.Must(tls.Marshal(leaf))
	log.hashes = append(log.hashes, testutil.Must(tlog.StoredHashes(int64(index), encoded, tlog.HashReaderFunc(log.readHashes)))...)
	log.entries = append(log.entries, slices.Concat(encoded[2:], suffix))
	log.leaves, log.indexes[key] = append(log.leaves, leaf), index
	return leaf
}

func (log *Log) readPath(path string) []byte {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if path == "checkpoint" {
		return log.signCheckpoint()
	}
	tile, err := tlog.ParseTilePath("tile/8/" + strings.TrimPrefix(path, "tile/"))
	start := int(tile.N) * 256
	switch {
	case err != nil:
		return log.issuers[path]
	case (start+tile.W)<<(8*max(tile.L, 0)) > len(log.entries):
		return nil
	case tile.L < 0:
		return slices.Concat(log.entries[start : start+tile.W]...)
	default:
		return testutil.Must(tlog.ReadTileData(tile, tlog.HashReaderFunc(log.readHashes)))
	}
}

func (log *Log) signCheckpoint() []byte {
	size := len(log.entries)
	root := testutil.Must(tlog.TreeHash(int64(size), tlog.HashReaderFunc(log.readHashes)))
	head := ct.SignedTreeHead{TreeSize: uint64(size), Timestamp: log.readClock(), SHA256RootHash: ct.SHA256Hash(root)}
	logID := sha256.Sum256(log.PublicKey())
	keyHash := sha256.Sum256(append([]byte(Origin+"\n\x05"), logID[:]...))
	signature := append(binary.BigEndian.AppendUint64(keyHash[:4], head.Timestamp), log.signMessage(testutil.Must(ct.SerializeSTHSignatureInput(head)))...)
	return fmt.Appendf(nil, "%s\n%d\n%s\n\n— %[1]s %[4]s\n", Origin, size, root, base64.StdEncoding.EncodeToString(signature))
}

func (log *Log) signMessage(message []byte) []byte {
	random, digest := rand.Reader, sha256.Sum256(message)
	if !log.RandomizeSignatures {
		random = nil
	}
	signature := testutil.Must(log.key.Sign(random, digest[:], crypto.SHA256))
	return append([]byte{4, 3, 0, byte(len(signature))}, signature...)
}

func (log *Log) readClock() uint64 { return uint64(time.Now().Add(log.ClockOffset).UnixMilli()) }

func (log *Log) readHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, log.hashes[index])
	}
	return hashes, nil
}
