package sigverify

import (
	"crypto/elliptic"
	"math/big"
	"math/bits"

	"filippo.io/nistec"
	"golang.org/x/crypto/cryptobyte"
)

type field256 [4]uint64

func (z *field256) mul(x, y *field256) {
	var c, m, top uint64
	var t0, t1, t2, t3, t4, h0, l0, h1, l1, h2, l2, h3, l3 uint64
	h0, l0 = bits.Mul64(x[0], y[0])
	h1, l1 = bits.Mul64(x[1], y[0])
	h2, l2 = bits.Mul64(x[2], y[0])
	h3, l3 = bits.Mul64(x[3], y[0])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	t0 = l0
	t1 = l1
	t2 = l2
	t3 = l3
	t4 = h3
	m = t0
	h3, l3 = bits.Mul64(m, 0xffffffff00000001)
	l0, l1 = m<<32, m>>32
	t0, c = bits.Add64(t1, l0, 0)
	t1, c = bits.Add64(t2, l1, c)
	t2, c = bits.Add64(t3, l3, c)
	t3, c = bits.Add64(t4, h3, c)
	t4, _ = bits.Add64(top, 0, c)
	h0, l0 = bits.Mul64(x[0], y[1])
	h1, l1 = bits.Mul64(x[1], y[1])
	h2, l2 = bits.Mul64(x[2], y[1])
	h3, l3 = bits.Mul64(x[3], y[1])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	t0, c = bits.Add64(t0, l0, 0)
	t1, c = bits.Add64(t1, l1, c)
	t2, c = bits.Add64(t2, l2, c)
	t3, c = bits.Add64(t3, l3, c)
	t4, top = bits.Add64(t4, h3, c)
	m = t0
	h3, l3 = bits.Mul64(m, 0xffffffff00000001)
	l0, l1 = m<<32, m>>32
	t0, c = bits.Add64(t1, l0, 0)
	t1, c = bits.Add64(t2, l1, c)
	t2, c = bits.Add64(t3, l3, c)
	t3, c = bits.Add64(t4, h3, c)
	t4, _ = bits.Add64(top, 0, c)
	h0, l0 = bits.Mul64(x[0], y[2])
	h1, l1 = bits.Mul64(x[1], y[2])
	h2, l2 = bits.Mul64(x[2], y[2])
	h3, l3 = bits.Mul64(x[3], y[2])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	t0, c = bits.Add64(t0, l0, 0)
	t1, c = bits.Add64(t1, l1, c)
	t2, c = bits.Add64(t2, l2, c)
	t3, c = bits.Add64(t3, l3, c)
	t4, top = bits.Add64(t4, h3, c)
	m = t0
	h3, l3 = bits.Mul64(m, 0xffffffff00000001)
	l0, l1 = m<<32, m>>32
	t0, c = bits.Add64(t1, l0, 0)
	t1, c = bits.Add64(t2, l1, c)
	t2, c = bits.Add64(t3, l3, c)
	t3, c = bits.Add64(t4, h3, c)
	t4, _ = bits.Add64(top, 0, c)
	h0, l0 = bits.Mul64(x[0], y[3])
	h1, l1 = bits.Mul64(x[1], y[3])
	h2, l2 = bits.Mul64(x[2], y[3])
	h3, l3 = bits.Mul64(x[3], y[3])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	t0, c = bits.Add64(t0, l0, 0)
	t1, c = bits.Add64(t1, l1, c)
	t2, c = bits.Add64(t2, l2, c)
	t3, c = bits.Add64(t3, l3, c)
	t4, top = bits.Add64(t4, h3, c)
	m = t0
	h3, l3 = bits.Mul64(m, 0xffffffff00000001)
	l0, l1 = m<<32, m>>32
	t0, c = bits.Add64(t1, l0, 0)
	t1, c = bits.Add64(t2, l1, c)
	t2, c = bits.Add64(t3, l3, c)
	t3, c = bits.Add64(t4, h3, c)
	t4, _ = bits.Add64(top, 0, c)
	l0, c = bits.Sub64(t0, 0xffffffffffffffff, 0)
	l1, c = bits.Sub64(t1, 0xffffffff, c)
	l2, c = bits.Sub64(t2, 0x0, c)
	l3, c = bits.Sub64(t3, 0xffffffff00000001, c)
	m, _ = bits.Sub64(t4, 0, c)
	z[0] = l0 ^ (l0^t0)&m
	z[1] = l1 ^ (l1^t1)&m
	z[2] = l2 ^ (l2^t2)&m
	z[3] = l3 ^ (l3^t3)&m
}

