package chain

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	_ "crypto/md5"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	ctx509 "github.com/google/certificate-transparency-go/x509"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type (
	list = []*chaintest.Certificate
	oid  = asn1.ObjectIdentifier
)

var (
	issue, issueCA          = chaintest.Issue, chaintest.IssueCA
	withKey, withExtensions = chaintest.WithKey, chaintest.WithExtensions
	withPoison              = withExtensions(chaintest.Poison)

	defaultPolicy = Policy{NotAfterStart: chaintest.NotAfter.AddDate(-2, 0, 0), NotAfterEnd: chaintest.NotAfter.AddDate(100, 0, 0)}

	rsaKey       = testutil.Must(rsa.GenerateKey(rand.Reader, 2048))
	root         = issueCA(nil, "root")
	intermediate = issueCA(root, "intermediate")
	rsaIssuer    = issueCA(root, "RSA intermediate", withKey(rsaKey))
	validLeaf    = issue(intermediate, "leaf")

	unknownExtension = pkix.Extension{Id: oid{1, 2, 3}, Critical: true, Value: make([]byte, 100)}
)

func withAlgorithm(id oid, options crypto.SignerOpts, parameters string) chaintest.Option {
	return func(c *chaintest.Certificate) {
		c.Algorithm.Algorithm, c.SignerOptions = id, options
		if parameters != "" {
			c.Algorithm.Parameters.FullBytes = []byte(parameters)
		}
	}
}

func withKeyInfo(id oid, key []byte) chaintest.Option {
	return func(c *chaintest.Certificate) {
		c.PublicKeyInfo.FullBytes = testutil.Must(asn1.Marshal(struct {
			Algorithm pkix.AlgorithmIdentifier
			Key       asn1.BitString
		}{pkix.AlgorithmIdentifier{Algorithm: id}, asn1.BitString{Bytes: key, BitLength: 8 * len(key)}}))
	}
}

func withRSABits(bitCount int) chaintest.Option {
	modulus := new(big.Int).SetBit(big.NewInt(1), bitCount-1, 1)
	return withKeyInfo(newPKCS1OID(1), x509.MarshalPKCS1PublicKey(&rsa.PublicKey{N: modulus, E: 65537}))
}

func withNotAfter(instant time.Time) chaintest.Option {
	return func(c *chaintest.Certificate) { c.Validity.NotAfter = instant.UTC() }
}

func withExtension(number int, value string) chaintest.Option {
	return withExtensions(pkix.Extension{Id: oid{2, 5, 29, number}, Critical: true, Value: []byte(value)})
}

func withUsages(usages ...oid) chaintest.Option {
	return withExtension(37, string(testutil.Must(asn1.Marshal(usages))))
}

func newPKCS1OID(number int) oid { return oid{1, 2, 840, 113549, 1, 1, number} }

// newChain returns a new leaf followed by its issuer.
func newChain(issuer *chaintest.Certificate, options ...chaintest.Option) list {
	return list{issue(issuer, "leaf", options...), issuer}
}

func corruptSignature(c *chaintest.Certificate) *chaintest.Certificate {
	return c.Reencode(func(e *chaintest.Envelope) { e.Signature.Bytes[20] ^= 1 })
}

func newRootSet(accepted, blocked list) *roots.Set {
	var hashes []certificate.KeyHash
	for _, c := range blocked {
		hashes = append(hashes, sha256.Sum256(c.PublicKeyInfo.FullBytes))
	}
	return testutil.Must(roots.NewSet(chaintest.ListDER(accepted...), hashes))
}

func newTestValidator(accepted ...*chaintest.Certificate) *Validator {
	return NewValidator(Options{Roots: roots.NewStore(newRootSet(accepted, nil))})
}

func validateChain(v *Validator, chain [][]byte, isPrecertificate bool, policy Policy) (ct.Leaf, []ct.Issuer, error) {
	submission, err := v.Parse(chain, isPrecertificate, policy)
	if err != nil {
		return ct.Leaf{}, nil, err
	}
	return verifySubmission(submission)
}

func verifySubmission(submission *Submission) (ct.Leaf, []ct.Issuer, error) {
	if err := (&Validator{verifier: submission.verifier}).VerifyBatch([]*Submission{submission})[0]; err != nil {
		return ct.Leaf{}, nil, err
	}
	leaf, issuers := submission.GetVerifiedEntry()
	return leaf, issuers, nil
}

