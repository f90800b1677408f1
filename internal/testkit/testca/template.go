package testca

import (
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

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

	// These are in the arc that is reserved for examples. oidDisposableKey marks an issuer whose key need not stay secret.
	oidPadding       = []int{2, 999, 1}
	oidDisposableKey = []int{2, 999, 2}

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
	var serialBuffer [24]byte
	serial := appendRandomBytes(serialBuffer[:0], random, 18)
	serial[0] = serial[0]&0x3f | 0x40
	// Nobody uses the subject's private key, so any odd 2048-bit modulus will do.
	var modulusBuffer [264]byte
	modulus := appendRandomBytes(modulusBuffer[:0], random, 257)
	modulus[0] = 0
	modulus[1] |= 0x80
	modulus[256] |= 1
	var domainBuffer [48]byte
	domain := appendDomain(domainBuffer[:0], random)

	var buffer [2048]byte
	output := appendDER(append(buffer[:0], version3...), asn1.INTEGER, serial)
	output = append(append(output, t.algorithm...), t.issuerName...)
	output = wrapSuffix(appendTime(appendTime(output, options.NotBefore), options.NotAfter), len(output), asn1.SEQUENCE)
	output = wrapSuffix(appendDER(append(output, oidCommonName...), asn1.PrintableString, domain), len(output), asn1.SEQUENCE, asn1.SET, asn1.SEQUENCE)
	output = appendPublicKey(output, modulus)
	extensionsStart := len(output)
	output = t.appendExtensions(output, random, domain, options.PaddingBytes)

	completeTBS := func(lastExtension []byte) []byte {
		result := append(append(make([]byte, 0, len(output)+len(lastExtension)+3*maxHeaderBytes), output...), lastExtension...)
		return wrapSuffix(wrapSuffix(result, extensionsStart, asn1.SEQUENCE, asn1.Tag(3).ContextSpecific().Constructed()), 0, asn1.SEQUENCE)
	}
	if options.Precertificate {
		return completeTBS(poisonExtension), completeTBS(nil)
	}
	var listBuffer [320]byte
	return completeTBS(wrapExtension(wrapSuffix(appendSCTList(listBuffer[:0], random, options.NotBefore), 0, asn1.OCTET_STRING), 0, oidSCTList)), nil
}

func appendPublicKey(output, modulus []byte) []byte {
	start := len(output)
	output = append(output, rsaKeyAlgorithm...)
	bitsStart := len(output)
	output = append(output, 0)
	output = wrapSuffix(append(appendDER(output, asn1.INTEGER, modulus), rsaExponent...), len(output), asn1.SEQUENCE)
	return wrapSuffix(wrapSuffix(output, bitsStart, asn1.BIT_STRING), start, asn1.SEQUENCE)
}

// appendExtensions appends all but the poison or SCT list extension.
func (t template) appendExtensions(output []byte, random *rand.Rand, domain []byte, paddingBytes int) []byte {
	dnsName := asn1.Tag(2).ContextSpecific()
	var namesBuffer [512]byte
	names := wrapSuffix(appendDomain(namesBuffer[:0], random), 0, dnsName)
	for _, prefix := range hostPrefixes[:1+random.IntN(len(hostPrefixes))] {
		names = appendDER(names, dnsName, []byte(prefix), domain)
	}
	output = append(output, t.extensions...)
	output = wrapExtension(wrapSuffix(appendRandomBytes(output, random, 20), len(output), asn1.OCTET_STRING), len(output), oidSubjectKeyID)
	output = wrapExtension(appendDER(output, asn1.SEQUENCE, names), len(output), oidSubjectAltName)
	if paddingBytes > 0 {
		output = wrapExtension(appendRandomBytes(output, random, paddingBytes), len(output), encodeOID(oidPadding...))
	}
	return output
}

// appendSCTList appends two well-formed SCTs with random signatures.
func appendSCTList(output []byte, random *rand.Rand, issued time.Time) []byte {
	const sctCount, sctBytes, logCount = 2, 117, 6
	output = binary.BigEndian.AppendUint16(output, sctCount*(2+sctBytes))
	for range sctCount {
		output = append(output, 0, sctBytes, 0)
		output = appendRandomBytes(output, rand.New(rand.NewPCG(random.Uint64N(logCount), 0)), 32)
		output = binary.BigEndian.AppendUint64(output, uint64(issued.UnixMilli())+random.Uint64N(2000))
		output = append(output, 0, 0, 4, 3, 0, 70, 0x30, 68)
		for range 2 {
			output = appendRandomBytes(append(output, byte(asn1.INTEGER), 32, byte(1+random.IntN(127))), random, 31)
		}
	}
	return output
}

func appendDomain(output []byte, random *rand.Rand) []byte {
	start := len(output)
	output = appendRandomBytes(output, random, 8+random.IntN(24))
	for i := start; i < len(output); i++ {
		output[i] = 'a' + output[i]%26
	}
	return append(output, ".example"...)
}

func appendRandomBytes(output []byte, random *rand.Rand, length int) []byte {
	end := len(output) + length
	for output = slices.Grow(output, length+7); len(output) < end; {
		output = binary.LittleEndian.AppendUint64(output, random.Uint64())
	}
	return output[:end]
}
