package testca

import (
	"math/bits"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// maxHeaderBytes covers a tag and a length below 2^32.
const maxHeaderBytes = 6

func appendHeader(output []byte, tag asn1.Tag, length int) []byte {
	if length < 0x80 {
		return append(output, byte(tag), byte(length))
	}
	byteCount := (bits.Len(uint(length)) + 7) / 8
	output = append(output, byte(tag), byte(0x80|byteCount))
	for i := byteCount - 1; i >= 0; i-- {
		output = append(output, byte(length>>(8*i)))
	}
	return output
}

// wrapSuffix makes output[start:] the content of one element for each tag, innermost first.
func wrapSuffix(output []byte, start int, tags ...asn1.Tag) []byte {
	for _, tag := range tags {
		var header [maxHeaderBytes]byte
		output = slices.Insert(output, start, appendHeader(header[:0], tag, len(output)-start)...)
	}
	return output
}

func appendDER(output []byte, tag asn1.Tag, parts ...[]byte) []byte {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	output = appendHeader(slices.Grow(output, maxHeaderBytes+length), tag, length)
	for _, part := range parts {
		output = append(output, part...)
	}
	return output
}

func encodeDER(tag asn1.Tag, parts ...[]byte) []byte { return appendDER(nil, tag, parts...) }

func encodeSequence(parts ...[]byte) []byte { return encodeDER(asn1.SEQUENCE, parts...) }

func encodeBitString(content []byte) []byte { return encodeDER(asn1.BIT_STRING, []byte{0}, content) }

// wrapExtension makes output[start:] the value of an extension.
func wrapExtension(output []byte, start int, oid []byte) []byte {
	return wrapSuffix(slices.Insert(wrapSuffix(output, start, asn1.OCTET_STRING), start, oid...), start, asn1.SEQUENCE)
}

func encodeExtension(oid, value []byte) []byte { return wrapExtension(slices.Clone(value), 0, oid) }

func encodeCriticalExtension(oid, value []byte) []byte {
	return encodeExtension(slices.Concat(oid, derTrue), value)
}

func encodeOID(components ...int) []byte {
	var builder cryptobyte.Builder
	builder.AddASN1ObjectIdentifier(components)
	return builder.BytesOrPanic()
}

// appendTime follows RFC 5280, section 4.1.2.5.
func appendTime(output []byte, instant time.Time) []byte {
	if instant = instant.UTC(); instant.Year() < 2050 {
		return wrapSuffix(instant.AppendFormat(output, "060102150405Z"), len(output), asn1.UTCTime)
	}
	return wrapSuffix(instant.AppendFormat(output, "20060102150405Z"), len(output), asn1.GeneralizedTime)
}
