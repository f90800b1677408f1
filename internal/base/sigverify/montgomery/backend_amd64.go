//go:build !purego

package montgomery

import "golang.org/x/sys/cpu"

// ListBackends returns the backends that this processor supports, the fastest first.
// GODEBUG=cpu.avx512f=off removes IFMA, and GODEBUG=cpu.adx=off removes both.
func ListBackends() []Backend {
	switch {
	case !cpu.X86.HasADX || !cpu.X86.HasBMI2:
		return nil
	case cpu.X86.HasAVX512 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA:
		return []Backend{IFMA, ADX}
	}
	return []Backend{ADX}
}

var fieldKernelsByBackend = map[Backend]map[int]fieldKernels{
	IFMA: {
		256: {multiplyP256IFMA, addP256IFMA, subtractP256IFMA, limbLayout{5, loadP256IFMA}},
		384: {multiplyP384IFMA, addP384IFMA, subtractP384IFMA, limbLayout{8, loadP384IFMA}},
	},
	ADX: {
		256: {multiplyP256ADX, addP256ADX, subtractP256ADX, wordLayout{4}},
		384: {multiplyP384ADX, addP384ADX, subtractP384ADX, wordLayout{6}},
	},
}
