package policy

import (
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// Standby is one node's view of a node that may sequence a shard.
type Standby struct {
	Name topology.NodeName
	// IsAvailable means that it answers, has the shard, and is neither down nor draining.
	IsAvailable bool
	// IsImpaired means that it is slow or has a wrong clock.
	IsImpaired bool
	// HasBrokenLink means that it cannot reach a member that is up.
	HasBrokenLink bool
	// HoldsTail means that it is a recovered member of the write set.
	HoldsTail bool
	// HasReported means that it has reported its status since the shard's last takeover.
	HasReported bool
	// ShardCount is the number of its shards that no operator has placed.
	ShardCount int
}

func (s Standby) getRank() int {
	switch {
	case !s.IsAvailable:
		return 3
	case s.IsImpaired:
		return 2
	case !s.HoldsTail:
		return 1
	default:
		return 0
	}
}

// RankStandbys sorts standbys from the order of ListStandbys into the order of succession.
// Standbys that disagree about it may each wait for the other, so it uses only what all observe.
func RankStandbys(standbys []Standby) {
	slices.SortStableFunc(standbys, func(x, y Standby) int { return x.getRank() - y.getRank() })
}

// Sequencer is a serving sequencer's view of its own node.
type Sequencer struct {
	Name       topology.NodeName
	ShardCount int
	// IsPinned means that an operator chose this node for the shard.
	IsPinned  bool
	IsLeaving bool
	// HasBrokenLink means that it cannot reach a member that others can.
	HasBrokenLink bool
	IsImpaired    bool
}

// Handover is a planned takeover. The zero value is none.
type Handover struct {
	Successor topology.NodeName
	Reason    string
}

// SelectHandover decides whether own gives its shard to one of the ranked standbys. Each move
// that no fault forces goes to a node with more shards, so none is ever reversed.
func SelectHandover(own Sequencer, standbys []Standby) Handover {
	for _, standby := range standbys {
		switch {
		case standby.Name == own.Name || !standby.IsAvailable:
		case own.IsLeaving:
			return Handover{standby.Name, "node is stopping or draining"}
		case own.HasBrokenLink && !standby.HasBrokenLink:
			return Handover{standby.Name, "a member that is up is unreachable from this node"}
		case standby.IsImpaired || !standby.HasReported:
		case own.IsImpaired:
			return Handover{standby.Name, "node is slow, or its clock is wrong"}
		case own.IsPinned:
		case standby.ShardCount > own.ShardCount, standby.ShardCount == own.ShardCount && standby.Name < own.Name:
			return Handover{standby.Name, "joining the other shards"}
		}
	}
	return Handover{}
}
