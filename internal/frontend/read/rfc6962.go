package read

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/segmentio/encoding/json"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// maxEntriesBytes ends a get-entries response early. It is twice that of an ordinary tile, before base64.
const maxEntriesBytes = 3 << 20

// The response bodies of RFC 6962, section 4.
type (
	sthResponse struct {
		TreeSize  ct.TreeSize  `json:"tree_size"`
		Timestamp ct.Timestamp `json:"timestamp"`
		Root      []byte       `json:"sha256_root_hash"`
		Signature []byte       `json:"tree_head_signature"`
	}
	consistencyResponse struct {
		Consistency [][]byte `json:"consistency"`
	}
	leafEntry struct {
		LeafInput []byte `json:"leaf_input"`
		ExtraData []byte `json:"extra_data"`
	}
	entriesResponse struct {
		Entries []leafEntry `json:"entries"`
	}
	entryAndProofResponse struct {
		LeafInput []byte   `json:"leaf_input"`
		ExtraData []byte   `json:"extra_data"`
		AuditPath [][]byte `json:"audit_path"`
	}
)

func (h *Handler) getSTH(ctx context.Context, q query) (resource, error) {
	checkpoint, err := h.tiles.ReadCheckpoint(ctx, q.shard)
	if err != nil {
		return resource{}, err
	}
	signature, err := extractSignature(checkpoint, h.shards.Get(q.shard).Origin)
	if err != nil {
		return resource{}, err
	}
	body, err := encodeJSON(sthResponse{checkpoint.Size, checkpoint.Timestamp, checkpoint.Root[:], signature})
	return resource{header: jsonHeader, body: body}, err
}

// extractSignature returns the digitally-signed value in the log's note signature.
func extractSignature(checkpoint ct.Checkpoint, origin string) ([]byte, error) {
	const keyIDAndTimestampLength = 4 + 8
	_, line, _ := strings.Cut(string(checkpoint.Note), "\n— "+origin+" ")
	line, _, _ = strings.Cut(line, "\n")
	signature, err := base64.StdEncoding.DecodeString(line)
	if err != nil || len(signature) <= keyIDAndTimestampLength {
		return nil, fmt.Errorf("the checkpoint has no signature by %s", origin)
	}
	return signature[keyIDAndTimestampLength:], nil
}

func (h *Handler) getSTHConsistency(_ context.Context, q query) (resource, error) {
	first, second, err := parseOrderedParameters(q.rawQuery, "first", "second")
	if err != nil {
		return resource{}, err
	}
	return resource{header: jsonHeader, budget: h.bulk, open: openOnePage(func(ctx context.Context) ([]byte, error) {
		hashes, err := h.tiles.OpenTree(ctx, q.shard, ct.TreeSize(second))
		if err != nil {
			return nil, classifyRangeError(err)
		}
		var proof tlog.TreeProof
		if first > 0 {
			if proof, err = tlog.ProveTree(second, first, hashes); err != nil {
				return nil, err
			}
		}
		return encodeJSON(consistencyResponse{sliceHashes(proof)})
	})}, nil
}

// getEntries returns entries up to the end of the tile that holds start, as RFC
// 6962 allows, so that a scanner's following requests are aligned with tiles.
func (h *Handler) getEntries(ctx context.Context, q query) (resource, error) {
	start, end, err := parseOrderedParameters(q.rawQuery, "start", "end")
	if err != nil {
		return resource{}, err
	}
	if end, err = h.limitRange(ctx, q.shard, start, min(end, start|(ct.TileWidth-1))); err != nil {
		return resource{}, err
	}
	open := openOnePage(func(ctx context.Context) ([]byte, error) {
		entries, err := h.readEntries(ctx, q.shard, start, end)
		if err != nil {
			return nil, err
		}
		return encodeEntries(entries)
	})
	if acceptsGzip(q.header["Accept-Encoding"]) {
		return h.describeConverted(convertedKey{shard: q.shard, firstEntry: start, lastEntry: end}, gzipJSONHeader, open), nil
	}
	return resource{header: jsonHeader, budget: h.conversion, entryCount: int(end - start + 1), workingBytes: conversionWorkingBytes, open: open}, nil
}

// limitRange lowers end to the last committed entry. Without a majority it uses the known size,
// or else leaves the range to the sources, which serve only committed entries.
func (h *Handler) limitRange(ctx context.Context, shard ct.ShardName, start, end int64) (int64, error) {
	if ct.TreeSize(end) < h.tiles.GetKnownSize(shard) {
		return end, nil
	}
	checkpoint, err := h.tiles.ReadCheckpointForSize(ctx, shard, ct.TreeSize(start)+1)
	switch knownSize := int64(h.tiles.GetKnownSize(shard)); {
	case err == nil && start >= int64(checkpoint.Size):
		return 0, refusal.MalformedRequest.Errorf("start is %d, and the tree size is %d", start, checkpoint.Size)
	case err == nil:
		return min(end, int64(checkpoint.Size)-1), nil
	case errors.Is(err, writeset.ErrNotCreated):
		return 0, err
	case start < knownSize:
		return min(end, knownSize-1), nil
	}
	return end, nil
}

