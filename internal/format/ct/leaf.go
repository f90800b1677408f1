package ct

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"golang.org/x/crypto/cryptobyte"
)

const (
	entryTypeCertificate    = 0
	entryTypePrecertificate = 1

	timestampLength = 8
	indexLength     = 5
	// indexExtensionHeader is the length of CtExtensions, followed by the type
	// and length of its only extension, leaf_index.
	indexExtensionHeader = "\x00\x08\x00\x00\x05"
	extensionsLength     = 8
)

// ErrMalformedLeaf reports bytes that are not a TileLeaf.
var ErrMalformedLeaf = errors.New("malformed TileLeaf")

// Entry is the content of a log entry, without its index and timestamp.
type Entry struct {
	IsPrecertificate bool
	// Certificate is the DER certificate, or the poison-free TBSCertificate of
	// a precertificate.
	Certificate []byte
	// IssuerKeyHash and Precertificate are set for precertificates only.
	IssuerKeyHash  [sha256.Size]byte
	Precertificate []byte
	// Chain lists the issuers from the leaf's issuer to the root.
	Chain []Fingerprint
}

// Encode serializes the entry with index and timestamp zero; see Leaf.Assign.
// It fails if a field exceeds its length prefix.
func (e *Entry) Encode() (Leaf, error) {
	const fixedLength = 64
	builder := cryptobyte.NewBuilder(make([]byte, timestampLength,
		fixedLength+len(e.Certificate)+len(e.Precertificate)+len(e.Chain)*sha256.Size))
	addCertificate := func(der []byte) {
		builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(der) })
	}
	if e.IsPrecertificate {
		builder.AddUint16(entryTypePrecertificate)
		builder.AddBytes(e.IssuerKeyHash[:])
	} else {
		builder.AddUint16(entryTypeCertificate)
	}
	addCertificate(e.Certificate)
	builder.AddBytes([]byte(indexExtensionHeader + "\x00\x00\x00\x00\x00"))
	if e.IsPrecertificate {
		addCertificate(e.Precertificate)
	}
	builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) {
		for i := range e.Chain {
			child.AddBytes(e.Chain[i][:])
		}
	})
	encoded, err := builder.Bytes()
	if err != nil {
		return Leaf{}, fmt.Errorf("encode TileLeaf: %w", err)
	}
	leaf, _, err := CutLeaf(encoded)
	return leaf, err
}

// Leaf is a view of one well-formed, serialized TileLeaf. Entries stay in this
// form from submission to storage, so that no hop encodes them again.
type Leaf struct {
	encoded []byte
	// encoded[:entryEnd] is the TimestampedEntry, and encoded[chainStart:] the
	// fingerprints.
	entryEnd, chainStart int
}

// CutLeaf parses the first TileLeaf of data. Both results alias data.
func CutLeaf(data []byte) (leaf Leaf, rest []byte, err error) {
	input := cryptobyte.String(data)
	var entryType uint16
	var field cryptobyte.String
	if !input.Skip(timestampLength) || !input.ReadUint16(&entryType) {
		return Leaf{}, nil, fmt.Errorf("%w: truncated header", ErrMalformedLeaf)
	}
	if entryType > entryTypePrecertificate {
		return Leaf{}, nil, fmt.Errorf("%w: unknown entry_type %d", ErrMalformedLeaf, entryType)
	}
	isPrecertificate := entryType == entryTypePrecertificate
	if isPrecertificate && !input.Skip(sha256.Size) || !input.ReadUint24LengthPrefixed(&field) {
		return Leaf{}, nil, fmt.Errorf("%w: truncated signed_entry", ErrMalformedLeaf)
	}
	var header []byte
	if !input.ReadBytes(&header, len(indexExtensionHeader)) || string(header) != indexExtensionHeader || !input.Skip(indexLength) {
		return Leaf{}, nil, fmt.Errorf("%w: extensions are not exactly one leaf_index", ErrMalformedLeaf)
	}
	entryEnd := len(data) - len(input)
	if isPrecertificate && !input.ReadUint24LengthPrefixed(&field) {
		return Leaf{}, nil, fmt.Errorf("%w: truncated pre_certificate", ErrMalformedLeaf)
	}
	if !input.ReadUint16LengthPrefixed(&field) || len(field)%sha256.Size != 0 {
		return Leaf{}, nil, fmt.Errorf("%w: truncated certificate_chain", ErrMalformedLeaf)
	}
	end := len(data) - len(input)
	return Leaf{encoded: data[:end:end], entryEnd: entryEnd, chainStart: end - len(field)}, input, nil
}

