package policy

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

const (
	// trialDuration is the least time for which a node keeps a role that it could do better without.
	trialDuration = 5 * time.Second
	// A standby is far if its MajorityDistance exceeds 1.5 times the least one by more than distanceMargin.
	distanceMargin = 10 * time.Millisecond
)

// ComputeMoveDelay returns for how long a late node keeps a role that it has just received, while lateCount other candidates are late.
// Lateness that follows the role, and that no move cures, makes one candidate after another late, and so doubles the delay with each move.
func ComputeMoveDelay(lateCount int) time.Duration {
	if lateCount == 0 {
		return 0
	}
	return trialDuration << min(lateCount, standbyCount)
}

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
	// MajorityDistance is 0 if it is unknown. RankStandbys sets isFar.
	MajorityDistance time.Duration
	isFar            bool
}

func (s Standby) getRank() int {
	switch {
	case !s.IsAvailable:
		return 4
	case s.IsImpaired:
		return 3
	case s.isFar:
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
	for i, standby := range standbys {
		standbys[i].isFar = slices.ContainsFunc(standbys, func(other Standby) bool {
			return other.MajorityDistance > 0 && standby.MajorityDistance > other.MajorityDistance*3/2+distanceMargin
		})
	}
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
	// HasSilentWriteLinks means that its writes reach no majority, although its polls do.
	HasSilentWriteLinks   bool
	IsSlow, HasWrongClock bool
	TermAge               time.Duration
}

// Handover is a planned takeover. The zero value is none.
type Handover struct {
	Successor topology.NodeName
	Reason    string
}

// SelectHandover decides whether own gives its shard to one of the ranked standbys. Each move that no
// fault forces goes to a nearer node, or to an equally near one with more shards, so none is ever reversed.
func SelectHandover(own Sequencer, standbys []Standby) Handover {
	isFar, impairedCount := false, 0
	for _, standby := range standbys {
		if standby.Name == own.Name {
			isFar = standby.isFar
		} else if standby.IsImpaired {
			impairedCount++
		}
	}
	for _, standby := range standbys {
		switch {
		case standby.Name == own.Name || !standby.IsAvailable:
		case own.IsLeaving:
			return Handover{standby.Name, "node is stopping or draining"}
		case own.HasSilentWriteLinks:
			return Handover{standby.Name, "the write links to a majority of the members are silent"}
		case own.HasBrokenLink && !standby.HasBrokenLink:
			return Handover{standby.Name, "a member that is up is unreachable from this node"}
		case standby.IsImpaired || !standby.HasReported:
		case own.HasWrongClock, own.IsSlow && own.TermAge >= ComputeMoveDelay(impairedCount):
			return Handover{standby.Name, "node is slow, or its clock is wrong"}
		case own.IsPinned, standby.isFar && !isFar:
		case isFar && !standby.isFar && standby.MajorityDistance > 0 && !standby.HasBrokenLink && own.TermAge >= trialDuration:
			return Handover{standby.Name, "a majority of the members is nearer to it"}
		case standby.ShardCount > own.ShardCount, standby.ShardCount == own.ShardCount && standby.Name < own.Name:
			return Handover{standby.Name, "joining the other shards"}
		}
	}
	return Handover{}
}
