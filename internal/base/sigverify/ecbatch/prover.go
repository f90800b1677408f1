// Package ecbatch proves ECDSA signatures on P-256 and P-384 valid, in vector lanes. It does not prove the few
// valid signatures that need an exceptional addition or whose x is above the order, so a caller must pass
// every signature that it does not prove to a complete verifier.
//
// Its running time depends on its inputs, so it must handle public values only.
package ecbatch

import "navarretrust.example/tilelog/internal/base/sigverify/montgomery"

// MaxBatchSize is the number of signatures that share one inversion.
const MaxBatchSize = 32

// Claim is a signature to prove.
type Claim struct {
	// PublicKey must be the uncompressed encoding of a point on the prover's curve.
	PublicKey         string
	Digest, Signature []byte
	// IsProven is the result. If it is true, ecdsa.VerifyASN1 returns true.
	IsProven bool
}

// Prover keeps tables for the keys that it has seen, in at most twice tierBytes. It is safe for concurrent use.
type Prover struct {
	curve  *Curve
	tables *tableCache
}

// NewProver returns a prover without any key's table.
func NewProver(curve *Curve) *Prover { return &Prover{curve, newTableCache(curve, tierBytes)} }

// Prove sets IsProven in each of claims. It allocates only to build a table.
func (p *Prover) Prove(claims []Claim) {
	w := p.curve.workspaces.Get().(*workspace)
	defer p.curve.workspaces.Put(w)
	for len(claims) > 0 {
		count := min(len(claims), MaxBatchSize)
		p.proveBatch(w, claims[:count])
		claims = claims[count:]
	}
}

func (p *Prover) proveBatch(w *workspace, claims []Claim) {
	// claimIndexes has the index of each equation's claim. A malformed claim has no equation.
	claimIndexes := make([]int, 0, MaxBatchSize)
	for index := range claims {
		claim, next := &claims[index], len(claimIndexes)
		claim.IsProven = false
		if len(claim.Digest) > 0 && p.curve.parseSignature(claim.Signature, &w.equations[next].r, &w.s[next]) {
			w.equations[next].e = p.curve.parseDigest(claim.Digest)
			w.equations[next].keyTable = p.tables.getTable(claim.PublicKey)
			claimIndexes = append(claimIndexes, index)
		}
	}
	w.checkEquations(len(claimIndexes))
	for equationIndex, claimIndex := range claimIndexes {
		claims[claimIndex].IsProven = w.equations[equationIndex].isSatisfied
	}
}

// equation states that r is the x coordinate of (e/s)G + (r/s)Q, as in FIPS 186-5, section 6.4.2.
type equation struct {
	e, r montgomery.Element
	// keyTable has the multiples of Q.
	keyTable    *table
	isSatisfied bool
}