// ParseLeaves parses a concatenation of TileLeaf values, such as a data tile.
func ParseLeaves(data []byte) ([]Leaf, error) {
	var leaves []Leaf
	for len(data) > 0 {
		leaf, rest, err := CutLeaf(data)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", len(leaves), err)
		}
		leaves, data = append(leaves, leaf), rest
	}
	return leaves, nil
}

// Bytes returns the serialized leaf without copying it.
func (l Leaf) Bytes() []byte { return l.encoded }

// CopyTo appends the leaf to buffer and returns a view of the copy with the
// extended buffer.
func (l Leaf) CopyTo(buffer []byte) (Leaf, []byte) {
	buffer = append(buffer, l.encoded...)
	l.encoded = buffer[len(buffer)-len(l.encoded):]
	return l, buffer
}

// Assign overwrites the index and timestamp in the underlying bytes.
func (l Leaf) Assign(index LeafIndex, timestamp Timestamp) {
	binary.BigEndian.PutUint64(l.encoded, uint64(timestamp))
	field := l.encoded[l.entryEnd-indexLength:]
	field[0] = byte(index >> 32)
	binary.BigEndian.PutUint32(field[1:], uint32(index))
}

// Index returns the value of the leaf_index extension.
func (l Leaf) Index() LeafIndex {
	return LeafIndex(binary.BigEndian.Uint64(l.Extensions()) % MaxTreeSize)
}

// Timestamp returns the entry's timestamp.
func (l Leaf) Timestamp() Timestamp { return Timestamp(binary.BigEndian.Uint64(l.encoded)) }

// Extensions returns the CtExtensions without their length prefix.
func (l Leaf) Extensions() []byte { return l.encoded[l.entryEnd-extensionsLength : l.entryEnd] }

// signedEntry returns entry_type followed by signed_entry.
func (l Leaf) signedEntry() []byte {
	return l.encoded[timestampLength : l.entryEnd-indexLength-len(indexExtensionHeader)]
}

// Key hashes the entry type with the certificate, or with the issuer key hash
// and TBSCertificate. It does not depend on the index, timestamp or chain.
func (l Leaf) Key() DedupKey { return sha256.Sum256(l.signedEntry()) }

// Hash returns the Merkle leaf hash. It covers neither the precertificate nor
// the chain.
func (l Leaf) Hash() Hash {
	// The leaf hash prefix, version v1 and leaf type timestamped_entry are all zero.
	return l.hashWithZeroPrefix(3)
}

func (l Leaf) hashWithZeroPrefix(prefixLength int) (hash Hash) {
	hasher := sha256.New()
	hasher.Write(hash[:prefixLength])
	hasher.Write(l.encoded[:l.entryEnd])
	hasher.Sum(hash[:0])
	return hash
}

// Fingerprints iterates over the chain, from the leaf's issuer to the root.
func (l Leaf) Fingerprints() iter.Seq[Fingerprint] {
	return func(yield func(Fingerprint) bool) {
		for rest := l.encoded[l.chainStart:]; len(rest) > 0; rest = rest[sha256.Size:] {
			if !yield(Fingerprint(rest)) {
				return
			}
		}
	}
}

// Entry decodes the leaf. The certificates alias the underlying bytes.
func (l Leaf) Entry() Entry {
	const typeLength, certificatePrefixLength, chainPrefixLength = 2, 3, 2
	signed := l.signedEntry()
	entry := Entry{IsPrecertificate: binary.BigEndian.Uint16(signed) == entryTypePrecertificate}
	signed = signed[typeLength:]
	if entry.IsPrecertificate {
		entry.IssuerKeyHash, signed = [sha256.Size]byte(signed), signed[sha256.Size:]
		entry.Precertificate = l.encoded[l.entryEnd+certificatePrefixLength : l.chainStart-chainPrefixLength]
	}
	entry.Certificate = signed[certificatePrefixLength:]
	for fingerprint := range l.Fingerprints() {
		entry.Chain = append(entry.Chain, fingerprint)
	}
	return entry
}

// EncodeMerkleTreeLeaf prefixes the TimestampedEntry with version v1 and leaf type
// timestamped_entry, which are both zero.
func (l Leaf) EncodeMerkleTreeLeaf() []byte { return append([]byte{0, 0}, l.encoded[:l.entryEnd]...) }
