package certificate

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// OID is the content of a DER object identifier.
type OID string

// Extended key usages.
const (
	UsageServerAuth            OID = "\x2b\x06\x01\x05\x05\x07\x03\x01"         // 1.3.6.1.5.5.7.3.1
	UsagePrecertificateSigning OID = "\x2b\x06\x01\x04\x01\xd6\x79\x02\x04\x04" // 1.3.6.1.4.1.11129.2.4.4
)

const (
	oidSubjectKeyID     OID = "\x55\x1d\x0e"                             // 2.5.29.14
	oidKeyUsage         OID = "\x55\x1d\x0f"                             // 2.5.29.15
	oidSubjectAltName   OID = "\x55\x1d\x11"                             // 2.5.29.17
	oidBasicConstraints OID = "\x55\x1d\x13"                             // 2.5.29.19
	oidAuthorityKeyID   OID = "\x55\x1d\x23"                             // 2.5.29.35
	oidExtendedKeyUsage OID = "\x55\x1d\x25"                             // 2.5.29.37
	oidPoison           OID = "\x2b\x06\x01\x04\x01\xd6\x79\x02\x04\x03" // 1.3.6.1.4.1.11129.2.4.3

	derNull = "\x05\x00"
)

type extension struct {
	id, value cryptobyte.String
	critical  bool
	// The element is Certificate.extensions[start:end].
	start, end int
}

func (c *Certificate) readExtension(offset int) (e extension, ok bool) {
	input := c.extensions[offset:]
	var content cryptobyte.String
	ok = input.ReadASN1(&content, asn1.SEQUENCE) && content.ReadASN1(&e.id, asn1.OBJECT_IDENTIFIER) &&
		readOptionalBoolean(&content, &e.critical) && content.ReadASN1(&e.value, asn1.OCTET_STRING) && c.acceptsTrailer(content)
	e.start, e.end = offset, len(c.extensions)-len(input)
	return e, ok
}

func readOptionalBoolean(input *cryptobyte.String, output *bool) bool {
	return !input.PeekASN1Tag(asn1.BOOLEAN) || input.ReadASN1Boolean(output)
}

func (c *Certificate) scanExtensions() error {
	for index, offset := 0, 0; offset < len(c.extensions); index++ {
		e, ok := c.readExtension(offset)
		if !ok {
			return fmt.Errorf("malformed extension at index %d", index)
		}
		if OID(e.id) == oidPoison {
			c.poison = e
			c.poisonCount++
		}
		offset = e.end
	}
	return nil
}

// findExtension returns the content of the value of the first extension with
// the given id. The content is empty if the value does not have the given tag.
func (c *Certificate) findExtension(id OID, tag asn1.Tag) (content cryptobyte.String, found bool) {
	for e, ok := c.readExtension(0); ok; e, ok = c.readExtension(e.end) {
		if OID(e.id) == id {
			if !e.value.ReadASN1(&content, tag) {
				return nil, true
			}
			return content, true
		}
	}
	return nil, false
}

// CheckCA fails unless the certificate may sign other certificates.
func (c *Certificate) CheckCA() error {
	var isCA bool
	if constraints, _ := c.findExtension(oidBasicConstraints, asn1.SEQUENCE); !constraints.ReadASN1Boolean(&isCA) || !isCA {
		return errors.New("basicConstraints does not assert cA")
	}
	// usage[0] is the number of padding bits.
	const keyCertSign = 0x04
	if usage, found := c.findExtension(oidKeyUsage, asn1.BIT_STRING); found && (len(usage) < 2 || usage[1]&keyCertSign == 0) {
		return errors.New("keyUsage lacks keyCertSign")
	}
	return nil
}

// HasExtendedKeyUsage reports whether the certificate lists usage explicitly.
func (c *Certificate) HasExtendedKeyUsage(usage OID) bool {
	usages, _ := c.findExtension(oidExtendedKeyUsage, asn1.SEQUENCE)
	var id cryptobyte.String
	for usages.ReadASN1(&id, asn1.OBJECT_IDENTIFIER) {
		if OID(id) == usage {
			return true
		}
	}
	return false
}

// NamesKeyOf reports whether the certificate's authority key identifier is the subject key identifier of issuer.
func (c *Certificate) NamesKeyOf(issuer *Certificate) bool {
	var authorityID cryptobyte.String
	authority, _ := c.findExtension(oidAuthorityKeyID, asn1.SEQUENCE)
	subjectID, _ := issuer.findExtension(oidSubjectKeyID, asn1.OCTET_STRING)
	return len(subjectID) > 0 && authority.ReadASN1(&authorityID, asn1.Tag(0).ContextSpecific()) && bytes.Equal(authorityID, subjectID)
}

// FindAlternativeNames returns the concatenated GeneralName elements of the
// subjectAltName extension, unparsed.
func (c *Certificate) FindAlternativeNames() cryptobyte.String {
	names, _ := c.findExtension(oidSubjectAltName, asn1.SEQUENCE)
	return names
}

// CheckPoison reports whether the certificate is a precertificate. It fails if
// the poison extension violates RFC 6962, section 3.1.
func (c *Certificate) CheckPoison() (isPrecertificate bool, err error) {
	switch {
	case c.poisonCount == 0:
		return false, nil
	case c.poisonCount > 1:
		return false, fmt.Errorf("%d poison extensions, expected one", c.poisonCount)
	case !c.poison.critical:
		return false, errors.New("poison extension is not critical")
	case string(c.poison.value) != derNull:
		return false, errors.New("poison extension value is not ASN.1 NULL")
	}
	return true, nil
}

// RemovePoison returns a copy of a precertificate's TBSCertificate without the
// poison extension. Only the enclosing lengths change.
func (c *Certificate) RemovePoison() []byte {
	builder := cryptobyte.NewBuilder(make([]byte, 0, len(c.tbs)))
	builder.AddASN1(asn1.SEQUENCE, func(tbs *cryptobyte.Builder) {
		tbs.AddBytes(c.tbsFields)
		tbs.AddASN1(tagExtensions, func(tagged *cryptobyte.Builder) {
			tagged.AddASN1(asn1.SEQUENCE, func(extensions *cryptobyte.Builder) {
				extensions.AddBytes(c.extensions[:c.poison.start])
				extensions.AddBytes(c.extensions[c.poison.end:])
			})
			tagged.AddBytes(c.extensionsTrailer)
		})
		tbs.AddBytes(c.tbsTrailer)
	})
	// Each length is at most one that Parse has read, so none overflows.
	return builder.BytesOrPanic()
}