func (z *field256) sub(x, y *field256) {
	t0, c := bits.Sub64(x[0], y[0], 0)
	t1, c := bits.Sub64(x[1], y[1], c)
	t2, c := bits.Sub64(x[2], y[2], c)
	t3, c := bits.Sub64(x[3], y[3], c)
	m0 := -c & 0xffffffffffffffff
	m1 := -c & 0xffffffff
	m2 := -c & 0x0
	m3 := -c & 0xffffffff00000001
	z[0], c = bits.Add64(t0, m0, 0)
	z[1], c = bits.Add64(t1, m1, c)
	z[2], c = bits.Add64(t2, m2, c)
	z[3], _ = bits.Add64(t3, m3, c)
}

func newField256(x *big.Int) (z field256) {
	for i, word := range new(big.Int).Mod(new(big.Int).Lsh(x, 256), elliptic.P256().Params().P).Bits() {
		z[i] = uint64(word)
	}
	return z
}

type affineTable256 struct {
	source *table[nistec.P256Point, *nistec.P256Point]
	rows   [][][2]field256
}

func newAffineTable256(base *nistec.P256Point, windowBits int) (t affineTable256) {
	t.source = newTable(nistec.NewP256Point, base, 256, windowBits)
	for _, row := range t.source.rows {
		converted := make([][2]field256, len(row))
		for j := range row {
			encoded := row[j].Bytes()[1:]
			converted[j] = [2]field256{newField256(new(big.Int).SetBytes(encoded[:256/8])), newField256(new(big.Int).SetBytes(encoded[256/8:]))}
		}
		t.rows = append(t.rows, converted)
	}
	return t
}

func (t affineTable256) appendTerms(terms [][2]field256, scalar *big.Int) [][2]field256 {
	for i, digit := range t.source.appendDigits(make([]int, 0, 64), scalar.Bits()) {
		if digit != 0 {
			terms = append(terms, t.rows[i][max(digit, -digit)-1])
		}
		if digit < 0 {
			y := &terms[len(terms)-1][1]
			y.sub(new(field256), y)
		}
	}
	return terms
}

// newMixedPrecomputeFunc256 is for timing only: it rejects a valid signature whose
// partial sum equals a term or its opposite, and does not check encodings.
func newMixedPrecomputeFunc256(generatorWindowBits, keyWindowBits int) precomputeFunc {
	generator, order := newAffineTable256(nistec.NewP256Point().SetGenerator(), generatorWindowBits), elliptic.P256().Params().N
	one := newField256(big.NewInt(1))
	return func(publicKey []byte) (verifyFunc, error) {
		base, err := nistec.NewP256Point().SetBytes(publicKey)
		key := newAffineTable256(base, keyWindowBits)
		return func(digest, signature []byte) bool {
			var r, s, e, u big.Int
			input := cryptobyte.String(signature[2:])
			input.ReadASN1Integer(&r)
			input.ReadASN1Integer(&s)
			s.ModInverse(&s, order)
			terms := generator.appendTerms(make([][2]field256, 0, 80), u.Mod(u.Mul(e.SetBytes(digest), &s), order))
			terms = key.appendTerms(terms, u.Mod(u.Mul(&r, &s), order))
			x, y, zz, zzz := terms[0][0], terms[0][1], one, one
			var p, w, pp, ppp, q field256
			for i := 1; i < len(terms); i++ {
				p.mul(&terms[i][0], &zz)
				w.mul(&terms[i][1], &zzz)
				p.sub(&p, &x)
				w.sub(&w, &y)
				pp.mul(&p, &p)
				ppp.mul(&p, &pp)
				q.mul(&x, &pp)
				x.mul(&w, &w)
				x.sub(&x, &ppp)
				x.sub(&x, &q)
				x.sub(&x, &q)
				q.sub(&q, &x)
				q.mul(&q, &w)
				y.mul(&y, &ppp)
				y.sub(&q, &y)
				zz.mul(&zz, &pp)
				zzz.mul(&zzz, &ppp)
			}
			q = newField256(&r)
			q.mul(&q, &zz)
			return zz != field256{} && q == x
		}, err
	}
}

