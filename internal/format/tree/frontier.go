// Package tree computes RFC 6962 Merkle tree roots incrementally, in memory that
// is logarithmic in the tree size.
package tree

import (
	"crypto/sha256"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/format/ct"
)

// maxHeight is the base 2 logarithm of ct.MaxTreeSize.
const maxHeight = 40

// Frontier is the right edge of a tree: all that is needed to extend it and to
// compute its root. The zero value is the empty tree, and assignment copies it.
type Frontier struct {
	size ct.TreeSize
	// subtrees holds the root of one perfect subtree per bit set in size,
	// largest first.
	subtrees [maxHeight]ct.Hash
}

// ParseFrontier is the inverse of Frontier.Encode. The caller authenticates the
// result by comparing its Root.
func ParseFrontier(size ct.TreeSize, encoded []byte) (Frontier, error) {
	frontier := Frontier{size: size}
	hashes, err := ct.ParseHashes(encoded)
	if err != nil || size > ct.MaxTreeSize || len(hashes) != frontier.countSubtrees() {
		return Frontier{}, fmt.Errorf("%d bytes are not a frontier of tree size %d", len(encoded), size)
	}
	copy(frontier.subtrees[:], hashes)
	return frontier, nil
}

// Encode concatenates the subtree roots.
func (f *Frontier) Encode() []byte { return ct.EncodeHashes(f.subtrees[:f.countSubtrees()]) }

// Size returns the number of leaves.
func (f *Frontier) Size() ct.TreeSize { return f.size }

func (f *Frontier) countSubtrees() int { return bits.OnesCount64(uint64(f.size)) }

// Append adds perfect subtrees of 2^height leaves each; leaf hashes have height
// 0. The size must be a multiple of 2^height.
func (f *Frontier) Append(height int, roots ...ct.Hash) {
	for _, root := range roots {
		count := f.countSubtrees()
		for carry := f.size >> height; carry&1 == 1; carry >>= 1 {
			count--
			root = tlog.NodeHash(f.subtrees[count], root)
		}
		f.subtrees[count] = root
		f.size += 1 << height
	}
}

// ComputeSubtreeRoot returns the root of the subtree of 2^height leaves that appending leaf would complete.
func (f *Frontier) ComputeSubtreeRoot(height int, leaf ct.Hash) ct.Hash {
	count := f.countSubtrees()
	for level := range height {
		leaf = tlog.NodeHash(f.subtrees[count-1-level], leaf)
	}
	return leaf
}

// Root returns the Merkle tree hash.
func (f *Frontier) Root() ct.Hash {
	count := f.countSubtrees()
	if count == 0 {
		return sha256.Sum256(nil)
	}
	root := f.subtrees[count-1]
	for i := count - 2; i >= 0; i-- {
		root = tlog.NodeHash(f.subtrees[i], root)
	}
	return root
}

// ComputeRoot returns the root above consecutive hashes of one level.
func ComputeRoot(hashes []ct.Hash) ct.Hash {
	var frontier Frontier
	frontier.Append(0, hashes...)
	return frontier.Root()
}
