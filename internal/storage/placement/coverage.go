package placement

import (
	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/catalog"
)

// Coverage counts the copies of all segments at once, 64 segments to a machine word. Element i has the
// segments with copies in more than i failure domains. Its bitmaps are not modified after its construction.
type Coverage [CopyCount + 1]*roaring.Bitmap

// MeasureHostCoverage counts the table's hosts that hold each segment of view.
func (t Table) MeasureHostCoverage(view catalog.View) Coverage {
	return t.measureCoverage(view, func(node *topology.Node) string { return node.Host })
}

// MeasureZoneCoverage counts the table's zones that hold each segment of view.
func (t Table) MeasureZoneCoverage(view catalog.View) Coverage {
	return t.measureCoverage(view, func(node *topology.Node) string { return node.Zone })
}

// MeasureNodeCoverage counts the table's nodes that hold each segment of view.
func (t Table) MeasureNodeCoverage(view catalog.View) Coverage {
	return t.measureCoverage(view, func(node *topology.Node) string { return string(node.Name) })
}

func (t Table) measureCoverage(view catalog.View, getDomain func(*topology.Node) string) (coverage Coverage) {
	heldByDomain := make(map[string][]*roaring.Bitmap)
	for i := range t {
		if inventory, isFound := view[t[i].Name]; isFound {
			heldByDomain[getDomain(&t[i])] = append(heldByDomain[getDomain(&t[i])], inventory.Held)
		}
	}
	for i := range coverage {
		coverage[i] = roaring.New()
	}
	for _, bitmaps := range heldByDomain {
		held := bitmaps[0]
		if len(bitmaps) > 1 {
			held = roaring.FastOr(bitmaps...)
		}
		for i := len(coverage) - 1; i > 0; i-- {
			coverage[i].Or(roaring.And(coverage[i-1], held))
		}
		coverage[0].Or(held)
	}
	return coverage
}

// SelectAtLeast returns the segments of candidates that are in at least domainCount domains, at most CopyCount+1.
func (c Coverage) SelectAtLeast(candidates *roaring.Bitmap, domainCount int) *roaring.Bitmap {
	if domainCount == 0 {
		return candidates.Clone()
	}
	return roaring.And(candidates, c[domainCount-1])
}

// SelectBelow returns the segments of candidates that SelectAtLeast omits.
func (c Coverage) SelectBelow(candidates *roaring.Bitmap, domainCount int) *roaring.Bitmap {
	if domainCount == 0 {
		return roaring.New()
	}
	return roaring.AndNot(candidates, c[domainCount-1])
}

// CountSegments returns the number of segments in candidates for each count of domains.
func (c Coverage) CountSegments(candidates *roaring.Bitmap) (redundancy topology.Redundancy) {
	redundancy[0] = candidates.GetCardinality()
	for domainCount := 1; domainCount <= CopyCount; domainCount++ {
		redundancy[domainCount] = candidates.AndCardinality(c[domainCount-1])
		redundancy[domainCount-1] -= redundancy[domainCount]
	}
	return redundancy
}
