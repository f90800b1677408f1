package keystore

import (
	"iter"
	"math/bits"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	partitionBits = 4
	// PartitionCount is the number of partitions of each shard's keys.
	PartitionCount = 1 << partitionBits
	// AllPartitions is the set of every partition.
	AllPartitions PartitionSet = 1<<PartitionCount - 1
)

// Partition is the first four bits of a key.
type Partition uint8

// PartitionOf returns the partition that contains key.
func PartitionOf(key ct.DedupKey) Partition { return Partition(key[0] >> (8 - partitionBits)) }

// KeyRange returns the keys of the partition.
func (p Partition) KeyRange() segment.KeyRange {
	const width = 1 << (16 - partitionBits)
	return segment.KeyRange{First: uint16(p) * width, Last: uint16(p)*width + width - 1}
}

// Set returns the set that contains only p.
func (p Partition) Set() PartitionSet { return 1 << p }

// PartitionSet is a bit set of partitions.
type PartitionSet uint16

// Contains reports whether partition is in the set.
func (s PartitionSet) Contains(partition Partition) bool { return s&partition.Set() != 0 }

// Len returns the number of partitions in the set.
func (s PartitionSet) Len() int { return bits.OnesCount16(uint16(s)) }

// All iterates over the set in ascending order.
func (s PartitionSet) All() iter.Seq[Partition] {
	return func(yield func(Partition) bool) {
		for partition := range Partition(PartitionCount) {
			if s.Contains(partition) && !yield(partition) {
				return
			}
		}
	}
}

// Watermarks holds, for each partition, the tree size below which a store has
// every key. It is 0 for a partition that the store does not hold.
type Watermarks [PartitionCount]ct.TreeSize

// AtLeast returns the partitions whose watermark is at least size.
func (w Watermarks) AtLeast(size ct.TreeSize) (partitions PartitionSet) {
	for partition, watermark := range w {
		if watermark >= size {
			partitions |= Partition(partition).Set()
		}
	}
	return partitions
}

// Min returns the lowest watermark of partitions, or ct.MaxTreeSize for the empty set.
func (w Watermarks) Min(partitions PartitionSet) ct.TreeSize {
	lowest := ct.TreeSize(ct.MaxTreeSize)
	for partition := range partitions.All() {
		lowest = min(lowest, w[partition])
	}
	return lowest
}
