package ct

import (
	"crypto/sha256"

	"navarretrust.example/tilelog/internal/base/multihash"
)

// HashLeaves sets hashes[i] to leaves[i].Hash(), and keys[i] to leaves[i].Key(), at less than half the cost
// if there are many. Each of hashes and keys is either empty or as long as leaves.
func HashLeaves(leaves []Leaf, hashes []Hash, keys []DedupKey) {
	var leafHashPrefix [3]byte
	batch := multihash.NewBatch()
	for i := range hashes {
		batch.Add((*[sha256.Size]byte)(&hashes[i]), leafHashPrefix[:], leaves[i].encoded[:leaves[i].entryEnd])
	}
	for i := range keys {
		batch.Add((*[sha256.Size]byte)(&keys[i]), nil, leaves[i].signedEntry())
	}
	batch.Finish()
}

// HashReceipts returns the digest that SignReceipt signs for each of leaves.
func HashReceipts(leaves []Leaf) [][sha256.Size]byte {
	var receiptPrefix [2]byte
	digests := make([][sha256.Size]byte, len(leaves))
	batch := multihash.NewBatch()
	for i, leaf := range leaves {
		batch.Add(&digests[i], receiptPrefix[:], leaf.encoded[:leaf.entryEnd])
	}
	batch.Finish()
	return digests
}
