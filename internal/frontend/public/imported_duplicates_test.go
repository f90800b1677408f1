package public

import (
	"context"
	"crypto/sha256"
	"crypto/x509/pkix"
	"encoding/asn1"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/storage/dedup"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestImportedPrecertificateKeepsItsIndex(t *testing.T) {
	usage := pkix.Extension{Id: []int{2, 5, 29, 37}, Value: testutil.Must(asn1.Marshal([]asn1.ObjectIdentifier{{1, 3, 6, 1, 4, 1, 11129, 2, 4, 4}}))}
	root := chaintest.IssueCA(nil, "root")
	issuer := chaintest.IssueCA(root, "issuer")
	for name, test := range map[string]struct {
		issuers     []*chaintest.Certificate
		finalIssuer *chaintest.Certificate
	}{
		"without an empty list of extensions":    {[]*chaintest.Certificate{issuer}, issuer},
		"signing certificate":                    {[]*chaintest.Certificate{chaintest.IssueCA(issuer, "signer", chaintest.WithExtensions(usage)), issuer}, issuer},
		"signing certificate with its CA's name": {[]*chaintest.Certificate{chaintest.IssueCA(issuer, "issuer", chaintest.WithExtensions(usage)), issuer}, issuer},
		"signing certificate of an omitted root": {[]*chaintest.Certificate{chaintest.IssueCA(root, "signer", chaintest.WithExtensions(usage))}, root},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.setRoots(root)
			f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
			issuePrecertificate := func() (*chaintest.Certificate, string) {
				leaf := chaintest.Issue(test.issuers[0], "leaf", chaintest.WithExtensions(chaintest.Poison))
				return leaf, encodeCertificates(append([]*chaintest.Certificate{leaf}, test.issuers...)...)
			}
			leaf, body := issuePrecertificate()
			tbs := leaf.TBS
			tbs.Issuer, tbs.Extensions = test.finalIssuer.Subject, nil
			imported := ct.Entry{
				IsPrecertificate: true, Certificate: testutil.Must(asn1.Marshal(tbs)), Precertificate: leaf.DER,
				IssuerKeyHash: sha256.Sum256(test.finalIssuer.PublicKeyInfo.FullBytes),
			}
			f.AppendLeaves([]ct.Leaf{testutil.Must(imported.Encode())}, nil)

			f.expectSuccess("POST", addPreChainPath, body)
			require.Equal(t, 1, f.GetSize())
			if _, body = issuePrecertificate(); test.issuers[0] == issuer {
				f.expectSuccess("POST", addPreChainPath, body)
				require.Equal(t, 2, f.GetSize())
			} else {
				f.expectRefusal("POST", addPreChainPath, body, newRejection(chain.ReasonPrecertificateSigner))
			}
		})
	}
}

func TestLoggedPrecertificateWithoutItsIssuerGetsItsReceipt(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	issuer := chaintest.IssueCA(root, "issuer")
	leaf := chaintest.Issue(issuer, "leaf", chaintest.WithExtensions(chaintest.Poison))
	expected := f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf, issuer)).body
	rekeyed := chaintest.IssueCA(root, "issuer")
	require.NotEqual(t, issuer.PublicKeyInfo.FullBytes, rekeyed.PublicKeyInfo.FullBytes)
	f.expectSuccess("POST", addPreChainPath, encodeCertificates(chaintest.Issue(rekeyed, "leaf", chaintest.WithExtensions(chaintest.Poison)), rekeyed))
	require.Equal(t, expected, f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf)).body)
	unlogged := chaintest.Issue(issuer, "other leaf", chaintest.WithExtensions(chaintest.Poison))
	require.Equal(t, http.StatusBadRequest, f.sendRequest("POST", addPreChainPath, encodeCertificates(unlogged)).StatusCode)
	require.Equal(t, 2, f.GetSize())
}