func checkReason(t *testing.T, err error, expected Reason) {
	t.Helper()
	var rejection *Error
	if expected == "" && err != nil || expected != "" && (!errors.As(err, &rejection) || rejection.Reason != expected) {
		t.Fatalf("error is %#v, expected reason %q", err, expected)
	}
}

type ruleCase struct {
	chain          list
	precertificate bool
	policy         Policy
	// roots are accepted in addition to root.
	roots, blocked list
	// appended is the root that an accepted chain is expected to gain.
	appended *chaintest.Certificate
	reason   Reason
	message  string
}

// runRuleCases checks each case with an empty cache, with what the case itself
// has cached, and with the valid chains of the common issuers cached.
func runRuleCases(t *testing.T, cases map[string]ruleCase) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			v := NewValidator(Options{Roots: roots.NewStore(newRootSet(append(c.roots, root), c.blocked))})
			for range 3 {
				leaf, issuers, err := validateChain(v, chaintest.ListDER(c.chain...), c.precertificate, cmp.Or(c.policy, defaultPolicy))
				checkReason(t, err, c.reason)
				if err == nil {
					checkEntry(t, c, leaf.Entry(), issuers)
				} else if !strings.Contains(err.Error(), c.message) {
					t.Fatalf("error is %q, expected it to contain %q", err, c.message)
				}
				// These fail in the cases that block a common issuer.
				_, _, _ = validateChain(v, chaintest.ListDER(validLeaf, intermediate), false, defaultPolicy)
				_, _, _ = validateChain(v, chaintest.ListDER(validLeaf, intermediate, root), false, defaultPolicy)
			}
		})
	}
}

func checkEntry(t *testing.T, c ruleCase, entry ct.Entry, issuers []ct.Issuer) {
	t.Helper()
	expectedIssuers := slices.Clone(c.chain[1:])
	if c.appended != nil {
		expectedIssuers = append(expectedIssuers, c.appended)
	}
	if len(issuers) != len(expectedIssuers) {
		t.Fatalf("%d issuers, expected %d", len(issuers), len(expectedIssuers))
	}
	expected := ct.Entry{Certificate: c.chain[0].DER}
	for index, issuer := range expectedIssuers {
		expected.Chain = append(expected.Chain, sha256.Sum256(issuer.DER))
		if !bytes.Equal(issuers[index].DER, issuer.DER) || issuers[index].Fingerprint != expected.Chain[index] {
			t.Fatalf("issuer %d differs from the expected certificate", index)
		}
	}
	if c.precertificate {
		expected.IsPrecertificate, expected.Precertificate = true, c.chain[0].DER
		expected.IssuerKeyHash = sha256.Sum256(expectedIssuers[0].PublicKeyInfo.FullBytes)
		expected.Certificate = testutil.Must(ctx509.RemoveCTPoison(testutil.Must(asn1.Marshal(c.chain[0].TBS))))
	}
	if !bytes.Equal(testutil.Must(entry.Encode()).Bytes(), testutil.Must(expected.Encode()).Bytes()) {
		t.Fatalf("entry is %+v, expected %+v", entry, expected)
	}
}

