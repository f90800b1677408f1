// Package protocol defines the values of the replication protocol (epochs, heads,
// lock records and member reports) and the quorum rules over them. It performs
// no I/O.
package protocol

import (
	"fmt"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// EpochCounter orders the epochs of a shard.
type EpochCounter uint64

// Epoch identifies one takeover. A lock that was rolled back can repeat a
// counter; the nonce tells the two epochs apart, and a member promises only one.
type Epoch struct {
	Counter EpochCounter
	Nonce   uint64
	Owner   topology.NodeName
}

// ParseEpoch converts from the wire form; nil gives the zero Epoch.
func ParseEpoch(message *protocolpb.Epoch) Epoch {
	return Epoch{EpochCounter(message.GetCounter()), message.GetNonce(), topology.NodeName(message.GetOwner())}
}

// Encode converts to the wire form.
func (e Epoch) Encode() *protocolpb.Epoch {
	return &protocolpb.Epoch{Counter: uint64(e.Counter), Nonce: e.Nonce, Owner: string(e.Owner)}
}

// Admits reports whether a member that has promised e may follow other.
func (e Epoch) Admits(other Epoch) bool { return other == e || other.Counter > e.Counter }

func (e Epoch) String() string { return fmt.Sprintf("%d (%s)", e.Counter, e.Owner) }