// The entry's key covers the issuer's public key, which such a request does not identify.
func TestLoggedPrecertificateOfUncachedIssuerGetsItsReceipt(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	issuer := chaintest.IssueCA(root, "issuer")
	leaf := chaintest.Issue(issuer, "leaf", chaintest.WithExtensions(chaintest.Poison))
	entry := ct.Entry{
		IsPrecertificate: true, Certificate: testutil.Must(certificate.Parse(leaf.DER)).RemovePoison(), Precertificate: leaf.DER,
		IssuerKeyHash: sha256.Sum256(issuer.PublicKeyInfo.FullBytes), Chain: []ct.Fingerprint{ct.NewIssuer(issuer.DER).Fingerprint},
	}
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	f.AppendLeaves([]ct.Leaf{testutil.Must(entry.Encode())}, []ct.Issuer{ct.NewIssuer(issuer.DER)})
	f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf))
	require.Equal(t, 1, f.GetSize())
}

func TestPrecertificateWithoutItsIssuerIsNotRejectedAfterAFailedSearch(t *testing.T) {
	f := newProtocolFixture(t, plainHTTP1, nil, func(options *submit.Options) {
		options.FindIssuers = func(context.Context, ct.ShardName, []byte) ([][]byte, error) { return nil, context.DeadlineExceeded }
	})
	leaf := chaintest.Issue(chaintest.IssueCA(nil, "issuer"), "leaf", chaintest.WithExtensions(chaintest.Poison))
	f.expectRefusal("POST", addPreChainPath, encodeCertificates(leaf), refusal.IndexUnavailable)
}

func TestPrecertificateKeepsItsIndexBesideAnotherEncoding(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	leaf := chaintest.Issue(root, "leaf", chaintest.WithExtensions(chaintest.Poison))
	body := encodeCertificates(leaf, root)
	expected := f.expectSuccess("POST", addPreChainPath, body).body
	f.appendOtherEncoding(leaf, root)
	require.Equal(t, expected, f.expectSuccess("POST", addPreChainPath, body).body)
}

func TestPrecertificateDoesNotGetReceiptOfAnotherPrecertificate(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	leaf := chaintest.Issue(root, "leaf", chaintest.WithExtensions(chaintest.Poison))
	f.appendOtherEncoding(leaf, root)
	f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf, root))
	require.Equal(t, 2, f.GetSize())
}

// appendOtherEncoding logs another precertificate whose TBSCertificate is the re-encoded one of leaf.
func (f *fixture) appendOtherEncoding(leaf, root *chaintest.Certificate) {
	tbs := leaf.TBS
	tbs.Extensions = nil
	other := ct.Entry{
		IsPrecertificate: true, Certificate: testutil.Must(asn1.Marshal(tbs)), Precertificate: []byte{0}, IssuerKeyHash: sha256.Sum256(root.PublicKeyInfo.FullBytes),
	}
	f.AppendLeaves([]ct.Leaf{testutil.Must(other.Encode())}, nil)
}

// Only the data tile tells which precertificate a re-encoded entry belongs to. See journal/old-tiles-in-the-bucket.md.
func TestReencodedPrecertificateGetsItsReceiptWhileTheBucketIsDown(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	leaf := chaintest.Issue(root, "leaf", chaintest.WithExtensions(chaintest.Poison))
	tbs := leaf.TBS
	tbs.Extensions = nil
	imported := ct.Entry{
		IsPrecertificate: true, Certificate: testutil.Must(asn1.Marshal(tbs)), Precertificate: leaf.DER, IssuerKeyHash: sha256.Sum256(root.PublicKeyInfo.FullBytes),
	}
	f.AppendLeaves([]ct.Leaf{testutil.Must(imported.Encode())}, nil)
	f.AreDataTilesDown.Store(true)
	response := f.sendRequest("POST", addPreChainPath, encodeCertificates(leaf, root))
	require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, response.StatusCode)
	f.AreDataTilesDown.Store(false)
	f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf, root))
	require.Equal(t, 1, f.GetSize())
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, http.StatusOK, response.StatusCode, response.body) })
}
