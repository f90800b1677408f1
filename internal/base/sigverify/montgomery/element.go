package montgomery

import (
	"encoding/binary"
	"math/big"
	"math/bits"
)

const maxWordCount = 6

// Element is an integer below 2^384, with the least significant word first.
type Element [maxWordCount]uint64

// NewElement converts a value in [0, 2^384).
func NewElement(value *big.Int) Element { return ParseElement(value.Bytes()) }

// ParseElement converts at most 48 big-endian bytes.
func ParseElement(encoded []byte) (element Element) {
	var padded [8 * maxWordCount]byte
	copy(padded[len(padded)-len(encoded):], encoded)
	for index := range element {
		element[index] = binary.BigEndian.Uint64(padded[len(padded)-8*(index+1):])
	}
	return element
}

// Subtract returns x - y mod 2^384, and whether x < y.
func (x *Element) Subtract(y *Element) (difference Element, isLess bool) {
	var borrow uint64
	for index := range difference {
		difference[index], borrow = bits.Sub64(x[index], y[index], borrow)
	}
	return difference, borrow != 0
}

// repackBits sets output, with outputBits bits per limb, to the low bits of input, with inputBits
// bits per limb. Each width is from 32 to 64.
func repackBits(output []uint64, outputBits uint, input []uint64, inputBits uint) {
	var inputIndex int
	var usedBits uint
	for index := range output {
		var limb uint64
		for filledBits := uint(0); filledBits < outputBits && inputIndex < len(input); {
			limb |= input[inputIndex] >> (usedBits & 63) << (filledBits & 63)
			bitCount := min(outputBits-filledBits, inputBits-usedBits)
			filledBits += bitCount
			if usedBits += bitCount; usedBits == inputBits {
				inputIndex, usedBits = inputIndex+1, 0
			}
		}
		output[index] = limb & (1<<outputBits - 1)
	}
}

// computePowerOfTwo returns 2^exponent mod modulus.
func computePowerOfTwo(exponent int, modulus *big.Int) *big.Int {
	power := new(big.Int).Lsh(big.NewInt(1), uint(exponent))
	return power.Mod(power, modulus)
}

// invertWord returns 1/x mod 2^64 for an odd x. Each Newton step doubles the 3 correct bits of x.
func invertWord(x uint64) uint64 {
	inverse := x
	for range 5 {
		inverse *= 2 - x*inverse
	}
	return inverse
}
