package chain

import (
	"crypto"
	"crypto/x509/pkix"
	"encoding/asn1"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-root-with-post-quantum-signature.md.
func TestRootSignatureIsRSAOrECDSA(t *testing.T) {
	withNISTAlgorithm := func(number int) chaintest.Option {
		return withAlgorithm(oid{2, 16, 840, 1, 101, 3, 4, 3, number}, crypto.SHA256, "")
	}
	cases := map[string]ruleCase{}
	for name, anchor := range map[string]*chaintest.Certificate{
		"ML-DSA":    issueCA(root, "anchor", withNISTAlgorithm(17)),
		"SLH-DSA":   issueCA(root, "anchor", withNISTAlgorithm(20)),
		"DSA":       issueCA(root, "anchor", withNISTAlgorithm(8)),
		"Ed25519":   issueCA(root, "anchor", withAlgorithm(oid{1, 3, 101, 112}, crypto.SHA256, "")),
		"composite": issueCA(root, "anchor", withAlgorithm(oid{1, 3, 6, 1, 5, 5, 7, 6, 40}, crypto.SHA256, "")),
		"outer algorithm": issueCA(root, "anchor").Reencode(func(e *chaintest.Envelope) {
			e.Algorithm.Algorithm = oid{1, 3, 101, 112}
		}),
	} {
		cases[name+" included"] = ruleCase{chain: newChain(anchor), roots: list{anchor}, reason: ReasonUnsupportedAlgorithm}
		cases[name+" omitted"] = ruleCase{chain: newChain(anchor)[:1], roots: list{anchor}, reason: ReasonUnknownRoot}
		selfSigned := issueCA(nil, "anchor", withKey(anchor.Key))
		cases[name+" beside a self-signed root"] = ruleCase{chain: newChain(anchor)[:1], roots: list{anchor, selfSigned}, appended: selfSigned}
	}
	mismatch := cases["outer algorithm included"]
	mismatch.reason = ReasonMalformed
	cases["outer algorithm included"] = mismatch
	for name, option := range map[string]chaintest.Option{
		"RSA MD2": withAlgorithm(newPKCS1OID(2), crypto.SHA256, ""), "ECDSA SHA3-224": withNISTAlgorithm(9), "RSA SHA3-512": withNISTAlgorithm(16),
	} {
		anchor := issueCA(nil, "anchor", option)
		cases[name] = ruleCase{chain: newChain(anchor), roots: list{anchor}}
	}
	runRuleCases(t, cases)
}

// See journal/bug-error-hides-encoding.md.
func TestErrorsNameADifferenceInEncoding(t *testing.T) {
	encodeUTF8Name := func(commonName string) asn1.RawValue {
		value := asn1.RawValue{Tag: asn1.TagUTF8String, Bytes: []byte(commonName)}
		return asn1.RawValue{FullBytes: testutil.Must(asn1.Marshal(pkix.RDNSequence{{{Type: oid{2, 5, 4, 3}, Value: value}}}))}
	}
	withUTF8Issuer := func(commonName string) chaintest.Option {
		return func(c *chaintest.Certificate) { c.Issuer = encodeUTF8Name(commonName) }
	}
	otherRoot := issueCA(nil, "", func(c *chaintest.Certificate) { c.Subject = encodeUTF8Name("root") })
	withNull := validLeaf.Reencode(func(e *chaintest.Envelope) { e.Algorithm.Parameters = asn1.NullRawValue })
	withSHA384 := validLeaf.Reencode(func(e *chaintest.Envelope) { e.Algorithm.Algorithm = oid{1, 2, 840, 10045, 4, 3, 3} })
	runRuleCases(t, map[string]ruleCase{
		"intermediate":        {chain: newChain(intermediate, withUTF8Issuer("intermediate")), reason: ReasonIssuerMismatch, message: "encoding"},
		"included root":       {chain: newChain(root, withUTF8Issuer("root")), reason: ReasonIssuerMismatch, message: "encoding"},
		"omitted root":        {chain: newChain(root, withUTF8Issuer("root"))[:1], reason: ReasonUnknownRoot, message: "encoding"},
		"root with other key": {chain: newChain(root, withUTF8Issuer("root"))[:1], roots: list{otherRoot}, reason: ReasonUnknownRoot, message: "encoding"},
		"other name":          {chain: newChain(intermediate, withUTF8Issuer("other")), reason: ReasonIssuerMismatch, message: `is not the issuer "CN=other"`},
		"other root":          {chain: newChain(root, withUTF8Issuer("other"))[:1], reason: ReasonUnknownRoot, message: "accepted root; see get-roots"},
		"parameters":          {chain: list{withNull, intermediate}, reason: ReasonMalformed, message: "encoding"},
		"other algorithm":     {chain: list{withSHA384, intermediate}, reason: ReasonMalformed, message: "1.2.840.10045.4.3.2 and 1.2.840.10045.4.3.3"},
	})
}

// See journal/bug-duplicate-refused.md.
func TestLoggedIssuersAreSearchedUnlessTheKeyIdentifierMatches(t *testing.T) {
	withKeyID := func(id string) chaintest.Option { return withExtension(14, "\x04\x01"+id) }
	issuer, rekeyed := issueCA(root, "issuer", withKeyID("a")), issueCA(root, "issuer", withKeyID("b"))
	leaf := issue(issuer, "leaf", withPoison, withExtension(35, "\x30\x03\x80\x01a"))
	v := newTestValidator(root)
	logged, _, err := validateChain(v, chaintest.ListDER(leaf, issuer), true, defaultPolicy)
	require.NoError(t, err)
	for submitted, expectedSearchCount := range map[*chaintest.Certificate]int{issuer: 0, rekeyed: 1} {
		searchCount := 0
		entries := slices.Collect(v.ListPossibleEntries(chaintest.ListDER(leaf, submitted), true, func([]byte) [][]byte {
			searchCount++
			return chaintest.ListDER(rekeyed, issuer)
		}))
		require.Equal(t, expectedSearchCount, searchCount)
		require.Len(t, entries, 1+expectedSearchCount)
		require.Equal(t, logged.Key(), entries[expectedSearchCount].Key())
	}
}