func (h *Handler) getEntryAndProof(_ context.Context, q query) (resource, error) {
	index, size, err := parseOrderedParameters(q.rawQuery, "leaf_index", "tree_size")
	if err != nil {
		return resource{}, err
	}
	if index == size {
		return resource{}, refusal.MalformedRequest.Errorf("leaf_index %d must be less than tree_size %d", index, size)
	}
	return resource{header: jsonHeader, budget: h.conversion, workingBytes: conversionWorkingBytes, open: openOnePage(func(ctx context.Context) ([]byte, error) {
		hashes, err := h.tiles.OpenTree(ctx, q.shard, ct.TreeSize(size))
		if err != nil {
			return nil, classifyRangeError(err)
		}
		proof, err := tlog.ProveRecord(size, index, hashes)
		if err != nil {
			return nil, err
		}
		entries, err := h.readEntries(ctx, q.shard, index, index)
		if err != nil {
			return nil, err
		}
		return encodeJSON(entryAndProofResponse{entries[0].LeafInput, entries[0].ExtraData, sliceHashes(proof)})
	})}, nil
}

// readEntries requires first and last to be committed and in the same tile. It returns
// at least one entry, and stops at maxEntriesBytes.
func (h *Handler) readEntries(ctx context.Context, shard ct.ShardName, first, last int64) (entries []leafEntry, err error) {
	tile := ct.Tile{Kind: ct.DataTile, Index: uint64(last / ct.TileWidth), Width: int(last%ct.TileWidth) + 1}
	readPage, byteCount := h.tiles.OpenUncompressed(shard, tile, int(first%ct.TileWidth)), 0
	for isLast := false; !isLast; {
		var page []byte
		if page, isLast, err = readPage(ctx); err != nil {
			return nil, err
		}
		leaves, err := ct.ParseLeaves(page)
		if err != nil {
			return nil, err
		}
		for _, leaf := range leaves {
			entry := leafEntry{LeafInput: leaf.EncodeMerkleTreeLeaf()}
			if entry.ExtraData, err = h.encodeExtraData(ctx, shard, leaf.Entry()); err != nil {
				// A logged entry's issuer exists, so even tiles.ErrNotFound is transient.
				return nil, refusal.Unavailable.Errorf("entry %d: %w", leaf.Index(), err)
			}
			entries, byteCount = append(entries, entry), byteCount+len(entry.LeafInput)+len(entry.ExtraData)
			if byteCount >= maxEntriesBytes {
				return entries, nil
			}
		}
	}
	return entries, nil
}

// encodeExtraData returns a PrecertChainEntry, or the certificate_chain of an
// X509ChainEntry.
func (h *Handler) encodeExtraData(ctx context.Context, shard ct.ShardName, entry ct.Entry) ([]byte, error) {
	addCertificate := func(parent *cryptobyte.Builder, der []byte) {
		parent.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(der) })
	}
	var builder cryptobyte.Builder
	if entry.IsPrecertificate {
		addCertificate(&builder, entry.Precertificate)
	}
	builder.AddUint24LengthPrefixed(func(chain *cryptobyte.Builder) {
		for _, fingerprint := range entry.Chain {
			der, err := h.tiles.ReadIssuer(ctx, shard, fingerprint)
			if err != nil {
				chain.SetError(err)
				return
			}
			addCertificate(chain, der)
		}
	})
	return builder.Bytes()
}

// parseOrderedParameters returns two query parameters with low <= high.
func parseOrderedParameters(rawQuery, lowName, highName string) (low, high int64, err error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return 0, 0, refusal.MalformedRequest.Errorf("query string: %w", err)
	}
	var numbers [2]uint64
	for i, name := range []string{lowName, highName} {
		if numbers[i], err = strconv.ParseUint(values.Get(name), 10, 63); err != nil {
			return 0, 0, refusal.MalformedRequest.Errorf("parameter %s is %.40q, expected a non-negative integer", name, values.Get(name))
		}
	}
	if low, high = int64(numbers[0]), int64(numbers[1]); low > high {
		return 0, 0, refusal.MalformedRequest.Errorf("%s %d is greater than %s %d", lowName, low, highName, high)
	}
	return low, high, nil
}

// classifyRangeError makes a parameter beyond the tree a 400, as in RFC 6962 logs.
func classifyRangeError(err error) error {
	if errors.Is(err, tiles.ErrNotFound) {
		return refusal.MalformedRequest.Wrap(err)
	}
	return err
}

// sliceHashes never returns nil, which JSON would encode as null.
func sliceHashes(hashes []ct.Hash) [][]byte {
	sliced := make([][]byte, len(hashes))
	for i := range hashes {
		sliced[i] = hashes[i][:]
	}
	return sliced
}

func encodeJSON[T sthResponse | consistencyResponse | entryAndProofResponse](value T) ([]byte, error) {
	body, err := json.Marshal(&value)
	if err != nil {
		return nil, fmt.Errorf("encode response: %w", err)
	}
	return body, nil
}

// encodeEntries allocates the body once. json.Marshal would grow a buffer, copy it, and keep it in a pool.
func encodeEntries(entries []leafEntry) ([]byte, error) {
	length := len(`{"entries":[]}`)
	for _, entry := range entries {
		length += len(`{"leaf_input":"","extra_data":""},`) + base64.StdEncoding.EncodedLen(len(entry.LeafInput)) + base64.StdEncoding.EncodedLen(len(entry.ExtraData))
	}
	return json.Append(make([]byte, 0, length), &entriesResponse{entries}, 0)
}
