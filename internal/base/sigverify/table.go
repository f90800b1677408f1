package sigverify

import (
	"math/big"
	"math/bits"
	"time"
)

// A paced build uses about a tenth of a processor on P-384.
const (
	pointsPerPause = 256
	buildPause     = 5 * time.Millisecond
)

// point is a pointer to a filippo.io/nistec point. Add is complete: it is
// correct for equal points, opposite points and the point at infinity.
type point[T any] interface {
	*T
	SetBytes(encoded []byte) (*T, error)
	SetGenerator() *T
	Set(p *T) *T
	Add(p, q *T) *T
	Double(p *T) *T
	Negate(p *T) *T
	ScalarBaseMult(scalar []byte) (*T, error)
	BytesX() ([]byte, error)
}

// table multiplies a fixed point B by a scalar with one addition per window of
// the scalar and no doubling. Signed digits halve its size.
type table[T any, P point[T]] struct {
	windowBits int
	// rows[i][j] is (j+1) × 2^(i×windowBits) × B, for j < 2^(windowBits-1).
	rows [][]T
}

func newTable[T any, P point[T]](newPoint func() P, base P, scalarBits, windowBits int, isPaced bool) *table[T, P] {
	// The last window has fewer than windowBits bits, so it absorbs a carry.
	rows := make([][]T, scalarBits/windowBits+1)
	step := P(newPoint().Set(base))
	for i := range rows {
		rows[i] = make([]T, 1<<(windowBits-1))
		previous := newPoint()
		for j := range rows[i] {
			rows[i][j] = *newPoint().Add(previous, step)
			previous = &rows[i][j]
			if isPaced && j%pointsPerPause == 0 {
				time.Sleep(buildPause)
			}
		}
		step.Double(previous)
	}
	return &table[T, P]{windowBits: windowBits, rows: rows}
}

// addMultiple adds scalar × B to sum, for 0 <= scalar < 2^scalarBits. It
// overwrites scratch.
func (t *table[T, P]) addMultiple(sum, scratch P, scalar *big.Int) {
	digits := t.appendDigits(make([]int, 0, 64), scalar.Bits())
	// Reading all entries first lets their cache misses overlap.
	for i, digit := range digits {
		scratch.Set(&t.rows[i][max(digit, -digit, 1)-1])
	}
	for i, digit := range digits {
		switch {
		case digit > 0:
			sum.Add(sum, &t.rows[i][digit-1])
		case digit < 0:
			sum.Add(sum, scratch.Negate(&t.rows[i][-digit-1]))
		}
	}
}

// appendDigits appends one digit in (-2^(windowBits-1), 2^(windowBits-1)] per row.
func (t *table[T, P]) appendDigits(digits []int, scalar []big.Word) []int {
	carry := 0
	for i, row := range t.rows {
		index, shift := i*t.windowBits/bits.UintSize, i*t.windowBits%bits.UintSize
		var window big.Word
		if index < len(scalar) {
			window = scalar[index] >> shift
		}
		if index+1 < len(scalar) {
			window |= scalar[index+1] << (bits.UintSize - shift)
		}
		digit := int(window&(1<<t.windowBits-1)) + carry
		carry = (digit + len(row) - 1) >> t.windowBits
		digits = append(digits, digit-carry<<t.windowBits)
	}
	return digits
}
