package synthetic

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"slices"
	"time"

	ctgo "github.com/google/certificate-transparency-go"
	"github.com/google/certificate-transparency-go/client"
	"github.com/google/certificate-transparency-go/jsonclient"

	"navarretrust.example/tilelog/internal/format/ct"
)

// Resubmit submits the certificate at index to a log that has imported it, and
// verifies that the receipt has the original index and timestamp. The latency
// includes retries and the verification of the signature.
func (o *Options) Resubmit(ctx context.Context, httpClient *http.Client, submissionPrefix string, index ct.LeafIndex) (time.Duration, error) {
	entry, certificates, err := o.IssueEntry(index)
	if err != nil {
		return 0, err
	}
	leaf, err := entry.Encode()
	if err != nil {
		return 0, err
	}
	leaf.Assign(index, GetTimestamp(index))
	publicKey, err := x509.MarshalPKIXPublicKey(o.Signer.PublicKey)
	if err != nil {
		return 0, err
	}
	logClient, err := client.New(submissionPrefix, httpClient, jsonclient.Options{PublicKeyDER: publicKey})
	if err != nil {
		return 0, err
	}
	var chain []ctgo.ASN1Cert
	for _, der := range certificates {
		chain = append(chain, ctgo.ASN1Cert{Data: der})
	}
	submit := logClient.AddChain
	if entry.IsPrecertificate {
		submit = logClient.AddPreChain
	}
	start := time.Now()
	receipt, err := submit(ctx, chain)
	if err == nil && (!slices.Equal(receipt.Extensions, leaf.Extensions()) || ct.Timestamp(receipt.Timestamp) != leaf.Timestamp()) {
		err = fmt.Errorf("receipt has extensions %x and timestamp %d, expected %x and %d", receipt.Extensions, receipt.Timestamp, leaf.Extensions(), leaf.Timestamp())
	}
	if err != nil {
		return 0, fmt.Errorf("resubmit entry %d: %w", index, err)
	}
	return time.Since(start), nil
}