func TestAcceptedCertificates(t *testing.T) {
	const sha384 = "\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x02\x05\x00"
	const pssSHA384 = "\x30\x2f\xa0\x0f" + sha384 + "\xa1\x1c\x30\x1a\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x08" + sha384
	issueOnCurve := func(curve elliptic.Curve) *chaintest.Certificate {
		return issueCA(root, "CA", withKey(testutil.Must(ecdsa.GenerateKey(curve, rand.Reader))))
	}
	pathLengthZero := issue(root, "CA", withExtension(19, "\x30\x06\x01\x01\xff\x02\x01\x00"))
	cases := map[string]ruleCase{}
	for name, chain := range map[string]list{
		"negative serial":            newChain(intermediate, func(c *chaintest.Certificate) { c.SerialNumber = big.NewInt(-5) }),
		"version 1":                  newChain(intermediate, func(c *chaintest.Certificate) { c.Version = 0 }),
		"unique identifier":          newChain(intermediate, func(c *chaintest.Certificate) { c.UniqueID = asn1.BitString{Bytes: []byte{1}, BitLength: 8} }),
		"malformed subject":          newChain(intermediate, func(c *chaintest.Certificate) { c.Subject.FullBytes = []byte{0x30, 1, 7} }),
		"malformed SAN":              newChain(intermediate, withExtension(17, "garbage")),
		"critical key identifier":    newChain(intermediate, withExtension(14, "\x04\x01\x01")),
		"unknown critical extension": newChain(intermediate, withExtensions(unknownExtension)),
		"duplicate extension":        newChain(intermediate, withExtensions(unknownExtension, unknownExtension)),
		"unknown leaf curve":         newChain(intermediate, withKeyInfo(oid{1, 2, 840, 10045, 2, 1}, []byte{4})),
		"NotAfter at range start":    newChain(intermediate, withNotAfter(defaultPolicy.NotAfterStart)),
		"NotAfter before range end":  newChain(intermediate, withNotAfter(defaultPolicy.NotAfterEnd.Add(-time.Second))),
		"ECDSA SHA-1":                newChain(intermediate, withAlgorithm(oid{1, 2, 840, 10045, 4, 1}, crypto.SHA1, "")),
		"ECDSA SHA-224":              newChain(intermediate, withAlgorithm(oid{1, 2, 840, 10045, 4, 3, 1}, crypto.SHA224, "")),
		"P-384 SHA-384":              newChain(issueOnCurve(elliptic.P384()), withAlgorithm(oid{1, 2, 840, 10045, 4, 3, 3}, crypto.SHA384, "")),
		"P-521 SHA-512":              newChain(issueOnCurve(elliptic.P521()), withAlgorithm(oid{1, 2, 840, 10045, 4, 3, 4}, crypto.SHA512, "")),
		"RSA SHA-1":                  newChain(rsaIssuer, withAlgorithm(newPKCS1OID(5), crypto.SHA1, "\x05\x00")),
		"RSA SHA-1 with the OIW OID": newChain(rsaIssuer, withAlgorithm(oid{1, 3, 14, 3, 2, 29}, crypto.SHA1, "\x05\x00")),
		"RSA SHA-224":                newChain(rsaIssuer, withAlgorithm(newPKCS1OID(14), crypto.SHA224, "\x05\x00")),
		"RSA SHA-256":                newChain(rsaIssuer),
		"RSA SHA-384":                newChain(rsaIssuer, withAlgorithm(newPKCS1OID(12), crypto.SHA384, "\x05\x00")),
		"RSA SHA-512 without NULL":   newChain(rsaIssuer, withAlgorithm(newPKCS1OID(13), crypto.SHA512, "")),
		"RSA-PSS SHA-384":            newChain(rsaIssuer, withAlgorithm(newPKCS1OID(10), &rsa.PSSOptions{Hash: crypto.SHA384, SaltLength: 20}, pssSHA384)),
		"RSA-PSS defaults":           newChain(rsaIssuer, withAlgorithm(newPKCS1OID(10), &rsa.PSSOptions{Hash: crypto.SHA1, SaltLength: 20}, "\x30\x00")),
		"RSA key without NULL":       newChain(issueCA(root, "CA", withKey(rsaKey), withKeyInfo(newPKCS1OID(1), x509.MarshalPKCS1PublicKey(&rsaKey.PublicKey)))),
		"expired intermediate":       newChain(issueCA(root, "CA", withNotAfter(time.Unix(0, 0)))),
		"keyCertSign":                newChain(issueCA(root, "CA", withExtension(15, "\x03\x02\x02\x04"))),
		"violated name constraint":   newChain(issueCA(root, "CA", withExtension(30, "\x30\x07\xa0\x05\x30\x03\x82\x01a")), withExtension(17, "\x30\x03\x82\x01b")),
		"violated policy constraint": newChain(issueCA(root, "CA", withExtension(36, "\x30\x03\x80\x01\x00"))),
		"violated path length":       append(newChain(issueCA(pathLengthZero, "subordinate")), pathLengthZero),
		"maximum length":             newLongChain(MaxLength),
	} {
		cases[name] = ruleCase{chain: chain, appended: root}
	}
	runRuleCases(t, cases)
}

func newLongChain(length int) list {
	chain := list{intermediate}
	for len(chain) < length {
		chain = slices.Insert(chain, 0, issueCA(chain[0], "CA"))
	}
	return chain
}

