package names

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/cryptobyte/asn1"
)

func TestCommonNameInEveryStringType(t *testing.T) {
	for _, test := range []struct {
		tag             asn1.Tag
		value, expected string
	}{
		{asn1.UTF8String, "é.example", "é.example"},
		{asn1.IA5String, "*.example", "*.example"},
		{asn1.T61String, "\xe9.example", "é.example"},
		{tagBMPString, "\x00\xe9\x20\xac\x00\x00", "é€"},
		{tagNumericString, "12 3", "12 3"},
		{asn1.UTF8String, "\xff", ""},
		{asn1.OCTET_STRING, "example", ""},
	} {
		length := byte(len(test.value))
		var parsed subject
		parsed.addName(append([]byte{0x30, length + 11, 0x31, length + 9, 0x30, length + 7, 6, 3, 0x55, 4, 3, byte(test.tag), length}, test.value...))
		require.Equal(t, test.expected, parsed.CommonName)
	}
}
