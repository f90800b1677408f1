package machine

import (
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

const restrictionRetryInterval = 500 * time.Millisecond

// restrictionCopies tracks the members' copies of shard.restriction, which outlast a rollback of the lock.
type restrictionCopies struct {
	stored       map[topology.NodeName]protocol.Restriction
	nextSendTime time.Time
}

func (c *restrictionCopies) setStored(member topology.NodeName, restriction protocol.Restriction) {
	if c.stored == nil {
		c.stored = map[topology.NodeName]protocol.Restriction{}
	}
	c.stored[member] = restriction
}

// observeRestriction merges the restriction of a poll's or a fence's report.
func (s *shard) observeRestriction(report protocol.Report) {
	stored := protocol.VerifyRestriction(s.signer, report.EncodedRestriction)
	s.restriction = s.restriction.Merge(stored)
	s.restrictionCopies.setStored(report.Member, stored)
}

// replicateRestriction sends s.restriction to each member that is not known to store it.
func (s *shard) replicateRestriction() {
	restriction, copies := s.restriction, &s.restrictionCopies
	if restriction == (protocol.Restriction{}) || s.env.Now().Before(copies.nextSendTime) {
		return
	}
	for _, member := range s.latestHead.Membership.Members() {
		if !restriction.IsStricter(copies.stored[member]) {
			continue
		}
		copies.nextSendTime = s.env.Now().Add(restrictionRetryInterval)
		operation := &protocolpb.Request_StoreRestriction{StoreRestriction: protocol.EncodeRestriction(s.signer, restriction)}
		s.env.CallMember(member, &protocolpb.Request{Shard: string(s.signer.Name), Operation: operation}, callTimeout, func(_ *protocolpb.Response, err error) {
			if err == nil {
				copies.setStored(member, restriction)
			}
		})
	}
}
