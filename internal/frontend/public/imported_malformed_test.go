package public

import (
	"context"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	rfc6962 "github.com/google/certificate-transparency-go"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/storage/dedup"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestImportedMalformedCertificateKeepsItsIndex(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	// importCertificate logs a certificate with trailer after its signatureValue, and returns its request body.
	importCertificate := func(trailer []byte) string {
		var sequence asn1.RawValue
		testutil.Must(asn1.Unmarshal(chaintest.Issue(root, "leaf").DER, &sequence))
		sequence.Bytes, sequence.FullBytes = slices.Concat(sequence.Bytes, trailer), nil
		entry := ct.Entry{Certificate: testutil.Must(asn1.Marshal(sequence))}
		leaf := testutil.Must(entry.Encode())
		f.mutex.Lock()
		defer f.mutex.Unlock()
		index, timestamp := f.AppendLeaves([]ct.Leaf{leaf}, nil)
		f.keys[leaf.Key()] = dedup.Result{Found: true, Index: index, Timestamp: timestamp}
		return encodeChain([][]byte{entry.Certificate, root.DER})
	}
	f.expectSuccess("POST", addChainPath, importCertificate(nil))
	response := f.sendRequest("POST", addChainPath, importCertificate(asn1.NullBytes))
	require.Equal(t, 2, f.GetSize())
	require.Equal(t, http.StatusOK, response.StatusCode, response.body)
}

// The variants have the TBSCertificate of the imported precertificate, which TesseraCT has re-encoded.
func TestVariantOfImportedPrecertificateGetsItsReceipt(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	leaf := chaintest.Issue(root, "leaf", chaintest.WithExtensions(chaintest.Poison))
	var outer struct {
		TBS, Algorithm asn1.RawValue
		Signature      asn1.BitString
		Trailer        asn1.RawValue `asn1:"optional"`
	}
	testutil.Must(asn1.Unmarshal(leaf.DER, &outer))
	outer.Signature.Bytes, outer.Trailer = slices.Clone(outer.Signature.Bytes), asn1.NullRawValue
	outer.Signature.Bytes[10] ^= 1
	tbs := leaf.TBS
	tbs.Extensions = nil
	imported := ct.Entry{
		IsPrecertificate: true, Certificate: testutil.Must(asn1.Marshal(tbs)), Precertificate: testutil.Must(asn1.Marshal(outer)),
		IssuerKeyHash: sha256.Sum256(root.PublicKeyInfo.FullBytes),
	}
	f.AppendLeaves([]ct.Leaf{testutil.Must(imported.Encode())}, nil)

	expected := f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf, root)).body
	require.Equal(t, 1, f.GetSize(), "another signature has added an entry")
	require.Equal(t, expected, f.expectSuccess("POST", addPreChainPath, encodeChain([][]byte{imported.Precertificate, root.DER})).body)
}

func TestSecondImportedPrecertificateWithOneKeyGetsNoNewEntry(t *testing.T) {
	f, root := newFixture(t), chaintest.IssueCA(nil, "root")
	f.setRoots(root)
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })
	leaf := chaintest.Issue(root, "leaf", chaintest.WithExtensions(chaintest.Poison))
	f.appendOtherEncoding(leaf, root)
	f.GrowTo(3)
	f.appendOtherEncoding(leaf, root)
	tbs := leaf.TBS
	tbs.Extensions = nil
	imported := ct.Entry{
		IsPrecertificate: true, Certificate: testutil.Must(asn1.Marshal(tbs)), Precertificate: leaf.DER, IssuerKeyHash: sha256.Sum256(root.PublicKeyInfo.FullBytes),
	}
	f.AppendLeaves([]ct.Leaf{testutil.Must(imported.Encode())}, nil)
	response := f.expectSuccess("POST", addPreChainPath, encodeCertificates(leaf, root))
	require.Equal(t, 5, f.GetSize())
	var receipt rfc6962.AddChainResponse
	require.NoError(t, json.Unmarshal([]byte(response.body), &receipt))
	require.NoError(t, f.Signer.VerifyReceipt(f.GetLeaf(4), receipt.Signature))
}
