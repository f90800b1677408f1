// Package montgomery has modular arithmetic in assembly for verifying signatures.
//
// Its running time depends on its inputs, so it must handle public values only.
package montgomery

//go:generate go run -C generator . -out ../kernels_amd64.s -stubs ../kernels_amd64.go -pkg montgomery

// Backend is a set of processor instructions.
type Backend string

const (
	// IFMA computes 8 lanes at once in 52-bit limbs, with AVX-512.
	IFMA Backend = "IFMA"
	// ADX computes one lane after another in 64-bit words.
	ADX Backend = "ADX"
)
