//go:build !amd64 || purego

package montgomery

// ListBackends returns the backends that this processor supports, which is none.
func ListBackends() []Backend { return nil }

var fieldKernelsByBackend map[Backend]map[int]fieldKernels

// Without a backend, nothing calls the kernels.
var (
	prefetchEntries                                               func(words *uint64, offsets *[LaneCount]uint32, lastWord int)
	selectIFMA                                                    func(z, x *uint64, laneMask uint32, limbCount int)
	deinterleaveIFMA                                              func(even, odd, x, y *uint64, limbCount int)
	multiplyP256OrderADX, multiplyP384OrderADX                    func(z, x, y *uint64, count int)
	multiply40LimbsIFMA, multiply60LimbsIFMA, multiply80LimbsIFMA func(z, x, y, modulus *uint64, negatedInverse uint64)
	multiply32WordsADX, multiply48WordsADX, multiply64WordsADX    func(z, x, y, modulus *uint64, negatedInverse uint64)
)
