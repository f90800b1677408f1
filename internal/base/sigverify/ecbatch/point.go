package ecbatch

import "navarretrust.example/tilelog/internal/base/sigverify/montgomery"

// point has one curve point (x/zz, y/zzz) per lane, with zz³ = zzz².
//
// Addition is incomplete: for equal or opposite operands it sets zz to zero. Every operation
// multiplies zz by some factor, so it then stays zero. A result whose zz is not zero is therefore correct.
type point struct{ x, y, zz, zzz montgomery.Vector }

// adder computes with points on a curve y² = x³ - 3x + b. It is not safe for concurrent use.
// The formulas are the "xyzz" ones of the Explicit-Formulas Database.
type adder struct {
	*montgomery.Field
	temporaries *[4]montgomery.Vector
}

func newAdder(field *montgomery.Field) adder { return adder{field, new([4]montgomery.Vector)} }

// addAffine adds (x, y) to p, and overwrites x and y.
func (a adder) addAffine(p *point, x, y *montgomery.Vector) {
	a.Multiply(x, x, &p.zz)
	a.Multiply(y, y, &p.zzz)
	a.addScaled(p, x, y)
}

// add adds q to p. They must be distinct variables.
func (a adder) add(p, q *point) {
	x, y := &a.temporaries[2], &a.temporaries[3]
	a.Multiply(x, &q.x, &p.zz)
	a.Multiply(y, &q.y, &p.zzz)
	a.Multiply(&p.x, &p.x, &q.zz)
	a.Multiply(&p.y, &p.y, &q.zzz)
	a.Multiply(&p.zz, &p.zz, &q.zz)
	a.Multiply(&p.zzz, &p.zzz, &q.zzz)
	a.addScaled(p, x, y)
}

// addScaled adds (x/p.zz, y/p.zzz) to p, and overwrites x and y.
// Adjacent operations are independent where possible, so that they overlap.
func (a adder) addScaled(p *point, x, y *montgomery.Vector) {
	dx, dy, dxSquared, scaledX := x, y, &a.temporaries[0], &a.temporaries[1]
	a.Subtract(dx, x, &p.x)
	a.Subtract(dy, y, &p.y)
	a.Multiply(dxSquared, dx, dx)
	dxCubed := dx
	a.Multiply(&p.zz, &p.zz, dxSquared)
	a.Multiply(dxCubed, dx, dxSquared)
	a.Multiply(scaledX, &p.x, dxSquared)
	a.Multiply(&p.x, dy, dy)
	a.Multiply(&p.y, &p.y, dxCubed)
	a.Subtract(&p.x, &p.x, dxCubed)
	a.finishSum(p, dy, scaledX, dxCubed)
}

// finishSum sets x to x - 2×scaledX, y to slope×(scaledX - x) - y, and zzz to zzz×cube. It overwrites scaledX.
func (a adder) finishSum(p *point, slope, scaledX, cube *montgomery.Vector) {
	a.Subtract(&p.x, &p.x, scaledX)
	a.Subtract(&p.x, &p.x, scaledX)
	a.Subtract(scaledX, scaledX, &p.x)
	a.Multiply(&p.zzz, &p.zzz, cube)
	a.Multiply(scaledX, scaledX, slope)
	a.Subtract(&p.y, scaledX, &p.y)
}

func (a adder) double(p *point) {
	cube, square, slope, scaledX := &a.temporaries[0], &a.temporaries[1], &a.temporaries[2], &a.temporaries[3]
	// cube and square are powers of 2y, and slope is 3(x - zz)(x + zz).
	a.Add(cube, &p.y, &p.y)
	a.Subtract(slope, &p.x, &p.zz)
	a.Add(scaledX, &p.x, &p.zz)
	a.Multiply(square, cube, cube)
	a.Multiply(slope, slope, scaledX)
	a.Multiply(cube, cube, square)
	a.Add(scaledX, slope, slope)
	a.Multiply(&p.zz, &p.zz, square)
	a.Add(slope, slope, scaledX)
	a.Multiply(scaledX, &p.x, square)
	a.Multiply(&p.x, slope, slope)
	a.Multiply(&p.y, &p.y, cube)
	a.finishSum(p, slope, scaledX, cube)
}

func (p *point) listCoordinates() [4]*montgomery.Vector {
	return [4]*montgomery.Vector{&p.x, &p.y, &p.zz, &p.zzz}
}
