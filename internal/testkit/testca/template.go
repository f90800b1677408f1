package testca

import (
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// DER fragments that all leaves share.
var (
	derNull = encodeDER(asn1.NULL)
	derTrue = encodeDER(asn1.BOOLEAN, []byte{0xff})

	version3            = encodeDER(asn1.Tag(0).ContextSpecific().Constructed(), encodeDER(asn1.INTEGER, []byte{2}))
	rsaKeyAlgorithm     = encodeSequence(encodeOID(1, 2, 840, 113549, 1, 1, 1), derNull)
	rsaExponent         = encodeDER(asn1.INTEGER, []byte{1, 0, 1})
	signatureAlgorithms = map[KeyType][]byte{
		RSA2048: encodeSequence(encodeOID(1, 2, 840, 113549, 1, 1, 11), derNull),
		P256:    encodeSequence(encodeOID(1, 2, 840, 10045, 4, 3, 2)),
		P384:    encodeSequence(encodeOID(1, 2, 840, 10045, 4, 3, 3)),
	}

	oidCommonName     = encodeOID(2, 5, 4, 3)
	oidSubjectKeyID   = encodeOID(2, 5, 29, 14)
	oidSubjectAltName = encodeOID(2, 5, 29, 17)
	oidSCTList        = encodeOID(1, 3, 6, 1, 4, 1, 11129, 2, 4, 2)
	poisonExtension   = encodeCriticalExtension(encodeOID(1, 3, 6, 1, 4, 1, 11129, 2, 4, 3), derNull)

	// oidPadding is in the arc that is reserved for examples.
	oidPadding = []int{2, 999, 1}

	hostPrefixes = []string{"", "www.", "mail.", "api.", "shop.", "cdn.", "staging."}
)

// template holds the DER fragments that the leaves of one issuer share.
type template struct {
	algorithm, issuerName, extensions []byte
}

func newTemplate(issuer *x509.Certificate, keyType KeyType) template {
	encodeURL := func(service, path string) []byte {
		url := fmt.Appendf(nil, "http://%x.%s.load-test.example/%s", issuer.SubjectKeyId[:2], service, path)
		return encodeDER(asn1.Tag(6).ContextSpecific(), url)
	}
	explicit := asn1.Tag(0).ContextSpecific().Constructed()
	keyUsage := encodeCriticalExtension(encodeOID(2, 5, 29, 15), encodeDER(asn1.BIT_STRING, []byte{5, 0xa0}))
	serverAuth := encodeExtension(encodeOID(2, 5, 29, 37), encodeSequence(encodeOID(1, 3, 6, 1, 5, 5, 7, 3, 1)))
	basicConstraints := encodeCriticalExtension(encodeOID(2, 5, 29, 19), encodeSequence())
	authorityKeyID := encodeExtension(encodeOID(2, 5, 29, 35),
		encodeSequence(encodeDER(asn1.Tag(0).ContextSpecific(), issuer.SubjectKeyId)))
	authorityAccess := encodeExtension(encodeOID(1, 3, 6, 1, 5, 5, 7, 1, 1), encodeSequence(
		encodeSequence(encodeOID(1, 3, 6, 1, 5, 5, 7, 48, 1), encodeURL("ocsp", "")),
		encodeSequence(encodeOID(1, 3, 6, 1, 5, 5, 7, 48, 2), encodeURL("issuer", "issuer.der"))))
	policies := encodeExtension(encodeOID(2, 5, 29, 32), encodeSequence(encodeSequence(encodeOID(2, 23, 140, 1, 2, 1))))
	distributionPoints := encodeExtension(encodeOID(2, 5, 29, 31),
		encodeSequence(encodeSequence(encodeDER(explicit, encodeDER(explicit, encodeURL("crl", "1.crl"))))))
	return template{
		algorithm:  signatureAlgorithms[keyType],
		issuerName: issuer.RawSubject,
		extensions: slices.Concat(keyUsage, serverAuth, basicConstraints, authorityKeyID, authorityAccess, policies, distributionPoints),
	}
}

// buildTBS returns the TBSCertificate to sign and, for a precertificate, the
// TBSCertificate that a log must store.
func (t template) buildTBS(random *rand.Rand, options LeafOptions) (tbs, loggedTBS []byte) {
	serial := drawBytes(random, 18)
	serial[0] = serial[0]&0x3f | 0x40
	// Nobody uses the subject's private key, so any odd 2048-bit modulus will do.
	modulus := drawBytes(random, 257)
	modulus[0] = 0
	modulus[1] |= 0x80
	modulus[256] |= 1
	domain := drawDomain(random)
	fields := slices.Concat(
		version3,
		encodeDER(asn1.INTEGER, serial),
		t.algorithm,
		t.issuerName,
		encodeSequence(encodeTime(options.NotBefore), encodeTime(options.NotAfter)),
		encodeSequence(encodeDER(asn1.SET, encodeSequence(oidCommonName, encodeDER(asn1.PrintableString, domain)))),
		encodeSequence(rsaKeyAlgorithm, encodeBitString(encodeSequence(encodeDER(asn1.INTEGER, modulus), rsaExponent))),
	)
	names := encodeDER(asn1.Tag(2).ContextSpecific(), drawDomain(random))
	for _, prefix := range hostPrefixes[:1+random.IntN(len(hostPrefixes))] {
		names = append(names, encodeDER(asn1.Tag(2).ContextSpecific(), []byte(prefix), domain)...)
	}
	keyID := encodeExtension(oidSubjectKeyID, encodeDER(asn1.OCTET_STRING, drawBytes(random, 20)))
	altNames := encodeExtension(oidSubjectAltName, encodeSequence(names))
	var padding []byte
	if options.PaddingBytes > 0 {
		padding = encodeExtension(encodeOID(oidPadding...), drawBytes(random, options.PaddingBytes))
	}
	encodeTBS := func(lastExtension []byte) []byte {
		extensions := encodeSequence(t.extensions, keyID, altNames, padding, lastExtension)
		return encodeSequence(fields, encodeDER(asn1.Tag(3).ContextSpecific().Constructed(), extensions))
	}
	if options.Precertificate {
		return encodeTBS(poisonExtension), encodeTBS(nil)
	}
	return encodeTBS(encodeExtension(oidSCTList, encodeDER(asn1.OCTET_STRING, drawSCTList(random, options.NotBefore)))), nil
}

// drawSCTList returns two well-formed SCTs with random signatures.
func drawSCTList(random *rand.Rand, issued time.Time) []byte {
	var builder cryptobyte.Builder
	builder.AddUint16LengthPrefixed(func(list *cryptobyte.Builder) {
		for range 2 {
			list.AddUint16LengthPrefixed(func(sct *cryptobyte.Builder) {
				const logCount = 6
				sct.AddUint8(0)
				sct.AddBytes(drawBytes(rand.New(rand.NewPCG(random.Uint64N(logCount), 0)), 32))
				sct.AddUint64(uint64(issued.UnixMilli()) + random.Uint64N(2000))
				sct.AddBytes([]byte{0, 0, 4, 3, 0, 70, 0x30, 68})
				for range 2 {
					sct.AddBytes(encodeDER(asn1.INTEGER, []byte{byte(1 + random.IntN(127))}, drawBytes(random, 31)))
				}
			})
		}
	})
	return builder.BytesOrPanic()
}

func drawDomain(random *rand.Rand) []byte {
	label := drawBytes(random, 8+random.IntN(24))
	for i := range label {
		label[i] = 'a' + label[i]%26
	}
	return append(label, ".example"...)
}

func drawBytes(random *rand.Rand, length int) []byte {
	result := make([]byte, 0, length+7)
	for len(result) < length {
		result = binary.LittleEndian.AppendUint64(result, random.Uint64())
	}
	return result[:length]
}

func encodeDER(tag asn1.Tag, parts ...[]byte) []byte {
	capacity := 4
	for _, part := range parts {
		capacity += len(part)
	}
	builder := cryptobyte.NewBuilder(make([]byte, 0, capacity))
	builder.AddASN1(tag, func(child *cryptobyte.Builder) {
		for _, part := range parts {
			child.AddBytes(part)
		}
	})
	return builder.BytesOrPanic()
}

func encodeSequence(parts ...[]byte) []byte { return encodeDER(asn1.SEQUENCE, parts...) }

func encodeBitString(content []byte) []byte { return encodeDER(asn1.BIT_STRING, []byte{0}, content) }

func encodeExtension(oid, value []byte) []byte {
	return encodeSequence(oid, encodeDER(asn1.OCTET_STRING, value))
}

func encodeCriticalExtension(oid, value []byte) []byte {
	return encodeSequence(oid, derTrue, encodeDER(asn1.OCTET_STRING, value))
}

func encodeOID(components ...int) []byte {
	var builder cryptobyte.Builder
	builder.AddASN1ObjectIdentifier(components)
	return builder.BytesOrPanic()
}

// encodeTime follows RFC 5280, section 4.1.2.5.
func encodeTime(instant time.Time) []byte {
	if instant = instant.UTC(); instant.Year() < 2050 {
		return encodeDER(asn1.UTCTime, instant.AppendFormat(nil, "060102150405Z"))
	}
	return encodeDER(asn1.GeneralizedTime, instant.AppendFormat(nil, "20060102150405Z"))
}
