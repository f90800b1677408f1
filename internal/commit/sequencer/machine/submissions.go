package machine

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/format/ct"
)

// maxSubmissionBytes bounds the uncompressed entries of one call of Submit.
const maxSubmissionBytes = 12 << 20

// Submissions are validated entries, each of which the index lacks below its watermark. The zero value has none.
type Submissions struct {
	blocks     []submittedBlock
	watermarks []ct.TreeSize
	size       entrySize
}

// submittedBlock is a block whose entries have no indexes yet.
type submittedBlock struct {
	block.Block
	keys         []ct.DedupKey
	fingerprints []ct.Fingerprint
}

// entrySize is the length of some entries, with and without compression.
type entrySize struct{ compressed, uncompressed int }

func (s entrySize) add(other entrySize) entrySize {
	return entrySize{s.compressed + other.compressed, s.uncompressed + other.uncompressed}
}

// getCost returns what the entries count against Limits. It also bounds the work of decompressing them.
// Block headers, like other overhead of a request, do not count beyond the entries' own length.
func (s entrySize) getCost() int {
	const maxCompressionRatio = 4
	return max(min(s.compressed, s.uncompressed), s.uncompressed/maxCompressionRatio)
}

// ParseSubmissions does all the work that needs no order, so it may run on any goroutine. blocks
// is a concatenation of blocks, which the result refers to, with one watermark for each entry.
func ParseSubmissions(blocks []byte, watermarks []ct.TreeSize) (Submissions, error) {
	parsed := Submissions{watermarks: watermarks, size: entrySize{compressed: len(blocks)}}
	keys := make([]ct.DedupKey, 0, len(watermarks))
	err := block.Scan(blocks, block.Keys|block.Fingerprints, func(content *block.Content) error {
		if parsed.size.uncompressed += len(content.Entries); parsed.size.uncompressed > maxSubmissionBytes {
			return fmt.Errorf("request has over %d bytes of entries", maxSubmissionBytes)
		}
		keys = append(keys, content.Keys...)
		parsed.blocks = append(parsed.blocks, submittedBlock{content.Block, keys[len(keys)-len(content.Keys):], slices.Clone(content.Fingerprints)})
		return nil
	})
	if err == nil && len(keys) != len(watermarks) {
		err = fmt.Errorf("request has %d leaves and %d watermarks", len(keys), len(watermarks))
	}
	return parsed, err
}

// Count returns the number of entries.
func (s *Submissions) Count() int { return len(s.watermarks) }

// selectEntries returns a block of the entries for whose position isSelected is true, without their keys. There must be one.
func (b submittedBlock) selectEntries(isSelected func(int) bool) (selected submittedBlock, _ error) {
	err := block.Scan(b.Block, 0, func(content *block.Content) (err error) {
		var leaves []ct.Leaf
		for i, leaf := range content.Leaves {
			if isSelected(i) {
				leaves = append(leaves, leaf)
				selected.fingerprints = slices.AppendSeq(selected.fingerprints, leaf.Fingerprints())
			}
		}
		selected.Block, _, err = block.Compress(nil, leaves, len(content.Entries))
		return err
	})
	return selected, err
}
