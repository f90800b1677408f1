package history

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"time"

	ct "github.com/google/certificate-transparency-go"
	cttls "github.com/google/certificate-transparency-go/tls"
	"golang.org/x/mod/sumdb/tlog"
)

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

// source tells where and when a response was received.
type source struct {
	Endpoint  string
	UnixMicro int64
}

// claim is a response that the final tree must confirm.
type claim struct {
	Source source
	Kind   Kind
	// Size is the smallest tree size that can confirm the claim. The claim is
	// checked with the data tile that holds entry Size-1.
	Size int64
	// Content is a checkpoint, a tile's digest or a submission's key.
	Content     []byte
	Tile        tlog.Tile
	ChainDigest []byte
	Receipt     Receipt
}

var beyondTreeRules = map[Kind]Rule{KindSubmission: RuleReceiptInTree, KindCheckpoint: RuleConsistency, KindTile: RuleTileContent}

func (checker *treeChecker) addViolation(rule Rule, from source, format string, arguments ...any) {
	checker.result.addViolation(rule, "%s on %s at %s: %s", checker.log.Name, from.Endpoint,
		time.UnixMicro(from.UnixMicro).UTC().Format(timeLayout), fmt.Sprintf(format, arguments...))
}

// addRepeatableClaim is addClaim, unless it has queued an identical claim recently.
func (checker *treeChecker) addRepeatableClaim(c claim) error {
	identity := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %d %x %x %x %x", c.Kind, c.Size, c.Tile.L,
		c.Receipt.Timestamp, c.Content, c.ChainDigest, c.Receipt.Extensions, c.Receipt.Signature))
	if queued, _ := checker.recentClaims.ContainsOrAdd(identity, struct{}{}); queued && c.Size <= checker.size {
		return nil
	}
	return checker.addClaim(c)
}

// addClaim queues a claim. It is safe for concurrent use.
func (checker *treeChecker) addClaim(c claim) error {
	if c.Size > checker.size {
		checker.addViolation(beyondTreeRules[c.Kind], c.Source, "response requires size %d, but the final tree has size %d", c.Size, checker.size)
		return nil
	}
	return checker.claims.addItem(getTileIndex(c.Size)/tilesPerPartition, c)
}

// addCheckpoint queues a checkpoint and returns its head, or nil if it is malformed.
func (checker *treeChecker) addCheckpoint(checkpoint []byte, from source) (*ct.SignedTreeHead, error) {
	head, err := parseCheckpoint(checkpoint, checker.log.Origin, checker.logID)
	if err != nil {
		checker.addViolation(RuleCheckpointFormat, from, "%v", err)
		return nil, nil
	}
	return head, checker.addRepeatableClaim(claim{Source: from, Kind: KindCheckpoint, Size: int64(head.TreeSize), Content: checkpoint})
}

// getTileIndex returns the index of the last data tile of a tree, or 0 if it is empty.
func getTileIndex(size int64) int64 { return max(size-1, 0) / TileWidth }

// finalTile is one data tile of the final tree, with which claims are checked.
type finalTile struct {
	*treeChecker
	data    []byte
	entries []tileEntry
	// hashes is the level 0 tile, computed from entries.
	hashes []byte
	// signatures holds the first receipt signature seen for each entry.
	signatures [TileWidth][]byte
	// merkleLeaf is a reused buffer.
	merkleLeaf []byte
}

func (tile *finalTile) checkClaim(c *claim) {
	switch c.Kind {
	case KindSubmission:
		tile.checkReceipt(c)
	case KindCheckpoint:
		tile.checkCheckpoint(c)
	default:
		if expected := Digest(tile.getContent(c.Tile)); !bytes.Equal(c.Content, expected) {
			tile.addViolation(RuleTileContent, c.Source, "%s has SHA-256 %x, but %x in the final tree", FormatTilePath(c.Tile), c.Content, expected)
		}
	}
}

func (tile *finalTile) checkReceipt(c *claim) {
	index := c.Size - 1
	entry := &tile.entries[index%TileWidth]
	if key := entry.key[:]; !bytes.Equal(key, c.Content) || entry.timestamp != c.Receipt.Timestamp ||
		!bytes.Equal(entry.extensions, c.Receipt.Extensions) {
		tile.addViolation(RuleReceiptInTree, c.Source, "receipt for index %d has key %x and timestamp %d, but the entry has %x and %d",
			index, c.Content, c.Receipt.Timestamp, key, entry.timestamp)
		return
	}
	if !bytes.Equal(Digest(entry.unsigned), c.ChainDigest) {
		tile.addViolation(RuleChain, c.Source, "entry %d does not hold the submitted precertificate and chain fingerprints", index)
	}
	switch first := &tile.signatures[index%TileWidth]; {
	case *first == nil:
		*first = c.Receipt.Signature
	case bytes.Equal(*first, c.Receipt.Signature):
		return
	default:
		tile.addViolation(RuleIdenticalReceipt, c.Source, "two receipts for index %d have different signatures", index)
	}
	var signature ct.DigitallySigned
	tile.merkleLeaf = entry.appendMerkleLeaf(tile.merkleLeaf[:0])
	if !parseSignature(c.Receipt.Signature, &signature) || !tile.fixedKey.acceptsSignature(tile.merkleLeaf, &signature) &&
		tile.verifier.VerifySignature(tile.merkleLeaf, cttls.DigitallySigned(signature)) != nil {
		tile.addViolation(RuleReceiptSignature, c.Source, "receipt for index %d has an invalid signature", index)
	}
}

func (tile *finalTile) checkCheckpoint(c *claim) {
	head, err := parseCheckpoint(c.Content, tile.log.Origin, tile.logID)
	if err == nil {
		err = tile.verifier.VerifySTHSignature(*head)
	}
	if err != nil {
		tile.addViolation(RuleCheckpointFormat, c.Source, "checkpoint of size %d: %v", c.Size, err)
		return
	}
	if root, err := tlog.TreeHash(c.Size, tile); err != nil || root != tlog.Hash(head.SHA256RootHash) {
		tile.addViolation(RuleConsistency, c.Source, "checkpoint of size %d has root %s, but the final tree's prefix has %s",
			c.Size, tlog.Hash(head.SHA256RootHash), root)
	}
	if c.Size > 0 && head.Timestamp < tile.entries[(c.Size-1)%TileWidth].timestamp {
		tile.addViolation(RuleTimestamp, c.Source, "checkpoint of size %d has timestamp %d, older than its last entry", c.Size, head.Timestamp)
	}
}

// getContent returns a prefix of this data tile or of its hash tile, or any tile of a higher level.
func (tile *finalTile) getContent(position tlog.Tile) []byte {
	switch position.L {
	case DataLevel:
		return tile.data[:tile.entries[position.W-1].endOffset]
	case 0:
		return tile.hashes[:position.W*tlog.HashSize]
	default:
		return tile.getUpperTile(position)
	}
}

// ReadHashes implements tlog.HashReader for the roots of trees that end in this tile.
func (tile *finalTile) ReadHashes(indexes []int64) (hashes []tlog.Hash, err error) {
	hashes = make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		position := tlog.TileForIndex(TileHeight, index)
		if hashes[i], err = tlog.HashFromTile(position, tile.getContent(position), index); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}
