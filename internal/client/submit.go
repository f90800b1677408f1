package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Submission is a chain with the entry that a log must make of it.
type Submission struct {
	NotAfter time.Time
	// IsCA means that the first certificate is a CA's, as in a reversed chain.
	IsCA  bool
	chain [][]byte
	entry ct.Entry
	// otherEncodings are what a log may sign instead of entry.Certificate.
	otherEncodings [][]byte
}

// NewSubmission takes DER certificates, the leaf first.
func NewSubmission(chain [][]byte) (*Submission, error) {
	if len(chain) == 0 {
		return nil, errors.New("the chain is empty")
	}
	leaf, err := certificate.Parse(chain[0])
	if err != nil {
		return nil, fmt.Errorf("first certificate: %w", err)
	}
	submission := &Submission{NotAfter: leaf.NotAfter, IsCA: leaf.CheckCA() == nil, chain: chain, entry: ct.Entry{Certificate: leaf.DER}}
	if isPrecertificate, err := leaf.CheckPoison(); err != nil || !isPrecertificate {
		return submission, err
	}
	if len(chain) == 1 {
		return nil, errors.New("a precertificate must be followed by its issuer, whose key the SCT covers")
	}
	issuer, err := certificate.Parse(chain[1])
	if err != nil {
		return nil, fmt.Errorf("second certificate: %w", err)
	}
	if issuer.HasExtendedKeyUsage(certificate.UsagePrecertificateSigning) {
		return nil, errors.New("precertificate signing certificates are not supported")
	}
	submission.entry = ct.Entry{IsPrecertificate: true, Certificate: leaf.RemovePoison(), IssuerKeyHash: issuer.HashKey()}
	submission.otherEncodings = leaf.ListTBSEncodings(issuer)[1:]
	return submission, nil
}

// Receipt is the SCT of RFC 6962, section 4.1.
type Receipt struct {
	Version    int          `json:"sct_version"`
	LogID      []byte       `json:"id"`
	Timestamp  ct.Timestamp `json:"timestamp"`
	Extensions []byte       `json:"extensions"`
	Signature  []byte       `json:"signature"`
}

// Submit retries transient failures until ctx ends. It returns the verified receipt
// and the leaf that it promises; see WaitForInclusion.
func (l Log) Submit(ctx context.Context, submission *Submission) (Receipt, ct.Leaf, error) {
	type logged struct {
		receipt Receipt
		leaf    ct.Leaf
	}
	result, err := runWithFailover(ctx, l, isFinalSubmissionError, func(ctx context.Context, log Log) (result logged, err error) {
		result.receipt, result.leaf, err = log.submitToOneAddress(ctx, submission)
		return result, err
	})
	return result.receipt, result.leaf, err
}

// isFinalSubmissionError reports whether err is the log's rejection or invalid SCT, as opposed to the failure of one address.
func isFinalSubmissionError(err error) bool {
	if refused, isRefused := errors.AsType[*httpclient.StatusError](err); isRefused {
		return refused.Code == http.StatusBadRequest || refused.Code == http.StatusForbidden
	}
	return !httpclient.IsPermanent(err)
}

func (l Log) submitToOneAddress(ctx context.Context, submission *Submission) (receipt Receipt, leaf ct.Leaf, err error) {
	var candidates []ct.Leaf
	for _, encoding := range append([][]byte{submission.entry.Certificate}, submission.otherEncodings...) {
		entry := submission.entry
		entry.Certificate = encoding
		if leaf, err = entry.Encode(); err != nil {
			return receipt, leaf, err
		}
		candidates = append(candidates, leaf)
	}
	body, err := json.Marshal(map[string][][]byte{"chain": submission.chain})
	if err != nil {
		return receipt, leaf, err
	}
	url := l.SubmissionURL + "ct/v1/add-chain"
	if submission.entry.IsPrecertificate {
		url = l.SubmissionURL + "ct/v1/add-pre-chain"
	}
	err = httpclient.Retry(ctx, func() (bool, error) {
		content, err := sendRequest(ctx, http.MethodPost, url, body)
		if err != nil {
			return httpclient.IsPermanent(err), err
		}
		if err := json.Unmarshal(content, &receipt); err != nil {
			return true, fmt.Errorf("the response of %s is no SCT: %w", url, err)
		}
		for _, leaf = range candidates {
			if err = l.verifyReceipt(receipt, leaf); err == nil {
				break
			}
		}
		return true, err
	})
	return receipt, leaf, err
}

// verifyReceipt assigns the receipt's index and timestamp to leaf.
func (l Log) verifyReceipt(receipt Receipt, leaf ct.Leaf) error {
	if receipt.Version != 0 || !bytes.Equal(receipt.LogID, l.ID[:]) {
		return fmt.Errorf("the SCT has version %d and log ID %.32x, expected 0 and %x", receipt.Version, receipt.LogID, l.ID)
	}
	if len(receipt.Extensions) == len(leaf.Extensions()) {
		leaf.Assign(ct.LeafIndex(binary.BigEndian.Uint64(receipt.Extensions)%ct.MaxTreeSize), receipt.Timestamp)
	}
	if !bytes.Equal(receipt.Extensions, leaf.Extensions()) {
		return errors.New("the SCT's extensions are not exactly one leaf_index")
	}
	return l.VerifyReceipt(leaf, receipt.Signature)
}

// WaitForInclusion returns a checkpoint that provably has leaf at its index.
func (l Log) WaitForInclusion(ctx context.Context, leaf ct.Leaf) (ct.Checkpoint, error) {
	return runWithFailover(ctx, l, func(err error) bool { return errors.Is(err, errViolatedReceipt) }, func(ctx context.Context, log Log) (ct.Checkpoint, error) {
		return log.waitForInclusionAtOneAddress(ctx, leaf)
	})
}

var errViolatedReceipt = errors.New("the log violates its SCT")

func (l Log) waitForInclusionAtOneAddress(ctx context.Context, leaf ct.Leaf) (checkpoint ct.Checkpoint, err error) {
	source, err := staticlog.Open(l.MonitoringURL)
	if err != nil {
		return checkpoint, err
	}
	err = httpclient.Retry(ctx, func() (_ bool, err error) {
		var tree *staticlog.Tree
		if checkpoint, tree, err = l.openTree(ctx, source, leaf.Index()); err != nil {
			return false, err
		}
		hash, err := tree.ReadHash(ctx, 0, uint64(leaf.Index()))
		if err == nil && hash != leaf.Hash() {
			return true, fmt.Errorf("%w: this checkpoint has another entry at index %d:\n%s", errViolatedReceipt, leaf.Index(), checkpoint.Note)
		}
		return false, err
	})
	return checkpoint, err
}
