package protocol

import (
	"cmp"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// BootID is drawn at random, never zero, each time a member's process starts.
type BootID uint64

// Binding states that an epoch writes to one particular boot of a member.
type Binding struct {
	Member  topology.NodeName
	BootID  BootID
	Counter EpochCounter
}

// Bindings are the evidence that keeps two copies of a member from counting in
// two quorums: a majority learns of a binding before that boot is written to.
type Bindings []Binding

// ParseBindings converts from the wire form.
func ParseBindings(messages []*protocolpb.Binding) (bindings Bindings) {
	for _, message := range messages {
		bindings = append(bindings, Binding{topology.NodeName(message.Member), BootID(message.BootId), EpochCounter(message.EpochCounter)})
	}
	return bindings
}

// Encode converts to the wire form.
func (b Bindings) Encode() (messages []*protocolpb.Binding) {
	for _, binding := range b {
		messages = append(messages, &protocolpb.Binding{
			Member: string(binding.Member), BootId: uint64(binding.BootID), EpochCounter: uint64(binding.Counter),
		})
	}
	return messages
}

// Merge returns the union, reduced to each member's two latest boots. For any
// boot, one of those two is the latest other boot, so Supersedes is unaffected.
func (b Bindings) Merge(other Bindings) (merged Bindings) {
	union := slices.Concat(b, other)
	slices.SortFunc(union, func(x, y Binding) int {
		return cmp.Or(cmp.Compare(x.Member, y.Member), cmp.Compare(y.Counter, x.Counter), cmp.Compare(x.BootID, y.BootID))
	})
	memberStart := 0
	for _, binding := range union {
		if len(merged) == 0 || merged[memberStart].Member != binding.Member {
			memberStart, merged = len(merged), append(merged, binding)
		} else if len(merged) == memberStart+1 && merged[memberStart].BootID != binding.BootID {
			merged = append(merged, binding)
		}
	}
	return merged
}

// Supersedes reports whether another boot of the member may have acknowledged
// writes since subject's boot accepted a head in epoch subject.Counter.
func (b Bindings) Supersedes(subject Binding) bool {
	return slices.ContainsFunc(b, func(binding Binding) bool {
		return binding.Member == subject.Member && binding.BootID != subject.BootID && binding.Counter >= subject.Counter
	})
}
