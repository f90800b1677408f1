package public

import (
	"context"
	"crypto/sha256"
	"encoding/asn1"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/storage/dedup"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-duplicate-refused.md.
func TestLoggedPrecertificateWithARekeyedIssuerGetsItsReceipt(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	issuer, rekeyed := chaintest.IssueCA(root, "issuer"), chaintest.IssueCA(root, "issuer")
	leaf := chaintest.Issue(issuer, "leaf", chaintest.WithExtensions(chaintest.Poison))
	expected := f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf, issuer)).body
	require.Equal(t, expected, f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf, rekeyed)).body)
	f.setRoots(rekeyed)
	require.Equal(t, expected, f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf)).body)
	require.Equal(t, 1, f.GetSize())
}

// See journal/bug-root-with-post-quantum-signature.md.
func TestLoggedPrecertificateOfARootWithAnMLDSASignatureGetsItsReceipt(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	anchor := chaintest.IssueCA(root, "anchor", func(c *chaintest.Certificate) {
		c.Algorithm.Algorithm = asn1.ObjectIdentifier{2, 16, 840, 1, 101, 3, 4, 3, 17}
	})
	f.setRoots(root, anchor)
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	leaf := chaintest.Issue(anchor, "leaf", chaintest.WithExtensions(chaintest.Poison))
	f.expectRefusal("POST", addPreChainPath, encodeCertificates(leaf, anchor), newRejection(chain.ReasonUnsupportedAlgorithm))
	entry := ct.Entry{
		IsPrecertificate: true, Certificate: testutil.Must(certificate.Parse(leaf.DER)).RemovePoison(), Precertificate: leaf.DER,
		IssuerKeyHash: sha256.Sum256(anchor.PublicKeyInfo.FullBytes), Chain: []ct.Fingerprint{ct.NewIssuer(anchor.DER).Fingerprint},
	}
	f.AppendLeaves([]ct.Leaf{testutil.Must(entry.Encode())}, []ct.Issuer{ct.NewIssuer(anchor.DER)})
	f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf, anchor))
	f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf))
	require.Equal(t, 1, f.GetSize())
}

// See journal/bug-imported-twin-gets-second-index.md.
func TestSecondImportedPrecertificateWithARejectedChainGetsItsReceipt(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(chaintest.IssueCA(nil, "other root"))
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	leaf := chaintest.Issue(root, "leaf", chaintest.WithExtensions(chaintest.Poison))
	f.appendOtherEncoding(leaf, root)
	tbs := leaf.TBS
	tbs.Extensions = nil
	imported := ct.Entry{
		IsPrecertificate: true, Certificate: testutil.Must(asn1.Marshal(tbs)), Precertificate: leaf.DER, IssuerKeyHash: sha256.Sum256(root.PublicKeyInfo.FullBytes),
	}
	f.AppendLeaves([]ct.Leaf{testutil.Must(imported.Encode())}, nil)
	response := f.sendRequest("POST", addPreChainPath, encodeCertificates(leaf, root))
	require.Equal(t, 2, f.GetSize())
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, http.StatusOK, response.StatusCode, response.body) })
}