type field384 [6]uint64

func (z *field384) mul(x, y *field384) {
	var c, m, top uint64
	var t0, t1, t2, t3, t4, t5, t6, h0, l0, h1, l1, h2, l2, h3, l3, h4, l4, h5, l5 uint64
	h0, l0 = bits.Mul64(x[0], y[0])
	h1, l1 = bits.Mul64(x[1], y[0])
	h2, l2 = bits.Mul64(x[2], y[0])
	h3, l3 = bits.Mul64(x[3], y[0])
	h4, l4 = bits.Mul64(x[4], y[0])
	h5, l5 = bits.Mul64(x[5], y[0])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	l4, c = bits.Add64(l4, h3, c)
	l5, c = bits.Add64(l5, h4, c)
	h5, _ = bits.Add64(h5, 0, c)
	t0 = l0
	t1 = l1
	t2 = l2
	t3 = l3
	t4 = l4
	t5 = l5
	t6 = h5
	m = t0 + t0<<32
	h0, l0 = bits.Mul64(m, 0xffffffff00000001)
	h1, l1 = bits.Mul64(m, 0xffffffff)
	l1, c = bits.Add64(l1, h0, 0)
	l2, l3 = bits.Add64(m, h1, c)
	t0, c = bits.Sub64(t1, l1, 0)
	t1, c = bits.Sub64(t2, l2, c)
	t2, c = bits.Sub64(t3, l3, c)
	t3, c = bits.Sub64(t4, 0, c)
	t4, c = bits.Sub64(t5, 0, c)
	m, _ = bits.Sub64(m, 0, c)
	t5, c = bits.Add64(t6, m, 0)
	t6, _ = bits.Add64(top, 0, c)
	h0, l0 = bits.Mul64(x[0], y[1])
	h1, l1 = bits.Mul64(x[1], y[1])
	h2, l2 = bits.Mul64(x[2], y[1])
	h3, l3 = bits.Mul64(x[3], y[1])
	h4, l4 = bits.Mul64(x[4], y[1])
	h5, l5 = bits.Mul64(x[5], y[1])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	l4, c = bits.Add64(l4, h3, c)
	l5, c = bits.Add64(l5, h4, c)
	h5, _ = bits.Add64(h5, 0, c)
	t0, c = bits.Add64(t0, l0, 0)
	t1, c = bits.Add64(t1, l1, c)
	t2, c = bits.Add64(t2, l2, c)
	t3, c = bits.Add64(t3, l3, c)
	t4, c = bits.Add64(t4, l4, c)
	t5, c = bits.Add64(t5, l5, c)
	t6, top = bits.Add64(t6, h5, c)
	m = t0 + t0<<32
	h0, l0 = bits.Mul64(m, 0xffffffff00000001)
	h1, l1 = bits.Mul64(m, 0xffffffff)
	l1, c = bits.Add64(l1, h0, 0)
	l2, l3 = bits.Add64(m, h1, c)
	t0, c = bits.Sub64(t1, l1, 0)
	t1, c = bits.Sub64(t2, l2, c)
	t2, c = bits.Sub64(t3, l3, c)
	t3, c = bits.Sub64(t4, 0, c)
	t4, c = bits.Sub64(t5, 0, c)
	m, _ = bits.Sub64(m, 0, c)
	t5, c = bits.Add64(t6, m, 0)
	t6, _ = bits.Add64(top, 0, c)
	h0, l0 = bits.Mul64(x[0], y[2])
	h1, l1 = bits.Mul64(x[1], y[2])
	h2, l2 = bits.Mul64(x[2], y[2])
	h3, l3 = bits.Mul64(x[3], y[2])
	h4, l4 = bits.Mul64(x[4], y[2])
	h5, l5 = bits.Mul64(x[5], y[2])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	l4, c = bits.Add64(l4, h3, c)
	l5, c = bits.Add64(l5, h4, c)
	h5, _ = bits.Add64(h5, 0, c)
	t0, c = bits.Add64(t0, l0, 0)
	t1, c = bits.Add64(t1, l1, c)
	t2, c = bits.Add64(t2, l2, c)
	t3, c = bits.Add64(t3, l3, c)
	t4, c = bits.Add64(t4, l4, c)
	t5, c = bits.Add64(t5, l5, c)
	t6, top = bits.Add64(t6, h5, c)
	m = t0 + t0<<32
	h0, l0 = bits.Mul64(m, 0xffffffff00000001)
	h1, l1 = bits.Mul64(m, 0xffffffff)
	l1, c = bits.Add64(l1, h0, 0)
	l2, l3 = bits.Add64(m, h1, c)
	t0, c = bits.Sub64(t1, l1, 0)
	t1, c = bits.Sub64(t2, l2, c)
	t2, c = bits.Sub64(t3, l3, c)
	t3, c = bits.Sub64(t4, 0, c)
	t4, c = bits.Sub64(t5, 0, c)
	m, _ = bits.Sub64(m, 0, c)
	t5, c = bits.Add64(t6, m, 0)
	t6, _ = bits.Add64(top, 0, c)
	h0, l0 = bits.Mul64(x[0], y[3])
	h1, l1 = bits.Mul64(x[1], y[3])
	h2, l2 = bits.Mul64(x[2], y[3])
	h3, l3 = bits.Mul64(x[3], y[3])
	h4, l4 = bits.Mul64(x[4], y[3])
	h5, l5 = bits.Mul64(x[5], y[3])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	l4, c = bits.Add64(l4, h3, c)
	l5, c = bits.Add64(l5, h4, c)
	h5, _ = bits.Add64(h5, 0, c)
	t0, c = bits.Add64(t0, l0, 0)
	t1, c = bits.Add64(t1, l1, c)
	t2, c = bits.Add64(t2, l2, c)
	t3, c = bits.Add64(t3, l3, c)
	t4, c = bits.Add64(t4, l4, c)
	t5, c = bits.Add64(t5, l5, c)
	t6, top = bits.Add64(t6, h5, c)
	m = t0 + t0<<32
	h0, l0 = bits.Mul64(m, 0xffffffff00000001)
	h1, l1 = bits.Mul64(m, 0xffffffff)
	l1, c = bits.Add64(l1, h0, 0)
	l2, l3 = bits.Add64(m, h1, c)
	t0, c = bits.Sub64(t1, l1, 0)
	t1, c = bits.Sub64(t2, l2, c)
	t2, c = bits.Sub64(t3, l3, c)
	t3, c = bits.Sub64(t4, 0, c)
	t4, c = bits.Sub64(t5, 0, c)
	m, _ = bits.Sub64(m, 0, c)
	t5, c = bits.Add64(t6, m, 0)
	t6, _ = bits.Add64(top, 0, c)
	h0, l0 = bits.Mul64(x[0], y[4])
	h1, l1 = bits.Mul64(x[1], y[4])
	h2, l2 = bits.Mul64(x[2], y[4])
	h3, l3 = bits.Mul64(x[3], y[4])
	h4, l4 = bits.Mul64(x[4], y[4])
	h5, l5 = bits.Mul64(x[5], y[4])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	l4, c = bits.Add64(l4, h3, c)
	l5, c = bits.Add64(l5, h4, c)
	h5, _ = bits.Add64(h5, 0, c)
	t0, c = bits.Add64(t0, l0, 0)
	t1, c = bits.Add64(t1, l1, c)
	t2, c = bits.Add64(t2, l2, c)
	t3, c = bits.Add64(t3, l3, c)
	t4, c = bits.Add64(t4, l4, c)
	t5, c = bits.Add64(t5, l5, c)
	t6, top = bits.Add64(t6, h5, c)
	m = t0 + t0<<32
	h0, l0 = bits.Mul64(m, 0xffffffff00000001)
	h1, l1 = bits.Mul64(m, 0xffffffff)
	l1, c = bits.Add64(l1, h0, 0)
	l2, l3 = bits.Add64(m, h1, c)
	t0, c = bits.Sub64(t1, l1, 0)
	t1, c = bits.Sub64(t2, l2, c)
	t2, c = bits.Sub64(t3, l3, c)
	t3, c = bits.Sub64(t4, 0, c)
	t4, c = bits.Sub64(t5, 0, c)
	m, _ = bits.Sub64(m, 0, c)
	t5, c = bits.Add64(t6, m, 0)
	t6, _ = bits.Add64(top, 0, c)
	h0, l0 = bits.Mul64(x[0], y[5])
	h1, l1 = bits.Mul64(x[1], y[5])
	h2, l2 = bits.Mul64(x[2], y[5])
	h3, l3 = bits.Mul64(x[3], y[5])
	h4, l4 = bits.Mul64(x[4], y[5])
	h5, l5 = bits.Mul64(x[5], y[5])
	l1, c = bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	l4, c = bits.Add64(l4, h3, c)
	l5, c = bits.Add64(l5, h4, c)
	h5, _ = bits.Add64(h5, 0, c)
	t0, c = bits.Add64(t0, l0, 0)
	t1, c = bits.Add64(t1, l1, c)
	t2, c = bits.Add64(t2, l2, c)
	t3, c = bits.Add64(t3, l3, c)
	t4, c = bits.Add64(t4, l4, c)
	t5, c = bits.Add64(t5, l5, c)
	t6, top = bits.Add64(t6, h5, c)
	m = t0 + t0<<32
	h0, l0 = bits.Mul64(m, 0xffffffff00000001)
	h1, l1 = bits.Mul64(m, 0xffffffff)
	l1, c = bits.Add64(l1, h0, 0)
	l2, l3 = bits.Add64(m, h1, c)
	t0, c = bits.Sub64(t1, l1, 0)
	t1, c = bits.Sub64(t2, l2, c)
	t2, c = bits.Sub64(t3, l3, c)
	t3, c = bits.Sub64(t4, 0, c)
	t4, c = bits.Sub64(t5, 0, c)
	m, _ = bits.Sub64(m, 0, c)
	t5, c = bits.Add64(t6, m, 0)
	t6, _ = bits.Add64(top, 0, c)
	l0, c = bits.Sub64(t0, 0xffffffff, 0)
	l1, c = bits.Sub64(t1, 0xffffffff00000000, c)
	l2, c = bits.Sub64(t2, 0xfffffffffffffffe, c)
	l3, c = bits.Sub64(t3, 0xffffffffffffffff, c)
	l4, c = bits.Sub64(t4, 0xffffffffffffffff, c)
	l5, c = bits.Sub64(t5, 0xffffffffffffffff, c)
	m, _ = bits.Sub64(t6, 0, c)
	z[0] = l0 ^ (l0^t0)&m
	z[1] = l1 ^ (l1^t1)&m
	z[2] = l2 ^ (l2^t2)&m
	z[3] = l3 ^ (l3^t3)&m
	z[4] = l4 ^ (l4^t4)&m
	z[5] = l5 ^ (l5^t5)&m
}

