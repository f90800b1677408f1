// Package ct implements the formats of c2sp.org/static-ct-api and RFC 6962:
// entries, tiles, receipts (SCTs) and checkpoints. It performs no I/O.
package ct

import (
	"crypto/sha256"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

type (
	// ShardName is the first path element of a shard's URLs, such as "2027h1".
	ShardName string
	// LogID is the SHA-256 hash of a shard's SubjectPublicKeyInfo.
	LogID [sha256.Size]byte
	// TreeSize is a number of entries.
	TreeSize uint64
	// LeafIndex is the zero-based index of an entry.
	LeafIndex uint64
	// SegmentIndex numbers the runs of SegmentSize entries.
	SegmentIndex uint64
	// Timestamp is a number of milliseconds since the Unix epoch.
	Timestamp uint64
	// Hash is a Merkle tree hash.
	Hash = tlog.Hash
	// Fingerprint is the SHA-256 hash of an issuer's DER encoding.
	Fingerprint [sha256.Size]byte
	// DedupKey identifies a submission regardless of its chain. See Leaf.Key.
	DedupKey [sha256.Size]byte
)

const (
	// HashSize is the length of a Hash in bytes.
	HashSize = tlog.HashSize
	// TileHeight is the number of tree levels that a tile spans.
	TileHeight = 8
	// TileWidth is the number of hashes or entries in a full tile.
	TileWidth = 1 << TileHeight
	// SegmentSize is the number of entries below one full level 1 tile.
	SegmentSize = TileWidth * TileWidth
	// MaxTreeSize follows from the 40 bits of the leaf_index extension.
	MaxTreeSize = 1 << 40
)

// NewTimestamp truncates instant to milliseconds.
func NewTimestamp(instant time.Time) Timestamp { return Timestamp(instant.UnixMilli()) }

// Time converts the timestamp to a time.Time.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t)) }

// Segment returns the segment that holds the entry.
func (i LeafIndex) Segment() SegmentIndex { return SegmentIndex(i / SegmentSize) }

// Start returns the index of the segment's first entry.
func (s SegmentIndex) Start() LeafIndex { return LeafIndex(s * SegmentSize) }

// End returns the smallest tree size that contains the whole segment.
func (s SegmentIndex) End() TreeSize { return TreeSize((s + 1) * SegmentSize) }

// Issuer is a CA certificate of an accepted chain.
type Issuer struct {
	Fingerprint Fingerprint
	DER         []byte
}

// NewIssuer computes the fingerprint of der, which it does not copy.
func NewIssuer(der []byte) Issuer { return Issuer{Fingerprint: sha256.Sum256(der), DER: der} }

// KeyRecord is what deduplication needs to know about one entry. Its index
// follows from its position in a sequence.
type KeyRecord struct {
	Key       DedupKey
	Timestamp Timestamp
}
