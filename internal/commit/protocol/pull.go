package protocol

import (
	"cmp"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// PullDuration is the time after a pull's arrival in which a member starts further reads for it.
const PullDuration = 500 * time.Millisecond

// AdvanceRead returns the read that continues after chunk, which answers read.
func AdvanceRead(read *protocolpb.ReadTail, chunk *protocolpb.Chunk) (*protocolpb.ReadTail, error) {
	leaves, err := ct.ParseLeaves(chunk.GetEntries())
	return &protocolpb.ReadTail{
		Start: chunk.GetStart() + chunk.GetBlockEntryCount() + uint64(len(leaves)), End: read.GetEnd(),
		IssuerCursor: cmp.Or(chunk.GetIssuerCursor(), read.GetIssuerCursor()), AcceptsBlocks: read.GetAcceptsBlocks(), IsBackground: read.GetIsBackground(),
	}, err
}

// NewPulledAppend returns the append of a chunk of pull, which next follows. It has the head only if the chunk has all of the entries.
func NewPulledAppend(pull *protocolpb.Pull, chunk *protocolpb.Chunk, next *protocolpb.ReadTail) *protocolpb.Request_Append {
	operation := &protocolpb.Append{Epoch: pull.Epoch, Chunk: chunk}
	if chunk.GetStart() == pull.Read.GetStart() && next.Start == next.End {
		operation.Head = pull.Head
	}
	return &protocolpb.Request_Append{Append: operation}
}
