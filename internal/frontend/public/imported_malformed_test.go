package public

import (
	"encoding/asn1"
	"net/http"
	"slices"
	"testing"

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
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, http.StatusOK, response.StatusCode, response.body) })
}
