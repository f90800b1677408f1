package machine

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/format/ct"
)

// EvidenceSources identifies the witnesses and the mirror in a sequencer node's configuration file.
type EvidenceSources struct {
	Revision protocol.Revision
	Names    []string
}

// sourceSurvey collects the EvidenceSources of the standbys that are not drained. Other nodes' files name no mirror.
type sourceSurvey struct {
	own EvidenceSources
	// nodes includes the local one.
	nodes protocol.WriteSet
	// answers has nil for a node whose release reports no sources.
	answers map[topology.NodeName]*EvidenceSources
	// observedCommitSizes has the shard's element of each NodeStatus.ObservedCommitSizes, also of drained standbys.
	observedCommitSizes map[topology.NodeName]ct.TreeSize
}

func (s sourceSurvey) hasAnswered(node topology.NodeName) bool {
	_, hasAnswered := s.answers[node]
	return hasAnswered
}

func (s sourceSurvey) hasMajority(predicate func(EvidenceSources) bool) bool {
	return s.nodes.Count(func(node topology.NodeName) bool { return s.answers[node] != nil && predicate(*s.answers[node]) }) >= s.nodes.Majority()
}

// listMissingSources returns the names that other has and s.own lacks.
func (s sourceSurvey) listMissingSources(other EvidenceSources) []string {
	return slices.DeleteFunc(slices.Clone(other.Names), func(name string) bool { return slices.Contains(s.own.Names, name) })
}

// checkMissingSources lets s.own lack a source only if a majority of the files does. Without
// a majority either way, the higher revision decides.
func (s sourceSurvey) checkMissingSources() error {
	for _, node := range s.nodes {
		other := s.answers[node]
		if other == nil {
			continue
		}
		for _, name := range s.listMissingSources(*other) {
			isRequired := s.hasMajority(func(sources EvidenceSources) bool { return slices.Contains(sources.Names, name) })
			isDeclined := s.hasMajority(func(sources EvidenceSources) bool { return !slices.Contains(sources.Names, name) })
			if isRequired || !isDeclined && other.Revision >= s.own.Revision {
				return fmt.Errorf("lacks the %s, which node %s has", name, node)
			}
		}
	}
	return nil
}

// surveyStandbys waits for every answer, because any standby may have seen a lost commit. Beside a running
// member, it ends once f+1 nodes have answered and a majority has no further source.
func (t *takeover) surveyStandbys(head protocol.Head, hasRunningMember bool) sourceSurvey {
	m := t.machine
	standbys, _ := policy.ListStandbys(slices.DeleteFunc(slices.Clone(t.env.Nodes()), func(node topology.Node) bool { return node.Draining }))
	survey := sourceSurvey{
		own: m.EvidenceSources, nodes: protocol.WriteSet{m.Name}.Union(standbys),
		answers:             map[topology.NodeName]*EvidenceSources{m.Name: &m.EvidenceSources},
		observedCommitSizes: map[topology.NodeName]ct.TreeSize{m.Name: t.minTailSize},
	}
	observers, _ := policy.ListStandbys(t.env.Nodes())
	others := slices.DeleteFunc(survey.nodes.Union(observers), survey.hasAnswered)
	pendingCount := len(others)
	for _, node := range others {
		t.env.QueryNodeStatus(node, m.extendTimeout(pollTimeout), func(status NodeStatus, err error) {
			if pendingCount--; err == nil {
				survey.observedCommitSizes[node] = status.ObservedCommitSizes[t.signer.Name]
				if slices.Contains(survey.nodes, node) {
					survey.answers[node] = status.EvidenceSources
				}
			}
			t.shard.advance()
		})
	}
	t.waitUntil(2*pollTimeout, func() bool {
		return pendingCount == 0 || hasRunningMember && len(survey.answers) > len(head.Membership.Current)/2 &&
			survey.hasMajority(func(other EvidenceSources) bool { return len(survey.listMissingSources(other)) == 0 })
	})
	return survey
}

// checkOwnEvidenceSources is checkSurveyedSources for a shard that no member has yet.
func (t *takeover) checkOwnEvidenceSources(head protocol.Head) error {
	return t.checkSurveyedSources(t.surveyStandbys(head, false), head, false)
}

// checkSurveyedSources keeps this node's file from deciding alone which sources a cold start asks.
func (t *takeover) checkSurveyedSources(survey sourceSurvey, head protocol.Head, hasRunningMember bool) error {
	m := t.machine
	if err := survey.checkMissingSources(); err != nil {
		return fmt.Errorf("node %s cannot start the shard, because its outside_evidence %w; run `tilelog apply`", m.Name, err)
	}
	// One of f+1 files is correct. Beside a running member, f sequencer nodes may be down even
	// if fewer files remain, unless the head shows that the own file may have lost the mirror.
	toleratedCount, availableCount := len(head.Membership.Current)/2, len(survey.nodes)
	if hasRunningMember && (m.HasMirror || !head.HasHadMirror()) {
		availableCount -= toleratedCount
	}
	if t.cause == CauseOperatorRecovery || len(survey.answers) >= min(toleratedCount+1, availableCount) {
		return t.err
	}
	advice := "run `tilelog recover`"
	if t.cause == CauseCreation {
		advice = "run `tilelog node remove`"
	}
	return fmt.Errorf("waiting for the sequencer nodes %v to confirm the outside_evidence of node %s; if they are permanently lost, %s",
		slices.DeleteFunc(slices.Clone(survey.nodes), survey.hasAnswered), m.Name, advice)
}
