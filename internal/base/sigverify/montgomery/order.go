package montgomery

import "crypto/elliptic"

// Order computes modulo the group order n of P-256 or P-384. Multiply divides by a constant R.
type Order struct {
	// Value is n. It must not be modified.
	Value     Element
	wordCount int
	rSquared  Element
	inverter  inverter
}

// NewOrder requires that ListBackends is not empty.
func NewOrder(curve elliptic.Curve) *Order {
	order := curve.Params().N
	return &Order{
		Value:     NewElement(order),
		wordCount: order.BitLen() / 64,
		rSquared:  NewElement(computePowerOfTwo(2*order.BitLen(), order)),
		inverter:  newInverter(order),
	}
}

// Multiply sets z to xy/R mod n, for an x with at most as many bits as n, and y < n.
func (o *Order) Multiply(z, x, y *Element) {
	if o.wordCount == 4 {
		multiplyP256OrderADX(&z[0], &x[0], &y[0], 1)
		z[4], z[5] = 0, 0
	} else {
		multiplyP384OrderADX(&z[0], &x[0], &y[0], 1)
	}
}

// InvertBatch sets inverses[i] to R/values[i] mod n, with one inversion for all. The values
// are in [1, n), there is at least one, and the slices do not overlap.
func (o *Order) InvertBatch(inverses, values []Element) {
	// Until it is replaced, inverses[i] is the product of values[:i+1], divided by R^i.
	inverses[0] = values[0]
	for index := 1; index < len(values); index++ {
		o.Multiply(&inverses[index], &inverses[index-1], &values[index])
	}
	inverse := o.inverter.invert(&inverses[len(values)-1])
	o.Multiply(&inverse, &inverse, &o.rSquared)
	for index := len(values) - 1; index > 0; index-- {
		o.Multiply(&inverses[index], &inverse, &inverses[index-1])
		o.Multiply(&inverse, &inverse, &values[index])
	}
	inverses[0] = inverse
}
