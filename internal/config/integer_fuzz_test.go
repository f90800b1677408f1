package config

import (
	"math/big"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParseInteger compares each accepted value with exact arithmetic.
func FuzzParseInteger(f *testing.F) {
	for _, text := range []string{"0", "-7", "1_000", "1e6", "2.50e1", "1.5", "010", "0x10", "inf", "9007199254740993", "1e-400", "2.99999999999999999"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if value, isValid := parseInteger(text); isValid {
			expected, isNumber := new(big.Rat).SetString(strings.ReplaceAll(text, "_", ""))
			require.True(t, isNumber)
			require.Equal(t, expected.RatString(), strconv.Itoa(value))
		}
	})
}
