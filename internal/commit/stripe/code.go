// Package stripe spreads the sending of a large batch over the write set. The sequencer sends each member one
// fragment of an erasure code, and the members forward theirs to each other. See journal/striped-appends.md.
//
// It is only a transport. The append, with the digest of its blocks, and the response travel between the sequencer
// and each member, so another member can at most make an append fail. The package has no clock or socket of its own.
package stripe

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

const (
	// maxTotalCount exceeds the size of any write set.
	maxTotalCount = 16
	// maxLength is that of a message between nodes.
	maxLength = 16 << 20
)

// codeWord identifies the fragments that belong together.
type codeWord struct {
	digest                        [sha256.Size]byte
	length, dataCount, totalCount int
}

func (w codeWord) getFragmentLength() int { return (w.length + w.dataCount - 1) / w.dataCount }

func (w codeWord) validate() error {
	if w.length < 1 || w.length > maxLength || w.dataCount < 1 || w.dataCount > w.totalCount || w.totalCount > maxTotalCount {
		return fmt.Errorf("a code word has %d bytes in %d of %d fragments, expected 1 to %d bytes in 1 to %d fragments",
			w.length, w.dataCount, w.totalCount, maxLength, maxTotalCount)
	}
	return nil
}

func (w codeWord) newEncoder() (reedsolomon.Encoder, error) {
	return reedsolomon.New(w.dataCount, w.totalCount-w.dataCount, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// parseCodeWord validates fragment.
func parseCodeWord(fragment *protocolpb.Fragment) (codeWord, error) {
	w := codeWord{length: int(fragment.Length), dataCount: int(fragment.DataCount), totalCount: int(fragment.TotalCount)}
	if err := w.validate(); err != nil {
		return w, err
	}
	if len(fragment.Digest) != sha256.Size || fragment.Index >= fragment.TotalCount || len(fragment.Content) != w.getFragmentLength() {
		return w, fmt.Errorf("fragment %d of %d has %d bytes and a digest of %d, expected %d and %d",
			fragment.Index, w.totalCount, len(fragment.Content), len(fragment.Digest), w.getFragmentLength(), sha256.Size)
	}
	w.digest = [sha256.Size]byte(fragment.Digest)
	return w, nil
}

// Encode returns totalCount fragments, of which any dataCount yield blocks. They share the memory of blocks.
func Encode(blocks []byte, dataCount, totalCount int) ([]*protocolpb.Fragment, error) {
	w := codeWord{sha256.Sum256(blocks), len(blocks), dataCount, totalCount}
	if err := w.validate(); err != nil {
		return nil, err
	}
	encoder, err := w.newEncoder()
	if err != nil {
		return nil, err
	}
	contents, err := encoder.Split(slices.Clip(blocks))
	if err != nil {
		return nil, err
	}
	fragments := make([]*protocolpb.Fragment, totalCount)
	for i, content := range contents {
		fragments[i] = &protocolpb.Fragment{
			Digest: w.digest[:], Length: uint32(w.length), DataCount: uint32(dataCount), TotalCount: uint32(totalCount), Index: uint32(i), Content: content,
		}
	}
	return fragments, encoder.Encode(contents)
}

// appendBlocks appends the blocks to output. contents has an element for each index, which is nil for a missing fragment.
func (w codeWord) appendBlocks(output []byte, contents [][]byte) ([]byte, error) {
	encoder, err := w.newEncoder()
	if err != nil {
		return nil, err
	}
	if err := encoder.ReconstructData(contents); err != nil {
		return nil, err
	}
	buffer := bytes.NewBuffer(output)
	if err := encoder.Join(buffer, contents, w.length); err != nil {
		return nil, err
	}
	if digest := sha256.Sum256(buffer.Bytes()[len(output):]); digest != w.digest {
		return nil, fmt.Errorf("the fragments yield blocks with digest %x, expected %x", digest, w.digest)
	}
	return buffer.Bytes(), nil
}
