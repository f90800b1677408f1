package replica

import (
	"context"
	"maps"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// WaitForPromises returns the epoch that each shard has promised, once they differ from known or ctx ends.
func (s *Set) WaitForPromises(ctx context.Context, known *protocolpb.Promises) *protocolpb.Promises {
	isEqual := func(x, y *protocolpb.Epoch) bool { return protocol.ParseEpoch(x) == protocol.ParseEpoch(y) }
	for {
		changed, epochs := s.promiseChanges.GetChannel(), map[string]*protocolpb.Epoch{}
		for _, r := range s.replicas.List() {
			epochs[string(r.log.Name)] = r.getState().promised.Encode()
		}
		if !maps.EqualFunc(epochs, known.GetEpochs(), isEqual) || !wait.Receive(ctx, changed) {
			return &protocolpb.Promises{Epochs: epochs}
		}
	}
}
