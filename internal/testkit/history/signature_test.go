package history

import (
	"testing"

	ct "github.com/google/certificate-transparency-go"
	"github.com/stretchr/testify/require"
)

func TestParseSignatureRequiresStrictDER(t *testing.T) {
	for der, expected := range map[string]bool{
		"\x30\x06\x02\x01\x01\x02\x01\x01":             true,
		"\x30\x06\x02\x01\x01\x02\x01\x01\x00":         false,
		"\x30\x09\x02\x01\x01\x02\x01\x01\x02\x01\x01": false,
		"\x30\x07\x02\x02\x00\x01\x02\x01\x01":         false,
		"\x30\x81\x06\x02\x01\x01\x02\x01\x01":         false,
	} {
		require.Equal(t, expected, parseSignature(append([]byte{4, 3, 0, byte(len(der))}, der...), new(ct.DigitallySigned)), "%x", der)
	}
}
