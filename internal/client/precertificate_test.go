package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestReadEntryAcceptsPrecertificateEncodings(t *testing.T) {
	log, routes := startLog(t, nil), http.NewServeMux()
	routes.Handle("/", log)
	server := httptest.NewServer(routes)
	defer server.Close()
	reencoded, rewritten := synthetictest.IssueForeignPrecertificates(t)
	for _, logged := range []synthetictest.Precertificate{rewritten, reencoded} {
		routes.HandleFunc("/2027h1/"+logged.Issuer.Fingerprint.Path(), func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(logged.Issuer.DER) })
		index, _ := log.AppendLeaves([]ct.Leaf{testutil.Must(logged.Encode())}, nil)
		entry, err := log.client.ViaNode(server.URL).ReadEntry(t.Context(), index)
		require.NoError(t, err)
		require.Equal(t, [][]byte{logged.Precertificate, logged.Issuer.DER}, entry.Chain)
	}
}

func TestSubmitAcceptsReceiptForReencodedPrecertificate(t *testing.T) {
	log := startLog(t, nil)
	logged, _ := synthetictest.IssueForeignPrecertificates(t)
	logged.IssuerKeyHash = testutil.Must(certificate.Parse(logged.Issuer.DER)).HashKey()
	expected := testutil.Must(logged.Encode())
	expected.Assign(log.AppendLeaves([]ct.Leaf{expected}, nil))
	log.responses <- log.signReceipt(t, expected)
	_, leaf, err := log.client.Submit(t.Context(), testutil.Must(NewSubmission([][]byte{logged.Precertificate, logged.Issuer.DER})))
	require.NoError(t, err)
	require.Equal(t, expected.Hash(), leaf.Hash())
}
