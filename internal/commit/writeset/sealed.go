package writeset

import (
	"context"
	"errors"
	"sync"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// readSealed returns an answer to ReadSealed on whose content a majority of the lock's write set agrees, with the highest
// sealed size among those answers. It needs no recovered member, because entries are sealed only after their
// publication. One member does not suffice: after a fork, it could have the other tree.
func (s *shard) readSealed(ctx context.Context, tilePath string) (content []byte, sealedSize ct.TreeSize, _ error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	membership := s.getLockHead().Membership
	if len(membership.Current) == 0 {
		return nil, 0, errors.New("the lock has not named the write set")
	}
	request := &protocolpb.Request{Shard: string(s.log.Name), Operation: &protocolpb.Request_ReadSealed{ReadSealed: &protocolpb.ReadSealed{TilePath: tilePath}}}
	var mutex sync.Mutex
	answers := map[topology.NodeName]*protocolpb.Response{}
	agreed, err := hedge.Read(ctx, membership.Members(), 0, func(ctx context.Context, member topology.NodeName) (*protocolpb.Response, error) {
		response, err := s.Transport.Call(ctx, member, request)
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if response.Refusal == protocolpb.Refusal_REFUSAL_NONE {
			answers[member] = response
		}
		merged := &protocolpb.Response{Content: response.Content}
		if !membership.HasMajority(func(name topology.NodeName) bool {
			isEqual := answers[name] != nil && string(answers[name].Content) == string(merged.Content)
			if isEqual {
				merged.Start = max(merged.Start, answers[name].Start)
			}
			return isEqual
		}) {
			return nil, errors.New("no majority of the write set has the same sealed entries")
		}
		return merged, nil
	})
	return agreed.GetContent(), ct.TreeSize(agreed.GetStart()), err
}

// storeForkRestriction reports whether this node's disk holds the halt that follows a fork, which it copies from
// a member if necessary. No takeover that includes the node can then sign, however stale its tail is.
func (s *shard) storeForkRestriction(ctx context.Context) bool {
	for _, report := range s.awaitQuery(ctx).reports {
		if protocol.ParseRestriction(report.EncodedRestriction).ForkReason != "" {
			operation := &protocolpb.Request_StoreRestriction{StoreRestriction: report.EncodedRestriction}
			_, err := s.Transport.Replicas.Handle(&protocolpb.Request{Shard: string(s.log.Name), Operation: operation})
			return err == nil
		}
	}
	return false
}
