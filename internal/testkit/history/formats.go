package history

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"
)

// The tile geometry of static-ct-api.
const (
	TileHeight = 8
	TileWidth  = 1 << TileHeight
	// DataLevel is tlog's level number for data tiles.
	DataLevel = -1
	// maxTreeSize follows from the 40-bit leaf_index extension.
	maxTreeSize = 1 << 40
	maxLevel    = 5
)

// FormatTilePath returns a tile's path under the monitoring prefix.
func FormatTilePath(tile tlog.Tile) string {
	return strings.Replace(tile.Path(), "tile/8/", "tile/", 1)
}

// parseTilePath also returns the smallest tree size that contains the tile.
func parseTilePath(path string) (tlog.Tile, int64, error) {
	tile, err := tlog.ParseTilePath(strings.Replace(path, "tile/", "tile/8/", 1))
	if err != nil {
		return tile, 0, err
	}
	shift := TileHeight * max(tile.L, 0)
	if tile.L > maxLevel || tile.N > maxTreeSize>>shift {
		return tile, 0, fmt.Errorf("tile path %q is beyond the maximum tree size", path)
	}
	return tile, (tile.N*TileWidth + int64(tile.W)) << shift, nil
}

// ParseTreeHead returns a checkpoint's origin and tree without verifying it.
func ParseTreeHead(checkpoint []byte) (origin string, tree tlog.Tree, err error) {
	lines := strings.SplitN(string(checkpoint), "\n", 5)
	if len(lines) != 5 || lines[3] != "" {
		return "", tree, errors.New("checkpoint text does not have exactly three lines")
	}
	size, err := strconv.ParseUint(lines[1], 10, 41)
	if err != nil {
		return "", tree, fmt.Errorf("checkpoint size: %w", err)
	}
	root, err := tlog.ParseHash(lines[2])
	return lines[0], tlog.Tree{N: int64(size), Hash: root}, err
}

// DigestEntry returns two SHA-256 digests that together cover a TileLeaf except
// for its timestamp and extensions: key covers entry_type and signed_entry, and
// chainDigest covers pre_certificate and certificate_chain. loggedTBS is nil for
// a certificate, and fingerprints are concatenated.
func DigestEntry(leaf, loggedTBS, issuerKeyHash, fingerprints []byte) (key, chainDigest []byte) {
	digests := make([]byte, 0, 2*sha256.Size)
	hash := sha256.New()
	prefix := make([]byte, 3)
	writeVector := func(lengthBytes int, content []byte) {
		prefix[0], prefix[1], prefix[2] = byte(len(content)>>16), byte(len(content)>>8), byte(len(content))
		hash.Write(prefix[len(prefix)-lengthBytes:])
		hash.Write(content)
	}
	if loggedTBS == nil {
		hash.Write([]byte{0, 0})
		writeVector(3, leaf)
	} else {
		hash.Write([]byte{0, 1})
		hash.Write(issuerKeyHash)
		writeVector(3, loggedTBS)
	}
	digests = hash.Sum(digests)
	hash.Reset()
	if loggedTBS != nil {
		writeVector(3, leaf)
	}
	writeVector(2, fingerprints)
	digests = hash.Sum(digests)
	return digests[:sha256.Size:sha256.Size], digests[sha256.Size:]
}

// Digest returns the SHA-256 of content.
func Digest(content []byte) []byte {
	digest := sha256.Sum256(content)
	return digest[:]
}

// tileEntry is a parsed TileLeaf. Its slices alias the tile.
type tileEntry struct {
	timestamp uint64
	// timestamped is the TimestampedEntry; unsigned is the input of DigestEntry's chainDigest.
	timestamped, unsigned    []byte
	extensions, fingerprints cryptobyte.String
	// key is as DigestEntry's.
	key [sha256.Size]byte
	// endOffset is the length of the partial tile that ends with this entry.
	endOffset int
}

// appendMerkleLeaf appends the MerkleTreeLeaf, which is also the SCT's signature
// input: both prefix the TimestampedEntry with two zero bytes.
func (entry *tileEntry) appendMerkleLeaf(output []byte) []byte {
	return append(append(output, 0, 0), entry.timestamped...)
}

func parseDataTile(data []byte, width int) ([]tileEntry, error) {
	input := cryptobyte.String(data)
	getOffset := func() int { return len(data) - len(input) }
	entries := make([]tileEntry, width)
	for i := range entries {
		entry, start := &entries[i], getOffset()
		var entryType uint16
		var certificate cryptobyte.String
		ok := input.ReadUint64(&entry.timestamp) && input.ReadUint16(&entryType) &&
			(entryType == 0 || entryType == 1 && input.Skip(sha256.Size)) && input.ReadUint24LengthPrefixed(&certificate)
		signedEnd := getOffset()
		ok = ok && input.ReadUint16LengthPrefixed(&entry.extensions)
		timestampedEnd := getOffset()
		ok = ok && (entryType == 0 || input.ReadUint24LengthPrefixed(&certificate)) &&
			input.ReadUint16LengthPrefixed(&entry.fingerprints) && len(entry.fingerprints)%sha256.Size == 0
		if !ok {
			return nil, fmt.Errorf("entry %d at byte %d is malformed", i, start)
		}
		entry.endOffset = getOffset()
		entry.timestamped = data[start:timestampedEnd]
		entry.key = sha256.Sum256(data[start+8 : signedEnd])
		entry.unsigned = data[timestampedEnd:entry.endOffset]
	}
	if !input.Empty() {
		return nil, fmt.Errorf("%d bytes follow the %d expected entries", len(input), width)
	}
	return entries, nil
}

// parseLeafIndex finds the leaf_index extension.
func parseLeafIndex(extensions cryptobyte.String) (index int64, found bool) {
	var extensionType uint8
	var value cryptobyte.String
	for extensions.ReadUint8(&extensionType) && extensions.ReadUint16LengthPrefixed(&value) {
		if extensionType == 0 && len(value) == 5 {
			for _, octet := range value {
				index = index<<8 | int64(octet)
			}
			return index, true
		}
	}
	return 0, false
}
