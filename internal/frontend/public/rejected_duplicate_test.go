package public

import (
	"context"
	"crypto/sha256"
	"encoding/asn1"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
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
	f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf, issuer))
	response := f.sendRequest("POST", addPreChainPath, encodeCertificates(leaf, rekeyed))
	require.Equal(t, 1, f.GetSize())
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, http.StatusOK, response.StatusCode, response.body) })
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
