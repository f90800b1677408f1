package verdict

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// EvidenceSources identifies the witnesses and the mirror in a sequencer node's configuration file.
type EvidenceSources struct {
	Revision protocol.Revision
	Names    []string
}

// Survey collects the EvidenceSources of the standbys that are not drained. Other nodes' files name no mirror.
type Survey struct {
	Own EvidenceSources
	// Nodes includes the local one.
	Nodes protocol.WriteSet
	// Answers has nil for a node whose release reports no sources.
	Answers map[topology.NodeName]*EvidenceSources
	// ObservedCommitSizes has the greatest tree size that each standby has seen committed, also a drained one.
	ObservedCommitSizes map[topology.NodeName]ct.TreeSize
	// WasSuspended is the argument of Facts.HasRunningMember, as of the end of the survey.
	WasSuspended bool
}

// HasAnswered reports whether node is in s.Answers.
func (s Survey) HasAnswered(node topology.NodeName) bool {
	_, hasAnswered := s.Answers[node]
	return hasAnswered
}

func (s Survey) hasMajority(predicate func(EvidenceSources) bool) bool {
	return s.Nodes.Count(func(node topology.NodeName) bool { return s.Answers[node] != nil && predicate(*s.Answers[node]) }) >= s.Nodes.Majority()
}

// listMissingSources returns the names that other has and s.Own lacks.
func (s Survey) listMissingSources(other EvidenceSources) []string {
	return slices.DeleteFunc(slices.Clone(other.Names), func(name string) bool { return slices.Contains(s.Own.Names, name) })
}

// checkMissingSources lets s.Own lack a source only if a majority of the files does. Without
// a majority either way, the higher revision decides.
func (s Survey) checkMissingSources() error {
	for _, node := range s.Nodes {
		other := s.Answers[node]
		if other == nil {
			continue
		}
		for _, name := range s.listMissingSources(*other) {
			isRequired := s.hasMajority(func(sources EvidenceSources) bool { return slices.Contains(sources.Names, name) })
			isDeclined := s.hasMajority(func(sources EvidenceSources) bool { return !slices.Contains(sources.Names, name) })
			if isRequired || !isDeclined && other.Revision >= s.Own.Revision {
				return fmt.Errorf("lacks the %s, which node %s has", name, node)
			}
		}
	}
	return nil
}

// IsConclusive reports whether f+1 nodes have answered, and a majority has no source that s.Own lacks.
func (s Survey) IsConclusive(writeSet protocol.WriteSet) bool {
	return len(s.Answers) > len(writeSet)/2 && s.hasMajority(func(other EvidenceSources) bool { return len(s.listMissingSources(other)) == 0 })
}

// CheckSurvey keeps the file of f.Node from deciding alone which sources a cold start asks. f.Survey must be set.
func (f Facts) CheckSurvey(hasRunningMember bool) *Refusal {
	survey := f.Survey
	if err := survey.checkMissingSources(); err != nil {
		return NewRefusal(ReasonSourceMissing, "node %s cannot start the shard, because its outside_evidence %v; run `tilelog apply`", f.Node, err)
	}
	// One of f+1 files is correct. Beside a running member, f sequencer nodes may be down even
	// if fewer files remain, unless the head shows that the own file may have lost the mirror.
	toleratedCount, availableCount := len(f.Adopted.Membership.Current)/2, len(survey.Nodes)
	if hasRunningMember && (f.HasMirror || !f.Adopted.HasHadMirror()) {
		availableCount -= toleratedCount
	}
	if f.IsOperatorRecovery || len(survey.Answers) >= min(toleratedCount+1, availableCount) {
		return nil
	}
	advice := "run `tilelog recover`"
	if f.IsCreation {
		advice = "run `tilelog node remove`"
	}
	return NewRefusal(ReasonSourcesUnconfirmed, "waiting for the sequencer nodes %v to confirm the outside_evidence of node %s; if they are permanently lost, %s",
		slices.DeleteFunc(slices.Clone(survey.Nodes), survey.HasAnswered), f.Node, advice)
}
