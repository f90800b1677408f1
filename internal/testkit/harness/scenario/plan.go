// Package scenario runs sequences of faults, and the benchmark, on harness clusters.
package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// TargetSequencer selects the node that is the sequencer when a round starts.
const TargetSequencer = -1

// Hold times of random rounds. The long one lets the cluster replace a member.
const (
	maxShortHold = time.Second
	longHold     = 15 * time.Second
	longHoldOdds = 40
)

// Fault is one failure of one node.
type Fault struct {
	Kind Kind
	// Target is TargetSequencer, which only a round's first fault may use, or an
	// index into the nodes that the round's earlier faults left.
	Target int
	// Seed determines details such as the corrupted offset.
	Seed uint64
}

func (fault Fault) isColdStart() bool { return fault.Kind == ColdStart || fault.Kind == Recover }

func (fault Fault) affectsAllNodes() bool {
	return fault.Kind == ColdStart || fault.Kind == RollingRestore
}

// Round is a set of concurrent faults. It injects them, waits for writes on all
// other nodes, holds, removes the causes, and waits until every node is ready.
type Round struct {
	Faults []Fault
	Hold   time.Duration
	// MinDuration delays the next round.
	MinDuration time.Duration
}

// GetFaultTolerance returns f, the number of nodes that may fail at a time.
func GetFaultTolerance(nodeCount int) int { return min(2, (nodeCount-1)/2) }

// PlanRandomFaults returns faultCount faults of the given kinds, at most f per
// round. Equal arguments give equal plans.
func PlanRandomFaults(seed uint64, nodeCount, faultCount int, kinds []Kind) ([]Round, error) {
	if nodeCount < 3 || faultCount < 1 || len(kinds) == 0 {
		return nil, fmt.Errorf("got %d nodes, %d faults and %d kinds, expected at least 3, 1 and 1", nodeCount, faultCount, len(kinds))
	}
	for _, kind := range kinds {
		if findInjector(kind) == nil {
			return nil, fmt.Errorf("unknown fault kind %q, expected one of %v", kind, append(ListKinds(), ListProcedures()...))
		}
	}
	random := rand.New(rand.NewPCG(seed, 0))
	var rounds []Round
	for faultCount > 0 {
		round := Round{Hold: time.Duration(random.Int64N(int64(maxShortHold)))}
		for index := range min(faultCount, 1+random.IntN(GetFaultTolerance(nodeCount))) {
			fault := Fault{Kind: kinds[random.IntN(len(kinds))], Target: random.IntN(nodeCount - index), Seed: random.Uint64()}
			if index == 0 && random.IntN(3) == 0 {
				fault.Target = TargetSequencer
			}
			round.Faults = append(round.Faults, fault)
		}
		if index := slices.IndexFunc(round.Faults, Fault.affectsAllNodes); index >= 0 {
			round.Faults = round.Faults[index : index+1] // It uses the whole fault tolerance.
		} else if random.IntN(longHoldOdds) == 0 {
			round.Hold = longHold
		}
		faultCount -= len(round.Faults)
		rounds = append(rounds, round)
	}
	return rounds, nil
}

// PlanFailovers spreads repetitions of each kind of sequencer failure over duration.
func PlanFailovers(repetitions int, duration time.Duration, kinds ...Kind) []Round {
	var rounds []Round
	for range repetitions {
		for _, kind := range kinds {
			period := duration / time.Duration(repetitions*len(kinds))
			rounds = append(rounds, Round{Faults: []Fault{{Kind: kind, Target: TargetSequencer}}, Hold: period / 4, MinDuration: period})
		}
	}
	return rounds
}

// PlanRollingRestarts restarts each node gracefully, passCount times.
func PlanRollingRestarts(nodeCount, passCount int) []Round {
	var rounds []Round
	for index := range nodeCount * passCount {
		rounds = append(rounds, Round{Faults: []Fault{{Kind: Restart, Target: index % nodeCount}}, MinDuration: 4 * time.Second})
	}
	return rounds
}
