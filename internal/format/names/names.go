// Package names derives names tiles, an extension of static-ct-api for clients
// that need only the names in certificates. A names tile has one JSON line for
// each entry of the data tile with the same index and width.
package names

import (
	"bytes"
	"encoding/json"
	"net"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ContentType is the media type of a names tile.
const ContentType = "application/jsonl; charset=utf-8"

const (
	tagNumericString asn1.Tag = 18
	tagBMPString     asn1.Tag = 30
)

var (
	tagDNSName   = asn1.Tag(2).ContextSpecific()
	tagIPAddress = asn1.Tag(7).ContextSpecific()
)

// The names and order of the fields are part of the format.
type line struct {
	Timestamp ct.Timestamp
	Subject   subject  `json:",omitzero"`
	DNS, IP   []string `json:",omitempty"`
}

type subject struct {
	Country, Organization, OrganizationalUnit, Locality, Province, StreetAddress, PostalCode []string `json:",omitempty"`

	CommonName string `json:",omitempty"`
}

// BuildTile converts an uncompressed data tile, full or partial. It omits names
// that it cannot decode, and fails only if dataTile itself is malformed.
func BuildTile(dataTile []byte) ([]byte, error) {
	leaves, err := ct.ParseLeaves(dataTile)
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	encoder := json.NewEncoder(&output)
	for _, leaf := range leaves {
		entry, result := leaf.Entry(), line{Timestamp: leaf.Timestamp()}
		der := entry.Certificate
		if entry.IsPrecertificate {
			der = entry.Precertificate
		}
		if parsed, err := certificate.Parse(der); err == nil {
			result.Subject.addName(parsed.Subject)
			result.addAlternativeNames(parsed.FindAlternativeNames())
		}
		if err := encoder.Encode(&result); err != nil {
			return nil, err
		}
	}
	return output.Bytes(), nil
}

func (l *line) addAlternativeNames(input cryptobyte.String) {
	var value cryptobyte.String
	var tag asn1.Tag
	for input.ReadAnyASN1(&value, &tag) {
		switch {
		case tag == tagDNSName && utf8.Valid(value):
			l.DNS = append(l.DNS, string(value))
		case tag == tagIPAddress && (len(value) == net.IPv4len || len(value) == net.IPv6len):
			l.IP = append(l.IP, net.IP(value).String())
		}
	}
}

func (s *subject) addName(name cryptobyte.String) {
	var sequence, set, attribute, id, value cryptobyte.String
	var tag asn1.Tag
	name.ReadASN1(&sequence, asn1.SEQUENCE)
	for sequence.ReadASN1(&set, asn1.SET) {
		for set.ReadASN1(&attribute, asn1.SEQUENCE) {
			if attribute.ReadASN1(&id, asn1.OBJECT_IDENTIFIER) && attribute.ReadAnyASN1(&value, &tag) {
				if text, isText := decodeString(tag, value); isText {
					s.addAttribute(id, text)
				}
			}
		}
	}
}

// decodeString reads a T61String as Latin-1, as crypto/x509 does.
func decodeString(tag asn1.Tag, value []byte) (text string, isText bool) {
	var err error
	switch tag {
	case asn1.UTF8String, asn1.PrintableString, asn1.IA5String, tagNumericString:
	case asn1.T61String:
		value, err = charmap.ISO8859_1.NewDecoder().Bytes(value)
	case tagBMPString:
		value, err = unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewDecoder().Bytes(bytes.TrimSuffix(value, []byte{0, 0}))
	default:
		return "", false
	}
	return string(value), err == nil && utf8.Valid(value)
}

func (s *subject) addAttribute(id []byte, value string) {
	const arc = "\x55\x04" // 2.5.4
	switch string(id) {
	case arc + "\x03":
		s.CommonName = value
	case arc + "\x06":
		s.Country = append(s.Country, value)
	case arc + "\x07":
		s.Locality = append(s.Locality, value)
	case arc + "\x08":
		s.Province = append(s.Province, value)
	case arc + "\x09":
		s.StreetAddress = append(s.StreetAddress, value)
	case arc + "\x0a":
		s.Organization = append(s.Organization, value)
	case arc + "\x0b":
		s.OrganizationalUnit = append(s.OrganizationalUnit, value)
	case arc + "\x11":
		s.PostalCode = append(s.PostalCode, value)
	}
}
