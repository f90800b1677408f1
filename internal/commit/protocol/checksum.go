package protocol

import (
	"hash/crc32"
	"math"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the running CRC-32C of a log's serialized entries.
type Checksum uint32

// Extend returns the checksum after further entry bytes.
func (c Checksum) Extend(entries []byte) Checksum {
	return Checksum(crc32.Update(uint32(c), castagnoli, entries))
}

// Rewind inverts Extend. It needs only the length of the last entry bytes, and their own checksum, which extends 0.
func (c Checksum) Rewind(suffix Checksum, byteCount int) Checksum {
	// Extend multiplies its receiver by x^(8*byteCount) modulo the polynomial, and adds suffix. The highest bit is x^0.
	const inverseOfX = crc32.Castagnoli<<1&math.MaxUint32 | 1
	result := c ^ suffix
	for power, exponent := Checksum(inverseOfX), 8*uint64(byteCount); exponent > 0; power, exponent = power.multiply(power), exponent/2 {
		if exponent%2 == 1 {
			result = result.multiply(power)
		}
	}
	return result
}

func (c Checksum) multiply(factor Checksum) (product Checksum) {
	for ; factor != 0; factor <<= 1 {
		product ^= c * (factor >> 31)
		c = c>>1 ^ crc32.Castagnoli*(c&1)
	}
	return product
}