func TestRootSelection(t *testing.T) {
	other := issueCA(nil, "other root")
	cross := issueCA(other, "root", withKey(root.Key))
	sameSubject := list{issueCA(nil, "root"), issueCA(nil, "root", withKey(rsaKey)), issueCA(nil, "root")}
	legacy := issue(nil, "version 1 MD5 root", withKey(rsaKey), withAlgorithm(newPKCS1OID(4), crypto.MD5, ""), func(c *chaintest.Certificate) { c.Version = 0 })
	runRuleCases(t, map[string]ruleCase{
		"root included":                {chain: list{validLeaf, intermediate, root}},
		"root omitted":                 {chain: list{validLeaf, intermediate}, appended: root},
		"leaf alone":                   {chain: list{issue(root, "leaf")}, appended: root},
		"root alone":                   {chain: list{root}, appended: root},
		"precertificate alone":         {chain: list{issue(root, "leaf", withPoison)}, precertificate: true, appended: root},
		"same subject":                 {chain: newChain(issueCA(sameSubject[1], "CA")), roots: sameSubject, appended: sameSubject[1]},
		"same subject, precertificate": {chain: list{issue(sameSubject[1], "leaf", withPoison)}, precertificate: true, roots: sameSubject, appended: sameSubject[1]},
		"cross-sign":                   {chain: list{validLeaf, intermediate, cross}, roots: list{other}, appended: other},
		"root and its cross-sign":      {chain: list{validLeaf, intermediate, root, cross, other}, roots: list{other}},
		"intermediate as root":         {chain: list{validLeaf, intermediate}, roots: list{intermediate}},
		"legacy root included":         {chain: newChain(legacy), roots: list{legacy}},
		"unknown root omitted":         {chain: newChain(issueCA(other, "CA")), reason: ReasonUnknownRoot, message: `"CN=other root"`},
		"unknown root included":        {chain: newChain(other), reason: ReasonUnknownRoot},
		"unknown key, known subject":   {chain: newChain(sameSubject[0]), reason: ReasonUnknownRoot},
		"forged precertificate alone":  {chain: list{issue(sameSubject[0], "leaf", withPoison)}, precertificate: true, reason: ReasonUnknownRoot},
		"cross-sign by unknown root":   {chain: list{validLeaf, intermediate, cross}, reason: ReasonUnknownRoot},
		"intermediate omitted":         {chain: list{validLeaf}, reason: ReasonUnknownRoot, message: `"CN=intermediate"`},
		"control characters in name":   {chain: list{issue(nil, "a\nb")}, reason: ReasonUnknownRoot, message: `"CN=a\nb"`},
		"blocked leaf":                 {chain: list{validLeaf, intermediate}, blocked: list{validLeaf}, reason: ReasonBlockedKey, message: "chain[0]"},
		"blocked intermediate":         {chain: list{validLeaf, intermediate}, blocked: list{intermediate}, reason: ReasonBlockedKey, message: "chain[1]"},
		"blocked root included":        {chain: list{validLeaf, intermediate, root}, roots: list{other}, blocked: list{root}, reason: ReasonBlockedKey},
		"blocked root omitted":         {chain: list{validLeaf, intermediate}, roots: list{other}, blocked: list{root}, reason: ReasonUnknownRoot},
		"blocked root's cross-sign":    {chain: list{validLeaf, intermediate, cross}, roots: list{other}, blocked: list{root}, reason: ReasonBlockedKey},
	})
}

