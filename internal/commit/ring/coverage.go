package ring

import (
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
)

// Extent is a range of entries that one object holds.
type Extent struct {
	Start, End ct.TreeSize
	number     uint64
}

// coverage says where the bucket has each entry of a head. Its methods return changed copies.
type coverage struct {
	// The tiles hold the entries below coveredSize.
	coveredSize ct.TreeSize
	// extents is contiguous from firstEntry to the head's size.
	firstEntry ct.TreeSize
	extents    []Extent
}

func (c coverage) isComplete() bool { return c.coveredSize >= c.firstEntry }

func (c coverage) getEnd() ct.TreeSize {
	if len(c.extents) == 0 {
		return c.firstEntry
	}
	return c.extents[len(c.extents)-1].End
}

// dropThrough omits the last extent that matches, and all before it.
func (c coverage) dropThrough(matches func(Extent) bool) coverage {
	for i, extent := range slices.Backward(c.extents) {
		if matches(extent) {
			return coverage{coveredSize: c.coveredSize, firstEntry: extent.End, extents: c.extents[i+1:]}
		}
	}
	return c
}

// setCoveredSize omits the extents that the tiles hold.
func (c coverage) setCoveredSize(size ct.TreeSize) coverage {
	c.coveredSize = size
	return c.dropThrough(func(extent Extent) bool { return extent.End <= size })
}

// restartAt omits every extent.
func (c coverage) restartAt(start ct.TreeSize) coverage {
	return coverage{coveredSize: c.coveredSize, firstEntry: start}
}

// extendTo records that object number holds the entries up to end.
func (c coverage) extendTo(end ct.TreeSize, number uint64) coverage {
	c.extents = append(slices.Clip(c.extents), Extent{Start: c.getEnd(), End: end, number: number})
	return c
}

// isReplacedBy reports whether the object with number takes the key of the extent's object.
func (e Extent) isReplacedBy(number uint64, slotCount int) bool {
	return e.number+uint64(slotCount) <= number
}

// needsKeyOf reports whether the object with number replaces one that holds an extent.
func (c coverage) needsKeyOf(number uint64, slotCount int) bool {
	return slices.ContainsFunc(c.extents, func(e Extent) bool { return e.isReplacedBy(number, slotCount) })
}

// carryForward moves the extents of the replaced object, whose runs are given, to the object with number, and
// returns the parts of its body. If an extent has no run, the bucket has lost it, and the chain starts after it.
func (c coverage) carryForward(number uint64, slotCount int, replacedRuns []Run) (_ coverage, body [][]byte) {
	c = c.dropThrough(func(e Extent) bool {
		_, hasRun := findRun(replacedRuns, e)
		return e.isReplacedBy(number, slotCount) && !hasRun
	})
	c.extents = slices.Clone(c.extents)
	for i, extent := range c.extents {
		if extent.isReplacedBy(number, slotCount) {
			run, _ := findRun(replacedRuns, extent)
			body = appendRun(body, run.Start, run.End, run.Issuers, run.Blocks)
			c.extents[i].number = number
		}
	}
	return c, body
}