func (z *field384) sub(x, y *field384) {
	t0, c := bits.Sub64(x[0], y[0], 0)
	t1, c := bits.Sub64(x[1], y[1], c)
	t2, c := bits.Sub64(x[2], y[2], c)
	t3, c := bits.Sub64(x[3], y[3], c)
	t4, c := bits.Sub64(x[4], y[4], c)
	t5, c := bits.Sub64(x[5], y[5], c)
	m0 := -c & 0xffffffff
	m1 := -c & 0xffffffff00000000
	m2 := -c & 0xfffffffffffffffe
	m3 := -c & 0xffffffffffffffff
	m4 := -c & 0xffffffffffffffff
	m5 := -c & 0xffffffffffffffff
	z[0], c = bits.Add64(t0, m0, 0)
	z[1], c = bits.Add64(t1, m1, c)
	z[2], c = bits.Add64(t2, m2, c)
	z[3], c = bits.Add64(t3, m3, c)
	z[4], c = bits.Add64(t4, m4, c)
	z[5], _ = bits.Add64(t5, m5, c)
}

func newField384(x *big.Int) (z field384) {
	for i, word := range new(big.Int).Mod(new(big.Int).Lsh(x, 384), elliptic.P384().Params().P).Bits() {
		z[i] = uint64(word)
	}
	return z
}

