package machine

import (
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Environment is a Machine's only access to clocks, randomness and the network.
// No method blocks. Each callback runs exactly once, after the method has
// returned, and never concurrently with another callback or a Machine method. An
// error, a timeout included, leaves open whether the operation took effect.
type Environment interface {
	// Now reads a monotonic clock.
	Now() time.Time
	// WallClock may be wrong by any amount.
	WallClock() time.Time
	Random() uint64
	After(delay time.Duration, callback func())
	// Nodes returns the membership table, sorted by name. It may be out of date.
	Nodes() []topology.Node

	CallMember(member topology.NodeName, request *protocolpb.Request, timeout time.Duration, callback func(*protocolpb.Response, error))
	// GetRecord yields the lock record, or nil if there is none.
	GetRecord(id ct.LogID, timeout time.Duration, callback func([]byte, error))
	// SwapRecord replaces the record by next if it is one of expected, and yields the record afterwards.
	SwapRecord(id ct.LogID, expected [][]byte, next []byte, timeout time.Duration, callback func([]byte, error))
	// RequestTakeover makes successor call Machine.TakeOver, and yields its result.
	RequestTakeover(successor topology.NodeName, shard ct.ShardName, from protocol.Epoch, isPinned bool, timeout time.Duration, callback func(error))
	// QueryNodeStatus yields the result of Machine.ReportNodeStatus on node.
	QueryNodeStatus(node topology.NodeName, timeout time.Duration, callback func(NodeStatus, error))
	// FetchEvidence yields what the witnesses and the mirror know. If a source does not
	// answer, an error accompanies it: ErrPartialEvidence if another one does.
	FetchEvidence(shard ct.ShardName, timeout time.Duration, callback func(Evidence, error))
	// FetchMirrorEvidence reads only the mirror's generation record. It requires Options.HasMirror.
	FetchMirrorEvidence(shard ct.ShardName, timeout time.Duration, callback func(MirrorEvidence, error))
	// GetMirroredSize returns the size of a tree of which the bucket holds every tile and issuer. A full tile may stand
	// for a partial one. The size is unknown until the bucket has been read after the first head of epoch, and falls if tiles are lost.
	GetMirroredSize(shard ct.ShardName, epoch protocol.Epoch) (_ ct.TreeSize, isKnown bool)
	// ReadMirrorTail answers read from the bucket, whose ring ends with state.
	ReadMirrorTail(shard ct.ShardName, state ring.State, read *protocolpb.ReadTail, timeout time.Duration, callback func(*protocolpb.Chunk, error))
	// OpenRing returns the keys of the shard's ring, or nil without a mirror, and the bucket's name and prefix. It sends no request.
	OpenRing(shard ct.ShardName) (store ring.Store, location string)
	// ClaimGeneration makes the mirror, if there is one, hold generation. It is idempotent,
	// and atomic with Generation.CheckSucceeds, whose error it yields.
	ClaimGeneration(shard ct.ShardName, generation protocol.Generation, timeout time.Duration, callback func(error))
}
