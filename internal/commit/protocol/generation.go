package protocol

import (
	"fmt"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Generation identifies a shard's history from one cold start to the next. The mirror
// grants each number once, so of two copies of a cluster only one can cold start.
//
// A generation is durable on a majority before it is claimed, and its parent was
// claimed before that. So the mirror never holds a generation that the shard lacks.
type Generation struct {
	Number uint64 `json:"number"`
	Nonce  uint64 `json:"nonce,string"`
	// ParentTimestamp is that of the tail which the cold start adopted.
	ParentTimestamp ct.Timestamp `json:"parent_timestamp"`
}

func parseGeneration(message *protocolpb.Generation) Generation {
	return Generation{message.GetNumber(), message.GetNonce(), ct.Timestamp(message.GetParentTimestamp())}
}

func (g Generation) encode() *protocolpb.Generation {
	if g == (Generation{}) {
		return nil
	}
	return &protocolpb.Generation{Number: g.Number, Nonce: g.Nonce, ParentTimestamp: uint64(g.ParentTimestamp)}
}

// CheckSucceeds returns a *SupersededError unless g is recorded, or continues all that
// recorded has signed. signedTimestamp is that of its newest known checkpoint, or zero.
func (g Generation) CheckSucceeds(recorded Generation, signedTimestamp ct.Timestamp) error {
	if g == recorded || g.Number > recorded.Number && g.ParentTimestamp >= signedTimestamp {
		return nil
	}
	return &SupersededError{Local: g, Recorded: recorded, SignedTimestamp: signedTimestamp}
}

func (g Generation) String() string { return fmt.Sprintf("%d (%08x)", g.Number, g.Nonce>>32) }

// SupersededError reports that the mirror belongs to a history that Local does not continue.
type SupersededError struct {
	Local, Recorded Generation
	SignedTimestamp ct.Timestamp
}

func (e *SupersededError) Error() string {
	return fmt.Sprintf("another copy of this cluster has run, or all disks were rolled back: the mirror holds generation %v at timestamp %d, which generation %v does not continue",
		e.Recorded, e.SignedTimestamp, e.Local)
}
