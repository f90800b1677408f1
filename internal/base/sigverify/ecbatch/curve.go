package ecbatch

import (
	"crypto/elliptic"
	"sync"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"navarretrust.example/tilelog/internal/base/sigverify/montgomery"
)

// tableShapes are a curve's tables. A compact table costs about as much to build as crypto/ecdsa takes for one
// signature, so every key gets one. journal/vector-verification.md has the measurements.
type tableShapes struct{ generator, wide, compact tableShape }

var tableShapesByBitSize = map[int]tableShapes{
	256: {generator: tableShape{11, 3, 1}, wide: tableShape{8, 4, 1}, compact: tableShape{4, 1, 8}},
	384: {generator: tableShape{12, 4, 1}, wide: tableShape{8, 6, 1}, compact: tableShape{4, 1, 12}},
}

// Curve has what all keys of a curve share. It is safe for concurrent use.
type Curve struct {
	field *montgomery.Field
	// fieldsByLaneCount[n] computes at least the first n lanes.
	fieldsByLaneCount [laneCount + 1]*montgomery.Field
	order             *montgomery.Order
	shapes            tableShapes
	generatorTable    *table
	// workspaces has values of type *workspace.
	workspaces sync.Pool
}

// NewCurve takes one of montgomery.ListBackends, and P-256 or P-384. It builds the generator's table.
func NewCurve(backend montgomery.Backend, curve elliptic.Curve) *Curve {
	parameters := curve.Params()
	c := &Curve{field: montgomery.NewField(backend, curve), order: montgomery.NewOrder(curve), shapes: tableShapesByBitSize[parameters.BitSize]}
	for count := range c.fieldsByLaneCount {
		c.fieldsByLaneCount[count] = c.field.LimitLanes(count)
	}
	length := parameters.BitSize / 8
	generator := make([]byte, 1+2*length)
	parameters.Gx.FillBytes(generator[1 : 1+length])
	parameters.Gy.FillBytes(generator[1+length:])
	c.generatorTable = newTable(c.field, generator, c.shapes.generator)
	c.workspaces.New = func() any { return newWorkspace(c) }
	return c
}

// parseSignature accepts only the DER encoding of two integers in [1, order).
func (c *Curve) parseSignature(signature []byte, r, s *montgomery.Element) bool {
	var content cryptobyte.String
	input := cryptobyte.String(signature)
	return input.ReadASN1(&content, asn1.SEQUENCE) && input.Empty() && c.readScalar(&content, r) && c.readScalar(&content, s) && content.Empty()
}

func (c *Curve) readScalar(input *cryptobyte.String, output *montgomery.Element) bool {
	encoded, isValid := readUnsignedInteger(input)
	if !isValid || len(encoded) > 8*c.field.WordCount {
		return false
	}
	*output = montgomery.ParseElement(encoded)
	_, isBelowOrder := output.Subtract(&c.order.Value)
	return isBelowOrder && *output != montgomery.Element{}
}

// readUnsignedInteger is ReadASN1Integer with a *[]byte, which would allocate.
func readUnsignedInteger(input *cryptobyte.String) (encoded []byte, isValid bool) {
	if !input.ReadASN1Bytes(&encoded, asn1.INTEGER) || len(encoded) == 0 || encoded[0] >= 0x80 {
		return nil, false
	}
	if len(encoded) > 1 && encoded[0] == 0 {
		return encoded[1:], encoded[1] >= 0x80
	}
	return encoded, true
}

// parseDigest returns the leftmost bits of digest, as many as the order has.
func (c *Curve) parseDigest(digest []byte) montgomery.Element {
	return montgomery.ParseElement(digest[:min(len(digest), 8*c.field.WordCount)])
}
