package machine

import (
	"maps"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// The types that an Environment provides to package verdict.
type (
	// Evidence is the result of Environment.FetchEvidence.
	Evidence = verdict.Evidence
	// MirrorEvidence is the result of Environment.FetchMirrorEvidence.
	MirrorEvidence = verdict.MirrorEvidence
	// EvidenceSources identifies the sources that Environment.FetchEvidence asks.
	EvidenceSources = verdict.EvidenceSources
)

// ErrPartialEvidence accompanies the outside evidence if only some sources answered.
var ErrPartialEvidence = verdict.ErrPartialEvidence

func (t *takeover) fetchEvidence() (Evidence, error) {
	return awaitResult(t, func(callback func(Evidence, error)) { t.env.FetchEvidence(t.signer.Name, callTimeout, callback) })
}

// surveyStandbys waits for every answer, because any standby may have seen a lost commit. Beside a running
// member, it ends once f+1 nodes have answered and a majority has no further source.
func (t *takeover) surveyStandbys(head protocol.Head, hasRunningMember bool) *verdict.Survey {
	m := t.machine
	standbys, _ := policy.ListStandbys(slices.DeleteFunc(slices.Clone(t.env.Nodes()), func(node topology.Node) bool { return node.Draining }))
	survey := verdict.Survey{
		Own: m.EvidenceSources, Nodes: protocol.WriteSet{m.Name}.Union(standbys),
		Answers:             map[topology.NodeName]*EvidenceSources{m.Name: &m.EvidenceSources},
		ObservedCommitSizes: map[topology.NodeName]ct.TreeSize{m.Name: t.minTailSize},
	}
	observers, _ := policy.ListStandbys(t.env.Nodes())
	others := slices.DeleteFunc(survey.Nodes.Union(observers), survey.HasAnswered)
	pendingCount := len(others)
	for _, node := range others {
		t.env.QueryNodeStatus(node, m.extendTimeout(pollTimeout), func(status NodeStatus, err error) {
			if pendingCount--; err == nil {
				survey.ObservedCommitSizes[node] = status.ObservedCommitSizes[t.signer.Name]
				if slices.Contains(survey.Nodes, node) {
					survey.Answers[node] = status.EvidenceSources
				}
			}
			t.shard.advance()
		})
	}
	t.waitUntil(2*pollTimeout, func() bool {
		return pendingCount == 0 || hasRunningMember && survey.IsConclusive(head.Membership.Current)
	})
	// A late answer changes no judgment of the sources, but its observed commit size still counts.
	result := survey
	result.Answers = maps.Clone(survey.Answers)
	result.WasSuspended = t.wasSuspendedAt(head)
	return &result
}
