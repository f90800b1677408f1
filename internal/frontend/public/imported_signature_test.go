package public

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"testing"

	rfc6962 "github.com/google/certificate-transparency-go"
	cttls "github.com/google/certificate-transparency-go/tls"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The test signs the first receipt as TesseraCT does. Like an import, it stores only the entry.
func TestImportedReceiptWithRandomSignatureIsIdentical(t *testing.T) {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	signer := testutil.Must(ct.NewSigner(tilestest.Shard, "log.example/"+string(tilestest.Shard), key))
	f := newProtocolFixture(t, plainHTTP1, nil, func(options *submit.Options) { options.Shards[0].Signer = signer })
	certificates := issueChain(testca.P256, false, 90)
	leaf := testutil.Must((&ct.Entry{Certificate: certificates[0]}).Encode())
	timestamp := testutil.Must(f.Submit(t.Context(), tilestest.Shard, []sequencer.Submission{{Leaf: leaf}}))[0].Timestamp
	const leafIndexZero = "\x00\x00\x05\x00\x00\x00\x00\x00"
	message := testutil.Must(rfc6962.SerializeSCTSignatureInput(
		rfc6962.SignedCertificateTimestamp{Timestamp: uint64(timestamp), Extensions: []byte(leafIndexZero)},
		rfc6962.LogEntry{Leaf: *rfc6962.CreateX509MerkleTreeLeaf(rfc6962.ASN1Cert{Data: certificates[0]}, uint64(timestamp))}))
	originalSignature := testutil.Must(cttls.Marshal(testutil.Must(cttls.CreateSignature(*key, cttls.SHA256, message))))
	require.NoError(t, signer.VerifyReceipt(f.GetLeaf(0), originalSignature))

	var receipt rfc6962.AddChainResponse
	require.NoError(t, json.Unmarshal([]byte(f.expectSuccess("POST", addChainPath, encodeChain(certificates)).body), &receipt))
	require.Equal(t, 1, f.GetSize())
	require.EqualValues(t, timestamp, receipt.Timestamp)
	require.NoError(t, signer.VerifyReceipt(f.GetLeaf(0), receipt.Signature))
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, originalSignature, receipt.Signature) })
}
