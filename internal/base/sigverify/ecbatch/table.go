package ecbatch

import "navarretrust.example/tilelog/internal/base/sigverify/montgomery"

const laneCount = montgomery.LaneCount

// tableShape splits a scalar into rows of passCount windows. Lane i adds up the rows that are congruent
// to i modulo laneCount, so the lanes share the work of one multiplication.
type tableShape struct {
	windowBits int
	// groupCount is the number of rows per lane.
	groupCount int
	// passCount above 1 makes the table smaller, at the cost of windowBits doublings between passes.
	passCount int
}

// getScalarBits is at least the length of the curve's order.
func (s tableShape) getScalarBits() int { return laneCount * s.groupCount * s.getRowBits() }

func (s tableShape) getRowBits() int { return s.passCount * s.windowBits }

func (s tableShape) getColumnCount() int { return 1 << (s.windowBits - 1) }

// getTableWords returns the length of a table whose coordinates have wordCount words.
func (s tableShape) getTableWords(wordCount int) int {
	return laneCount * s.groupCount * s.getColumnCount() * 2 * wordCount
}

// table has the affine points (2×column+1) × 2^(row×rowBits) × B of a base point B. It is immutable.
type table struct {
	tableShape
	// wordCount is the length of a coordinate.
	wordCount int
	words     []uint64
}

// getOffset returns the index in words of an entry's x, which y follows.
func (t *table) getOffset(row, column int) int {
	return (row<<((t.windowBits-1)&63) + column) * 2 * t.wordCount
}

// newTable takes the uncompressed encoding of a point on the curve. The order is prime and larger
// than every column's factor, so no addition here is exceptional.
func newTable(field *montgomery.Field, encodedPoint []byte, shape tableShape) *table {
	t := &table{shape, field.WordCount, make([]uint64, shape.getTableWords(field.WordCount))}
	a, firstLane := newAdder(field), newAdder(field.LimitLanes(1))
	// base is the next row's first entry, in lane 0.
	base, step, columns := parsePoint(field, encodedPoint), new(point), make([]point, shape.getColumnCount())
	products := make([]montgomery.Vector, len(columns))
	for group := range shape.groupCount {
		for lane := range laneCount {
			for count := 0; count < shape.getRowBits() && group+lane > 0; count++ {
				firstLane.double(base)
			}
			for index, coordinate := range base.listCoordinates() {
				element := field.GetLane(coordinate, 0)
				field.Load(&step.x, element[:], new(montgomery.Offsets))
				field.Select(columns[0].listCoordinates()[index], &step.x, 1<<lane)
			}
		}
		*step = columns[0]
		a.double(step)
		for column := 1; column < len(columns); column++ {
			columns[column] = columns[column-1]
			a.add(&columns[column], step)
		}
		makeAffine(field, columns, products)
		t.storeGroup(field, group, columns)
	}
	return t
}

func parsePoint(field *montgomery.Field, encoded []byte) *point {
	p, length := &point{zz: *field.One, zzz: *field.One}, 8*field.WordCount
	for index, coordinate := range []*montgomery.Vector{&p.x, &p.y} {
		element := montgomery.ParseElement(encoded[1+index*length:][:length])
		field.Load(coordinate, element[:], new(montgomery.Offsets))
		field.Encode(coordinate, coordinate)
	}
	return p
}

// makeAffine sets x and y of points to the affine coordinates, with one inversion. It overwrites
// zz, zzz and products, which has one element per point.
func makeAffine(field *montgomery.Field, points []point, products []montgomery.Vector) {
	product, inverse := new(*field.One), new(montgomery.Vector)
	for index := range points {
		products[index] = *product
		field.Multiply(product, product, &points[index].zzz)
	}
	field.Invert(inverse, product)
	for index := len(points) - 1; index >= 0; index-- {
		p, zzzInverse := &points[index], &products[index]
		field.Multiply(zzzInverse, zzzInverse, inverse)
		field.Multiply(inverse, inverse, &p.zzz)
		// 1/zz is (zz/zzz)².
		field.Multiply(&p.zz, &p.zz, zzzInverse)
		field.Multiply(&p.y, &p.y, zzzInverse)
		field.Multiply(&p.zz, &p.zz, &p.zz)
		field.Multiply(&p.x, &p.x, &p.zz)
	}
}

func (t *table) storeGroup(field *montgomery.Field, group int, columns []point) {
	for column := range columns {
		for lane := range laneCount {
			x, y := field.GetLane(&columns[column].x, lane), field.GetLane(&columns[column].y, lane)
			entry := t.words[t.getOffset(group*laneCount+lane, column):]
			copy(entry, x[:t.wordCount])
			copy(entry[t.wordCount:], y[:t.wordCount])
		}
	}
}

// term is one table entry per lane, to be added to a sum.
type term struct {
	table   *table
	offsets montgomery.Offsets
	// negatedLanes has a bit for each entry that is subtracted.
	negatedLanes uint8
	// doublingCount is how often the sum is doubled before the addition.
	doublingCount int
}

// appendTerms appends terms whose sum over all lanes is scalar × B, for 0 <= scalar < order, and prefetches them.
// If the table has several passes, terms must be empty.
//
// An odd k below 2^t is the sum of (2b_i - 1) × 2^i, where b_i are the bits of (k-1)/2 + 2^(t-1).
// So every window of b is an odd digit, and no lane ever has to add the point at infinity.
func (t *table) appendTerms(terms []term, scalar, order *montgomery.Element) []term {
	var digits [len(scalar) + 2]uint64
	var negatedScalar uint8
	copy(digits[:], scalar[:])
	if scalar[0]%2 == 0 {
		odd, _ := order.Subtract(scalar)
		copy(digits[:], odd[:])
		negatedScalar = 1<<laneCount - 1
	}
	// Bit i of b is bit i+1 of digits.
	digits[t.getScalarBits()/64] |= 1 << (t.getScalarBits() % 64)
	signShift, columnMask := uint(t.windowBits-1)%64, uint64(t.getColumnCount()-1)
	for pass := t.passCount - 1; pass >= 0; pass-- {
		for group := range t.groupCount {
			terms = append(terms, term{table: t, negatedLanes: negatedScalar})
			next := &terms[len(terms)-1]
			if group == 0 && pass < t.passCount-1 {
				next.doublingCount = t.windowBits
			}
			for lane := range laneCount {
				row := group*laneCount + lane
				bit := uint((row*t.passCount+pass)*t.windowBits + 1)
				window := digits[bit/64]>>(bit%64) | digits[bit/64+1]<<1<<(63-bit%64)
				isNegative := ^window >> signShift & 1
				next.offsets[lane] = uint32(t.getOffset(row, int((window^-isNegative)&columnMask)))
				next.negatedLanes ^= uint8(isNegative << lane)
			}
			montgomery.Prefetch(t.words, &next.offsets, 2*t.wordCount)
		}
	}
	return terms
}