func TestRejectedCertificates(t *testing.T) {
	replaceLeaf := func(der []byte) list { return list{{DER: der}, intermediate} }
	reencodeLeaf := func(modify func(*chaintest.Envelope)) list { return list{validLeaf.Reencode(modify), intermediate} }
	edKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	mlDSA := oid{2, 16, 840, 1, 101, 3, 4, 3, 17}
	long := issue(intermediate, "leaf", withExtensions(unknownExtension)).DER
	runRuleCases(t, map[string]ruleCase{
		"empty":                   {reason: ReasonEmptyChain},
		"too many":                {chain: newLongChain(MaxLength + 1), reason: ReasonChainTooLong, message: "11 certificates"},
		"too large":               {chain: replaceLeaf(make([]byte, maxChainBytes)), reason: ReasonChainTooLong},
		"repeated intermediate":   {chain: list{validLeaf, intermediate, intermediate}, reason: ReasonRepeatedCertificate},
		"repeated root":           {chain: list{validLeaf, intermediate, root, root}, reason: ReasonRepeatedCertificate, message: "chain[3]: repeats chain[2]"},
		"misordered":              {chain: list{validLeaf, root, intermediate}, reason: ReasonIssuerMismatch},
		"reversed":                {chain: list{root, intermediate, validLeaf}, reason: ReasonIssuerMismatch},
		"gap":                     {chain: list{validLeaf, root}, reason: ReasonIssuerMismatch},
		"same key, other name":    {chain: newChain(intermediate, func(c *chaintest.Certificate) { c.Issuer = c.Subject }), reason: ReasonIssuerMismatch},
		"empty certificate":       {chain: replaceLeaf(nil), reason: ReasonMalformed},
		"truncated":               {chain: replaceLeaf(long[:100]), reason: ReasonMalformed},
		"malformed issuer":        {chain: list{validLeaf, {DER: []byte{0x30, 0}}}, reason: ReasonMalformed, message: "chain[1]"},
		"trailing byte":           {chain: replaceLeaf(slices.Concat(long, []byte{0})), reason: ReasonMalformed, message: "trailing"},
		"non-minimal length":      {chain: replaceLeaf(slices.Concat([]byte{0x30, 0x83, 0}, long[2:])), reason: ReasonMalformed},
		"trailing field":          {chain: reencodeLeaf(func(e *chaintest.Envelope) { e.Trailing = 1 }), reason: ReasonMalformed, message: "trailing"},
		"padding bits":            {chain: reencodeLeaf(func(e *chaintest.Envelope) { e.Signature.BitLength-- }), reason: ReasonMalformed, message: "padding"},
		"algorithms differ":       {chain: reencodeLeaf(func(e *chaintest.Envelope) { e.Algorithm.Parameters = asn1.NullRawValue }), reason: ReasonMalformed, message: "differ"},
		"MD5":                     {chain: newChain(rsaIssuer, withAlgorithm(newPKCS1OID(4), crypto.MD5, "")), reason: ReasonUnsupportedAlgorithm, message: "1.2.840.113549.1.1.4"},
		"PSS without parameters":  {chain: newChain(rsaIssuer, withAlgorithm(newPKCS1OID(10), crypto.SHA1, "")), reason: ReasonUnsupportedAlgorithm},
		"Ed25519 signature":       {chain: newChain(issueCA(root, "CA", withKey(edKey)), withAlgorithm(oid{1, 3, 101, 112}, crypto.Hash(0), "")), reason: ReasonUnsupportedAlgorithm},
		"Ed25519 key":             {chain: newChain(intermediate, withKey(edKey)), reason: ReasonUnsupportedAlgorithm, message: "1.3.101.112"},
		"ML-DSA signature":        {chain: newChain(intermediate, withAlgorithm(mlDSA, crypto.SHA256, "")), reason: ReasonUnsupportedAlgorithm},
		"ML-DSA key":              {chain: newChain(intermediate, withKeyInfo(mlDSA, make([]byte, 1312))), reason: ReasonUnsupportedAlgorithm},
		"huge RSA issuer key":     {chain: newChain(issueCA(root, "CA", withRSABits(8193))), reason: ReasonUnsupportedAlgorithm, message: "8193 bits"},
		"small RSA issuer key":    {chain: newChain(issueCA(root, "CA", withRSABits(1023))), reason: ReasonUnsupportedAlgorithm},
		"uncertified huge key":    {chain: append(newChain(corruptSignature(issueCA(root, "CA", withRSABits(1<<22)))), root), reason: ReasonInvalidSignature, message: "chain[1]:"},
		"no basicConstraints":     {chain: append(newChain(validLeaf), intermediate), reason: ReasonIssuerNotCA},
		"cA absent":               {chain: newChain(issue(root, "CA", withExtension(19, "\x30\x00"))), reason: ReasonIssuerNotCA},
		"cA false":                {chain: newChain(issue(root, "CA", withExtension(19, "\x30\x03\x01\x01\x00"))), reason: ReasonIssuerNotCA},
		"no keyCertSign":          {chain: newChain(issueCA(root, "CA", withExtension(15, "\x03\x02\x01\x82"))), reason: ReasonIssuerNotCA, message: "keyCertSign"},
		"malformed keyUsage":      {chain: newChain(issueCA(root, "CA", withExtension(15, "\x04\x02\x00\xff"))), reason: ReasonIssuerNotCA},
		"NotAfter at range end":   {chain: newChain(intermediate, withNotAfter(defaultPolicy.NotAfterEnd)), reason: ReasonNotAfterOutOfRange, message: "NotAfter 2125-03-01T00:00:00Z"},
		"NotAfter before range":   {chain: newChain(intermediate, withNotAfter(defaultPolicy.NotAfterStart.Add(-time.Second))), reason: ReasonNotAfterOutOfRange},
		"bad ECDSA signature":     {chain: list{corruptSignature(validLeaf), intermediate}, reason: ReasonInvalidSignature, message: "chain[0]:"},
		"bad RSA signature":       {chain: list{corruptSignature(issue(rsaIssuer, "leaf")), rsaIssuer}, reason: ReasonInvalidSignature},
		"bad issuer signature":    {chain: list{validLeaf, corruptSignature(intermediate), root}, reason: ReasonInvalidSignature, message: "chain[1]:"},
		"RSA label on ECDSA":      {chain: newChain(intermediate, withAlgorithm(newPKCS1OID(11), crypto.SHA256, "")), reason: ReasonInvalidSignature},
		"bytes after ECDSA (r,s)": {chain: reencodeLeaf(func(e *chaintest.Envelope) { e.Signature.Bytes = append(e.Signature.Bytes, 0) }), reason: ReasonInvalidSignature},
	})
}

