package topology

import "slices"

// CopyCount is the number of hosts that store each segment and each index partition.
const CopyCount = 3

// Redundancy counts segments or index partitions by the number of live hosts that
// hold a current copy. The last element includes those with surplus copies.
type Redundancy [CopyCount + 1]uint64

// CountBelow returns the number of items with fewer than copyCount copies.
func (r Redundancy) CountBelow(copyCount int) (total uint64) {
	for _, itemCount := range r[:min(copyCount, len(r))] {
		total += itemCount
	}
	return total
}

// CountAll returns the number of items.
func (r Redundancy) CountAll() uint64 { return r.CountBelow(len(r)) }

// FindFewestCopies returns the copy count of the least replicated item, or -1 if there is none.
func (r Redundancy) FindFewestCopies() int {
	return slices.IndexFunc(r[:], func(itemCount uint64) bool { return itemCount > 0 })
}
