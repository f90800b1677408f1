package ring

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring/ringpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// An encoded header is a version byte, the message's length as a uint32, the message, and a MAC over all three.
const (
	formatVersion = 1
	prefixBytes   = 5
	macBytes      = sha256.Size
	headerDomain  = "ring header"
	// typicalHeaderBytes is what a search reads of each key. A longer header costs a second read.
	typicalHeaderBytes = 16 << 10
	maxHeaderBytes     = 4 << 20
)

var (
	errTruncated = errors.New("the object is truncated")
	// errNewerFormat is no evidence of a restore: the object is authentic, and must not be replaced.
	errNewerFormat = errors.New("a later release wrote the ring")
)

// reference identifies an object. The zero value is the parent of object 1.
type reference struct {
	number uint64
	hash   ct.Hash
}

// header is the parsed form of ringpb.Header, which documents the fields.
type header struct {
	reference
	ringID        protocol.RingID
	location      protocol.LocationDigest
	parentHash    ct.Hash
	anchor        reference
	serviceTime   time.Time
	epoch         protocol.Epoch
	head          protocol.Head
	frontier      []byte
	headNumber    uint64
	restriction   protocol.Restriction
	behindReason  string
	isOverridable bool
	coverage      coverage
}

func (h *header) isPlaceholder() bool { return h.number == 0 }

func (h *header) isChildOf(parent reference) bool {
	return h.number == parent.number+1 && h.parentHash == parent.hash
}

// encode also sets h.hash.
func (h *header) encode(signer *ct.Signer, nonce uint64) []byte {
	message := &ringpb.Header{
		Nonce: nonce, Number: h.number, RingId: uint64(h.ringID), LocationDigest: uint64(h.location), ParentHash: h.parentHash[:],
		AnchorNumber: h.anchor.number, AnchorHash: h.anchor.hash[:], ServiceTime: max(0, h.serviceTime.UnixMilli()), Epoch: h.epoch.Encode(),
		Head: h.head.Encoded, Frontier: h.frontier, HeadNumber: h.headNumber, BehindReason: []byte(h.behindReason), IsOverridable: h.isOverridable,
		CoveredSize: uint64(h.coverage.coveredSize), FirstEntry: uint64(h.coverage.firstEntry),
	}
	if h.restriction != (protocol.Restriction{}) {
		message.Restriction = protocol.EncodeRestriction(signer, h.restriction)
	}
	for _, extent := range h.coverage.extents {
		message.ExtentLengths = append(message.ExtentLengths, uint64(extent.End-extent.Start))
		message.ExtentDistances = append(message.ExtentDistances, h.number-extent.number)
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, prefixBytes), message)
	if err != nil {
		// Only invalid UTF-8 fails, and node names are validated ASCII.
		panic(fmt.Sprintf("encode the header of ring object %d: %v", h.number, err))
	}
	encoded[0] = formatVersion
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-prefixBytes))
	encoded = append(encoded, signer.ComputeMAC(headerDomain, encoded)...)
	h.hash = sha256.Sum256(encoded)
	return encoded
}

// getHeaderLength returns the length that the first bytes of an object state.
func getHeaderLength(content []byte) int {
	if len(content) < prefixBytes {
		return prefixBytes
	}
	return prefixBytes + int(binary.BigEndian.Uint32(content[1:])) + macBytes
}

// parseHeader authenticates the header at the start of content.
func parseHeader(signer *ct.Signer, content []byte) (*header, error) {
	length := getHeaderLength(content)
	if length > len(content) {
		return nil, errTruncated
	}
	macStart := length - macBytes
	if !hmac.Equal(content[macStart:length], signer.ComputeMAC(headerDomain, content[:macStart])) {
		return nil, errors.New("the header's MAC is wrong")
	}
	if content[0] != formatVersion {
		return nil, fmt.Errorf("%w: an object has format version %d, expected %d", errNewerFormat, content[0], formatVersion)
	}
	var message ringpb.Header
	if err := proto.Unmarshal(content[prefixBytes:macStart], &message); err != nil {
		return nil, err
	}
	if len(message.ParentHash) != ct.HashSize || len(message.AnchorHash) != ct.HashSize || len(message.ExtentLengths) != len(message.ExtentDistances) {
		return nil, errors.New("a field of the header has the wrong length")
	}
	head, err := protocol.ParseHead(message.Head)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNewerFormat, err)
	}
	if head.Exists() && !head.IsAuthentic(signer) {
		return nil, errors.New("the head's MAC is wrong")
	}
	return &header{
		reference: reference{message.Number, sha256.Sum256(content[:length])}, ringID: protocol.RingID(message.RingId),
		location: protocol.LocationDigest(message.LocationDigest), parentHash: ct.Hash(message.ParentHash),
		anchor: reference{message.AnchorNumber, ct.Hash(message.AnchorHash)}, serviceTime: time.UnixMilli(message.ServiceTime),
		epoch: protocol.ParseEpoch(message.Epoch), head: head, frontier: message.Frontier, headNumber: message.HeadNumber,
		restriction: protocol.ParseRestriction(message.Restriction), behindReason: string(message.BehindReason), isOverridable: message.IsOverridable,
		coverage: parseCoverage(&message),
	}, nil
}

func parseCoverage(message *ringpb.Header) coverage {
	c := coverage{coveredSize: ct.TreeSize(message.CoveredSize), firstEntry: ct.TreeSize(message.FirstEntry)}
	for i, length := range message.ExtentLengths {
		start := c.getEnd()
		c.extents = append(c.extents, Extent{Start: start, End: start + ct.TreeSize(length), number: message.Number - message.ExtentDistances[i]})
	}
	return c
}
