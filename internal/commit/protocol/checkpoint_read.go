package protocol

import (
	"bytes"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Call is a request that the caller must send to a member.
type Call struct {
	Member  topology.NodeName
	Request *protocolpb.Request
}

// CheckpointRead is one linearizable read of a shard's checkpoint: query a
// majority of trusted members, and write the newest checkpoint back until a
// majority holds it. The result covers every receipt released, and every read
// completed, before Start.
type CheckpointRead struct {
	Log *ct.Log
	// Head is the latest known head, whose members are queried. Responses advance it.
	Head Head
	// Verified is the newest checkpoint whose signature is known to be valid.
	// Responses advance it, and it is the result once IsComplete.
	Verified ct.Checkpoint
	// Reports holds the answers so far.
	Reports Reports

	queried, writtenBack, acknowledged WriteSet
}

// Start returns the first calls.
func (c *CheckpointRead) Start() []Call { return c.planCalls() }

// HandleResponse consumes the response to call, and returns further calls.
func (c *CheckpointRead) HandleResponse(call Call, response *protocolpb.Response) []Call {
	if note := call.Request.GetWriteBackNote(); note != nil {
		if response.Refusal == protocolpb.Refusal_REFUSAL_NONE && bytes.Equal(note, c.Verified.Note) {
			c.acknowledged = append(c.acknowledged, call.Member)
		}
		// The member's first report may precede the write set change that the checkpoint follows.
		if report, err := ParseReport(call.Member, response, 0); err == nil {
			c.Head = Reports{report}.FindLatestHead(c.Head)
		}
		return c.planCalls()
	}
	report, err := ParseReport(call.Member, response, 0)
	if err != nil {
		return nil
	}
	if report.Checkpoint.Timestamp > c.Verified.Timestamp {
		checkpoint, err := c.Log.VerifyCheckpoint(report.Checkpoint.Note)
		if err != nil || checkpoint.TreeHead != report.Checkpoint.TreeHead {
			return nil
		}
		c.Verified, c.writtenBack, c.acknowledged = checkpoint, nil, nil
	}
	c.Reports = append(c.Reports, report)
	c.Head = c.Reports.FindLatestHead(c.Head)
	return c.planCalls()
}

// Query returns the calls that query those of members that were not queried yet.
// Any node's head can lead to the current write set.
func (c *CheckpointRead) Query(members WriteSet) (calls []Call) {
	for _, member := range members {
		if !slices.Contains(c.queried, member) {
			c.queried = append(c.queried, member)
			query := &protocolpb.Request_Query{Query: &protocolpb.Query{}}
			calls = append(calls, Call{member, &protocolpb.Request{Shard: string(c.Log.Name), Operation: query}})
		}
	}
	return calls
}

func (c *CheckpointRead) planCalls() []Call {
	members := c.Head.Membership.Members()
	calls := c.Query(members)
	if !c.Head.Membership.HasMajority(c.isReadable) {
		return calls
	}
	for _, member := range members {
		if c.isReadable(member) && !c.holdsResult(member) && !slices.Contains(c.writtenBack, member) {
			c.writtenBack = append(c.writtenBack, member)
			calls = append(calls, Call{member, &protocolpb.Request{
				Shard: string(c.Log.Name), BootId: uint64(c.Reports.Get(member).BootID),
				Operation: &protocolpb.Request_WriteBackNote{WriteBackNote: c.Verified.Note},
			}})
		}
	}
	return calls
}

func (c *CheckpointRead) isReadable(member topology.NodeName) bool {
	return c.Reports.Get(member).Readable && c.Reports.IsTrusted(member)
}

func (c *CheckpointRead) holdsResult(member topology.NodeName) bool {
	return c.isReadable(member) &&
		(c.Reports.Get(member).Checkpoint.Timestamp == c.Verified.Timestamp || slices.Contains(c.acknowledged, member))
}

// IsComplete reports whether Verified may be served.
func (c *CheckpointRead) IsComplete() bool {
	return c.Verified.Note != nil && c.Head.Membership.HasMajority(c.holdsResult)
}
