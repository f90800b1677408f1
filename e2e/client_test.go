package e2e

import (
	"context"
	"encoding/pem"
	"net/http"
	"testing"

	ctgo "github.com/google/certificate-transparency-go"
	"github.com/google/certificate-transparency-go/client"
	"github.com/google/certificate-transparency-go/jsonclient"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func readCertificates(t *testing.T, name string) []ctgo.ASN1Cert {
	content := testutil.ReadRealFile(t, "chains/"+name)
	var certificates []ctgo.ASN1Cert
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificates = append(certificates, ctgo.ASN1Cert{Data: block.Bytes})
	}
	return certificates
}

func TestReferenceClientLogsRealChains(t *testing.T) {
	cluster, _ := startDev(t, "--first-shard", "2024h1", "--shards", "4", "--roots", testutil.GetRealPath(t, "chains/roots.pem"))
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.RecoveryTimeout)
	defer cancel()
	submissions := []struct {
		file       string
		shardIndex int
		leafIndex  byte
		submit     func(*client.LogClient, context.Context, []ctgo.ASN1Cert) (*ctgo.SignedCertificateTimestamp, error)
	}{
		{"lets-encrypt-precertificate.pem", 0, 0, (*client.LogClient).AddPreChain},
		{"lets-encrypt-certificate.pem", 0, 1, (*client.LogClient).AddChain},
		{"google-trust-services-certificate.pem", 3, 0, (*client.LogClient).AddChain},
	}
	submitAll := func(node *harness.Node) (receipts []*ctgo.SignedCertificateTimestamp) {
		for _, submission := range submissions {
			shard := cluster.Target.Logs[submission.shardIndex]
			// With a public key, the client verifies each receipt's signature.
			logClient, err := client.New(node.URL+"/"+shard.Name, http.DefaultClient, jsonclient.Options{PublicKeyDER: shard.PublicKey})
			require.NoError(t, err)
			require.NotNil(t, logClient.Verifier)
			roots, err := logClient.GetAcceptedRoots(ctx)
			require.NoError(t, err)
			require.ElementsMatch(t, readCertificates(t, "roots.pem"), roots)
			receipt, err := submission.submit(logClient, ctx, readCertificates(t, submission.file))
			require.NoError(t, err, submission.file)
			require.Equal(t, ctgo.CTExtensions{0, 0, 5, 0, 0, 0, 0, submission.leafIndex}, receipt.Extensions)
			receipts = append(receipts, receipt)
		}
		return receipts
	}

	cluster.waitUntilReady(cluster.Nodes...)
	sequencer, second, third := cluster.findRoles()
	expected := submitAll(sequencer)
	require.Equal(t, expected, submitAll(second))
	cluster.killNodes(sequencer)
	require.Equal(t, expected, submitAll(third), "receipts after a failover")
}
