package staticlog_test

import (
	"bytes"
	"encoding/asn1"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// appendNull appends a NULL to the descendant of the DER element der that childIndexes selects.
func appendNull(der []byte, childIndexes ...int) []byte {
	var element, child asn1.RawValue
	testutil.Must(asn1.Unmarshal(der, &element))
	content := slices.Concat(element.Bytes, asn1.NullBytes)
	if len(childIndexes) > 0 {
		rest := element.Bytes
		for range childIndexes[0] + 1 {
			rest = testutil.Must(asn1.Unmarshal(rest, &child))
		}
		offset := len(element.Bytes) - len(rest) - len(child.FullBytes)
		content = slices.Concat(element.Bytes[:offset], appendNull(child.FullBytes, childIndexes[1:]...), rest)
	}
	element.Bytes, element.FullBytes = content, nil
	return testutil.Must(asn1.Marshal(element))
}

func TestMatchesPrecertificateIgnoresTrailingElements(t *testing.T) {
	reencoded, rewritten := synthetictest.IssueForeignPrecertificates(t)
	for _, logged := range []synthetictest.Precertificate{reencoded, rewritten} {
		assert.True(t, staticlog.MatchesPrecertificate(logged.Entry, appendNull(logged.Issuer.DER)), "issuer")
		for name, childIndexes := range map[string][]int{"Certificate": nil, "TBSCertificate": {0}, "Validity": {0, 4}, "Extensions": {0, 7}, "Extension": {0, 7, 0, 0}} {
			entry := logged.Entry
			entry.Precertificate = appendNull(entry.Precertificate, childIndexes...)
			assert.True(t, staticlog.MatchesPrecertificate(entry, logged.Issuer.DER), name)
			entry.Precertificate = bytes.Replace(entry.Precertificate, []byte("leaf"), []byte("loaf"), 1)
			assert.False(t, staticlog.MatchesPrecertificate(entry, logged.Issuer.DER), "%s with a damaged subject", name)
		}
	}
}

func TestMatchesPrecertificateIgnoresElementAfterAlgorithmParameters(t *testing.T) {
	logged, _ := synthetictest.IssueForeignPrecertificates(t)
	entry := logged.Entry
	entry.Certificate, entry.Precertificate = appendNull(entry.Certificate, 2), appendNull(appendNull(entry.Precertificate, 0, 2), 0, 2)
	assert.True(t, staticlog.MatchesPrecertificate(entry, logged.Issuer.DER))
}

func TestMatchesPrecertificateIgnoresUnusedExtensionsOfSigner(t *testing.T) {
	_, logged := synthetictest.IssueForeignPrecertificates(t)
	entry := logged.Entry
	entry.Precertificate = appendNull(entry.Precertificate)
	// The signer's key ID becomes empty, with a trailing byte.
	signer := bytes.Replace(logged.Issuer.DER, []byte("\x04\x03\x04\x01\x02"), []byte("\x04\x03\x04\x00\x02"), 1)
	assert.NotEqual(t, logged.Issuer.DER, signer)
	assert.True(t, staticlog.MatchesPrecertificate(entry, signer))
}

func TestMatchesPrecertificateDetectsDamagedPoison(t *testing.T) {
	logged, _ := synthetictest.IssueForeignPrecertificates(t)
	for _, damaged := range []string{"\x01\x01\x00\x04\x02\x05\x00", "\x01\x01\xff\x04\x02\x05\x01"} {
		entry := logged.Entry
		entry.Precertificate = bytes.Replace(entry.Precertificate, []byte("\x01\x01\xff\x04\x02\x05\x00"), []byte(damaged), 1)
		assert.False(t, staticlog.MatchesPrecertificate(entry, logged.Issuer.DER), "%x", damaged)
	}
}
