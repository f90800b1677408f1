package replica

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const modelBootID = 1

// modelLog builds the requests that a sequencer sends for one shard. It is deterministic.
type modelLog struct {
	signer   *ct.Signer
	head     protocol.Head
	frontier tree.Frontier
	leaves   []ct.Leaf
	// versions has the leaves of every head.
	versions     map[ct.Timestamp][]ct.Leaf
	paddingBytes int
	// blockBytes, if not zero, makes appends carry blocks of that uncompressed length.
	blockBytes int
}

func newModelLog(number int) *modelLog {
	key := testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{byte(number + 1)}, 32)))
	name := fmt.Sprint("shard", number)
	return &modelLog{
		signer: testutil.Must(ct.NewSigner(ct.ShardName(name), "log.example/"+name, key)),
		head:   protocol.Head{Membership: protocol.Membership{Current: protocol.WriteSet{"a"}}}, versions: map[ct.Timestamp][]ct.Leaf{},
	}
}

func getModelIssuer(index int) ct.Issuer {
	return ct.NewIssuer(fmt.Append(nil, "issuer ", index/5%100))
}

func (m *modelLog) newRequest() *protocolpb.Request {
	return &protocolpb.Request{Shard: string(m.signer.Name), BootId: modelBootID}
}

// buildFence starts an epoch that keeps the first size entries.
func (m *modelLog) buildFence(size int) *protocolpb.Request {
	m.leaves, m.frontier, m.head.Checksum = slices.Clip(m.leaves[:size]), tree.Frontier{}, 0
	for _, leaf := range m.leaves {
		m.addToTree(leaf)
	}
	m.head.Epoch.Counter++
	request := m.newRequest()
	request.Operation = &protocolpb.Request_Fence{Fence: &protocolpb.Fence{Epoch: m.head.Epoch.Encode()}}
	return request
}

func (m *modelLog) addToTree(leaf ct.Leaf) {
	m.frontier.Append(0, leaf.Hash())
	m.head.Checksum = m.head.Checksum.Extend(leaf.Bytes())
}

// buildAppend adds count entries, and sends the last repeatedCount earlier ones again.
func (m *modelLog) buildAppend(repeatedCount, count int, hasHead bool) *protocolpb.Request {
	chunk := &protocolpb.Chunk{Start: uint64(len(m.leaves) - repeatedCount)}
	for range count {
		index := len(m.leaves)
		issuer := getModelIssuer(index)
		certificate := fmt.Append(make([]byte, m.paddingBytes), index, m.head.Epoch.Counter)
		leaf := testutil.Must((&ct.Entry{Certificate: certificate, Chain: []ct.Fingerprint{issuer.Fingerprint}}).Encode())
		leaf.Assign(ct.LeafIndex(index), 1)
		m.leaves = append(m.leaves, leaf)
		if m.addToTree(leaf); index < 500 {
			chunk.Issuers = append(chunk.Issuers, issuer.DER)
		}
	}
	if m.blockBytes == 0 {
		chunk.Entries = joinLeaves(m.leaves[chunk.Start:])
	}
	for rest := m.leaves[chunk.Start:]; m.blockBytes > 0 && len(rest) > 0; {
		chunk.Blocks, rest, _ = block.Compress(chunk.Blocks, rest, m.blockBytes) // The entries are small.
	}
	request, operation := m.newRequest(), &protocolpb.Append{Epoch: m.head.Epoch.Encode(), Chunk: chunk}
	if hasHead {
		m.head.TreeHead = ct.TreeHead{Size: m.frontier.Size(), Root: m.frontier.Root(), Timestamp: m.head.Timestamp + 1}
		operation.Head, m.versions[m.head.Timestamp] = m.head.Authenticate(m.signer).Encoded, m.leaves
	}
	request.Operation = &protocolpb.Request_Append{Append: operation}
	return request
}

func (m *modelLog) buildPublication(head ct.TreeHead) *protocolpb.Request {
	request := m.newRequest()
	request.Operation = &protocolpb.Request_Publish{Publish: protocol.EncodeCheckpoint(ct.Checkpoint{TreeHead: head})}
	return request
}

func joinLeaves(leaves []ct.Leaf) []byte {
	entries := []byte{}
	for _, leaf := range leaves {
		entries = append(entries, leaf.Bytes()...)
	}
	return entries
}