func TestPrecertificates(t *testing.T) {
	poison := chaintest.Poison
	newCase := func(reason Reason, extensions ...pkix.Extension) ruleCase {
		return ruleCase{chain: newChain(intermediate, withExtensions(extensions...)), precertificate: true, appended: root, reason: reason}
	}
	signer := issueCA(root, "signer", withUsages(oid{1, 2, 3}, oid{1, 3, 6, 1, 4, 1, 11129, 2, 4, 4}))
	runRuleCases(t, map[string]ruleCase{
		"poison first":        newCase("", poison, unknownExtension),
		"poison in between":   newCase("", unknownExtension, poison, chaintest.IsCA),
		"poison last":         newCase("", unknownExtension, poison),
		"poison only":         newCase("", poison),
		"poison twice":        newCase(ReasonInvalidPoison, poison, poison),
		"poison not critical": newCase(ReasonInvalidPoison, pkix.Extension{Id: poison.Id, Value: poison.Value}),
		"poison not NULL":     newCase(ReasonInvalidPoison, pkix.Extension{Id: poison.Id, Critical: true, Value: []byte{5, 0, 0}}),
		"poison absent":       newCase(ReasonWrongEndpoint, unknownExtension),
		"poison on add-chain": {chain: newChain(intermediate, withPoison), reason: ReasonWrongEndpoint, message: "add-pre-chain"},
		"signing certificate": {chain: newChain(signer, withPoison), precertificate: true, reason: ReasonPrecertificateSigner},
		"signing root":        {chain: newChain(signer, withPoison)[:1], roots: list{signer}, precertificate: true, reason: ReasonPrecertificateSigner},
	})
}

func TestOptionalRejections(t *testing.T) {
	rejectExpired, requireServerAuth := defaultPolicy, defaultPolicy
	rejectExpired.RejectExpired, requireServerAuth.RequireServerAuth = true, true
	serverAuth, clientAuth := oid{1, 3, 6, 1, 5, 5, 7, 3, 1}, oid{1, 3, 6, 1, 5, 5, 7, 3, 2}
	runRuleCases(t, map[string]ruleCase{
		"expired":         {chain: newChain(intermediate), policy: rejectExpired, reason: ReasonExpired},
		"not expired":     {chain: newChain(intermediate, withNotAfter(time.Now().Add(time.Hour))), policy: rejectExpired, appended: root},
		"no usage":        {chain: newChain(intermediate), policy: requireServerAuth, reason: ReasonMissingServerAuth},
		"clientAuth only": {chain: newChain(intermediate, withUsages(clientAuth)), policy: requireServerAuth, reason: ReasonMissingServerAuth},
		"serverAuth":      {chain: newChain(intermediate, withUsages(clientAuth, serverAuth)), policy: requireServerAuth, appended: root},
	})
}
