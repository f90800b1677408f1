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

// expectKnownRejection is the expected failure of a resubmission that must get its receipt.
func (f *fixture) expectKnownRejection(t *testing.T, body string) {
	status := f.sendRequest(http.MethodPost, addPreChainPath, body).StatusCode
	require.Contains(t, []int{http.StatusOK, http.StatusBadRequest}, status)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, http.StatusOK, status) })
}

func TestSecondImportedPrecertificateWithARejectedChainGetsItsReceipt(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	leaf := chaintest.Issue(root, "leaf", chaintest.WithExtensions(chaintest.Poison))
	f.appendOtherEncoding(leaf, root)
	tbs := leaf.TBS
	tbs.Extensions = nil
	imported := ct.Entry{
		IsPrecertificate: true, Certificate: testutil.Must(asn1.Marshal(tbs)), Precertificate: leaf.DER, IssuerKeyHash: sha256.Sum256(root.PublicKeyInfo.FullBytes),
	}
	f.AppendLeaves([]ct.Leaf{testutil.Must(imported.Encode())}, nil)
	f.expectKnownRejection(t, encodeCertificates(leaf, root))
}

func TestLoggedPrecertificateWithAnotherIssuerOfOneNameGetsItsReceipt(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	issuer := chaintest.IssueCA(root, "issuer")
	leaf := chaintest.Issue(issuer, "leaf", chaintest.WithExtensions(chaintest.Poison))
	f.expectSuccess(http.MethodPost, addPreChainPath, encodeCertificates(leaf, issuer))
	f.expectKnownRejection(t, encodeCertificates(leaf, chaintest.IssueCA(root, "issuer")))
}
