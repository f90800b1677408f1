package submit

import (
	"fmt"

	"navarretrust.example/tilelog/internal/base/sigverify"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/batchsign"
)

// receiptSigner signs the receipts of one shard.
type receiptSigner struct {
	shard ct.ShardName
	batch *batchsign.Signer
}

func newReceiptSigner(signer *ct.Signer, verifier *sigverify.Verifier) *receiptSigner {
	batch, err := batchsign.NewSigner(signer.GetPrivateKey(), verifier)
	if err != nil {
		panic(fmt.Sprintf("ct.NewSigner accepted an invalid key for shard %s: %v", signer.Name, err))
	}
	return &receiptSigner{shard: signer.Name, batch: batch}
}

// signReceipts finishes the jobs. A published checkpoint must contain each receipt's entry.
func (s *receiptSigner) signReceipts(jobs []*job) {
	leaves := make([]ct.Leaf, len(jobs))
	for i, current := range jobs {
		leaves[i] = current.receipt.leaf
	}
	signatures, err := s.batch.SignDigests(ct.HashReceipts(leaves))
	endPhaseOfJobs(jobs, phaseSign)
	for i, current := range jobs {
		if err == nil {
			current.receipt.signature = ct.EncodeSignature(signatures[i])
		}
		current.finish(err)
	}
}
