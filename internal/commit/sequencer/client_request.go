package sequencer

import (
	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// maxRequestBytes bounds a request's uncompressed entries, so that it fits in one batch.
const maxRequestBytes = 4 << 20

// splitSubmissions returns consecutive groups of at most maxRequestBytes, or of one entry.
func splitSubmissions(submissions []Submission) (groups [][]Submission) {
	start, length := 0, 0
	for i, submission := range submissions {
		if length += len(submission.Leaf.Bytes()); length > maxRequestBytes && i > start {
			groups = append(groups, submissions[start:i])
			start, length = i, len(submission.Leaf.Bytes())
		}
	}
	return append(groups, submissions[start:])
}

func encodeSubmissions(shard ct.ShardName, submissions []Submission, acceptsBlocks bool) (_ *sequencerpb.SubmitRequest, err error) {
	request := &sequencerpb.SubmitRequest{Shard: string(shard), Watermarks: make([]uint64, len(submissions))}
	leaves, length := make([]ct.Leaf, len(submissions)), 0
	for i, submission := range submissions {
		leaves[i], request.Watermarks[i] = submission.Leaf, uint64(submission.Watermark)
		length += len(submission.Leaf.Bytes())
	}
	if acceptsBlocks {
		request.Blocks, err = block.CompressAll(make([]byte, 0, length/2), leaves)
		return request, err
	}
	request.Leaves = make([]byte, 0, length)
	for _, leaf := range leaves {
		request.Leaves = append(request.Leaves, leaf.Bytes()...)
	}
	return request, nil
}

func listIssuers(submissions []Submission) (certificates [][]byte) {
	isListed := map[ct.Fingerprint]bool{}
	for _, submission := range submissions {
		for _, issuer := range submission.Issuers {
			if !isListed[issuer.Fingerprint] {
				isListed[issuer.Fingerprint], certificates = true, append(certificates, issuer.DER)
			}
		}
	}
	return certificates
}
