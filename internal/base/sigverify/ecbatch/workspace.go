package ecbatch

import "navarretrust.example/tilelog/internal/base/sigverify/montgomery"

// workspace has the variables of one call of Prove.
type workspace struct {
	*Curve
	*vectors
	equations    [MaxBatchSize]equation
	s, sInverses [MaxBatchSize]montgomery.Element
	// The next equation's terms are prefetched while the current one's are added.
	terms, nextTerms []term
	rWords           [laneCount * len(montgomery.Element{})]uint64
	rOffsets         montgomery.Offsets
}

// vectors has no pointers, so that it is aligned.
type vectors struct {
	sums        [laneCount]point
	even, odd   point
	x, y, zero  montgomery.Vector
	temporaries [4]montgomery.Vector
}

func newWorkspace(curve *Curve) *workspace { return &workspace{Curve: curve, vectors: new(vectors)} }

// checkEquations sets isSatisfied in the first count equations.
func (w *workspace) checkEquations(count int) {
	if count == 0 {
		return
	}
	w.order.InvertBatch(w.sInverses[:count], w.s[:count])
	w.prepareTerms(0)
	for index := range count {
		w.terms, w.nextTerms = w.nextTerms, w.terms
		if index+1 < count {
			w.prepareTerms(index + 1)
		}
		lane := index % laneCount
		w.addTerms(&w.sums[lane])
		if lane == laneCount-1 || index == count-1 {
			w.addLanes(lane + 1)
			w.compareCoordinates(w.equations[index-lane : index+1])
		}
	}
}

func (w *workspace) prepareTerms(index int) {
	var u, v montgomery.Element
	current := &w.equations[index]
	w.order.Multiply(&u, &current.e, &w.sInverses[index])
	w.order.Multiply(&v, &current.r, &w.sInverses[index])
	w.nextTerms = current.keyTable.appendTerms(w.nextTerms[:0], &v, &w.order.Value)
	w.nextTerms = w.generatorTable.appendTerms(w.nextTerms, &u, &w.order.Value)
	// The table may be evicted.
	current.keyTable = nil
}

// addTerms sets each lane of sum to the sum of that lane of terms.
func (w *workspace) addTerms(sum *point) {
	a := adder{w.field, &w.temporaries}
	w.loadTerm(&sum.x, &sum.y, &w.terms[0])
	sum.zz, sum.zzz = *a.One, *a.One
	for index := 1; index < len(w.terms); index++ {
		next := &w.terms[index]
		for range next.doublingCount {
			a.double(sum)
		}
		w.loadTerm(&w.x, &w.y, next)
		if index == 1 && next.doublingCount == 0 {
			a.addScaled(sum, &w.x, &w.y)
		} else {
			a.addAffine(sum, &w.x, &w.y)
		}
	}
}

func (w *workspace) loadTerm(x, y *montgomery.Vector, t *term) {
	negatedY := &w.temporaries[0]
	w.field.Load(y, t.table.words[w.field.WordCount:], &t.offsets)
	w.field.Load(x, t.table.words, &t.offsets)
	w.field.Subtract(negatedY, &w.zero, y)
	w.field.Select(y, negatedY, t.negatedLanes)
}

// addLanes sets lane i of sums[0] to the sum of all lanes of sums[i], for i < count. Each level of the tree
// adds adjacent lanes, and packs the results of two points into one.
func (w *workspace) addLanes(count int) {
	for usedCount := count * laneCount; usedCount > count; usedCount /= 2 {
		for index := 0; 2*index*laneCount < usedCount; index++ {
			// The last point's partner may hold an earlier call's values, which reach only unused lanes.
			even, odd := w.even.listCoordinates(), w.odd.listCoordinates()
			first, second := w.sums[2*index].listCoordinates(), w.sums[2*index+1].listCoordinates()
			for coordinate := range even {
				w.field.Deinterleave(even[coordinate], odd[coordinate], first[coordinate], second[coordinate])
			}
			adder{w.fieldsByLaneCount[min(usedCount/2-index*laneCount, laneCount)], &w.temporaries}.add(&w.even, &w.odd)
			w.sums[index] = w.even
		}
	}
}

// compareCoordinates checks x = r × zz in lane i of sums[0] for equations[i], which needs no inversion.
func (w *workspace) compareCoordinates(equations []equation) {
	field, sum, product := w.fieldsByLaneCount[len(equations)], &w.sums[0], &w.x
	for lane := range equations {
		w.rOffsets[lane] = uint32(lane * len(montgomery.Element{}))
		copy(w.rWords[w.rOffsets[lane]:], equations[lane].r[:])
	}
	field.Load(product, w.rWords[:], &w.rOffsets)
	field.Encode(product, product)
	field.Multiply(product, product, &sum.zz)
	for lane := range equations {
		equations[lane].isSatisfied = field.GetLane(&sum.zz, lane) != montgomery.Element{} && field.GetLane(product, lane) == field.GetLane(&sum.x, lane)
	}
}