type affineTable384 struct {
	source *table[nistec.P384Point, *nistec.P384Point]
	rows   [][][2]field384
}

func newAffineTable384(base *nistec.P384Point, windowBits int) (t affineTable384) {
	t.source = newTable(nistec.NewP384Point, base, 384, windowBits)
	for _, row := range t.source.rows {
		converted := make([][2]field384, len(row))
		for j := range row {
			encoded := row[j].Bytes()[1:]
			converted[j] = [2]field384{newField384(new(big.Int).SetBytes(encoded[:384/8])), newField384(new(big.Int).SetBytes(encoded[384/8:]))}
		}
		t.rows = append(t.rows, converted)
	}
	return t
}

func (t affineTable384) appendTerms(terms [][2]field384, scalar *big.Int) [][2]field384 {
	for i, digit := range t.source.appendDigits(make([]int, 0, 64), scalar.Bits()) {
		if digit != 0 {
			terms = append(terms, t.rows[i][max(digit, -digit)-1])
		}
		if digit < 0 {
			y := &terms[len(terms)-1][1]
			y.sub(new(field384), y)
		}
	}
	return terms
}

// newMixedPrecomputeFunc384 is for timing only: it rejects a valid signature whose
// partial sum equals a term or its opposite, and does not check encodings.
func newMixedPrecomputeFunc384(generatorWindowBits, keyWindowBits int) precomputeFunc {
	generator, order := newAffineTable384(nistec.NewP384Point().SetGenerator(), generatorWindowBits), elliptic.P384().Params().N
	one := newField384(big.NewInt(1))
	return func(publicKey []byte) (verifyFunc, error) {
		base, err := nistec.NewP384Point().SetBytes(publicKey)
		key := newAffineTable384(base, keyWindowBits)
		return func(digest, signature []byte) bool {
			var r, s, e, u big.Int
			input := cryptobyte.String(signature[2:])
			input.ReadASN1Integer(&r)
			input.ReadASN1Integer(&s)
			s.ModInverse(&s, order)
			terms := generator.appendTerms(make([][2]field384, 0, 80), u.Mod(u.Mul(e.SetBytes(digest), &s), order))
			terms = key.appendTerms(terms, u.Mod(u.Mul(&r, &s), order))
			x, y, zz, zzz := terms[0][0], terms[0][1], one, one
			var p, w, pp, ppp, q field384
			for i := 1; i < len(terms); i++ {
				p.mul(&terms[i][0], &zz)
				w.mul(&terms[i][1], &zzz)
				p.sub(&p, &x)
				w.sub(&w, &y)
				pp.mul(&p, &p)
				ppp.mul(&p, &pp)
				q.mul(&x, &pp)
				x.mul(&w, &w)
				x.sub(&x, &ppp)
				x.sub(&x, &q)
				x.sub(&x, &q)
				q.sub(&q, &x)
				q.mul(&q, &w)
				y.mul(&y, &ppp)
				y.sub(&q, &y)
				zz.mul(&zz, &pp)
				zzz.mul(&zzz, &ppp)
			}
			q = newField384(&r)
			q.mul(&q, &zz)
			return zz != field384{} && q == x
		}, err
	}
}
