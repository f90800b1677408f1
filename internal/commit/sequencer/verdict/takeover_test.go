package verdict

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

var (
	errSilentSource = errors.New("no answer")
	testMembers     = protocol.WriteSet{"a", "b", "c"}
	adoptedTree     = ct.TreeHead{Size: 100_000, Root: ct.Hash{1}, Timestamp: 1_000_000}
	laterTree       = ct.TreeHead{Size: 100_001, Root: ct.Hash{2}, Timestamp: 1_000_001}
)

func newTestSigner(t *testing.T) *ct.Signer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	signer, err := ct.NewSigner("2027h1", "log.example/2027h1", key)
	require.NoError(t, err)
	return signer
}

// newColdStartFacts describes three intact members that have restarted, and sources that agree with them.
func newColdStartFacts(signer *ct.Signer) Facts {
	head := protocol.Head{
		TreeHead: adoptedTree, Epoch: protocol.Epoch{Counter: 5}, CommittedSize: adoptedTree.Size, Membership: protocol.Membership{Current: testMembers},
		Generation: protocol.Generation{Number: 2, Nonce: 7}, MirrorRequirement: protocol.MirrorRequirement{MinTimestamp: adoptedTree.Timestamp - 10_000},
	}.Authenticate(signer)
	sources := EvidenceSources{Revision: 1, Names: []string{"mirror"}}
	facts := Facts{
		Log: signer.Log, Node: "a", HasMirror: true, Adopted: head, Record: protocol.LockRecord{Head: head},
		Survey: &Survey{Own: sources, Nodes: testMembers, Answers: map[topology.NodeName]*EvidenceSources{}, ObservedCommitSizes: map[topology.NodeName]ct.TreeSize{}},
		Outside: &OutsideAnswer{Evidence: Evidence{
			Head: adoptedTree, HasMirror: true, Mirror: &MirrorEvidence{Generation: head.Generation, Signed: adoptedTree, Complete: adoptedTree},
		}},
	}
	for _, member := range testMembers {
		facts.Reports = append(facts.Reports, protocol.Report{Member: member, Head: head})
		facts.Survey.Answers[member] = &sources
	}
	return facts
}

func setRecovered(f *Facts) { f.Reports[0].Recovered, f.Reports[1].Recovered = true, true }

func setGenesis(f *Facts) {
	f.Adopted = protocol.Head{Membership: f.Adopted.Membership, Encoded: []byte{1}}
	f.Record.Head, f.Outside.Evidence = f.Adopted, Evidence{}
	for i := range f.Reports {
		f.Reports[i].Head = protocol.Head{}
	}
}

func setCopied(f *Facts) {
	for i := range f.Reports {
		f.Reports[i].Suspect = true
	}
}

func setMirrorLag(f *Facts) {
	earlier := ct.TreeHead{Size: 10, Root: ct.Hash{3}, Timestamp: adoptedTree.Timestamp - 60_000}
	f.Outside.Head, f.Outside.Mirror.Signed, f.Outside.Mirror.Complete = earlier, earlier, earlier
}

func expectHalt(reason Reason, required *ct.TreeHead) Verdict {
	return Verdict{Refusal: &Refusal{Reason: reason, IsHalted: true}, RequiredHead: required}
}

func expectWait(reason Reason) Verdict { return Verdict{Refusal: &Refusal{Reason: reason}} }

type verdictCase struct {
	change   func(*Facts)
	expected Verdict
}

func runVerdictCases(t *testing.T, signer *ct.Signer, judge func(Facts) Verdict, cases map[string]verdictCase) {
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			facts := newColdStartFacts(signer)
			testCase.change(&facts)
			actual := judge(facts)
			if refusal := actual.Refusal; refusal != nil {
				require.NotEmpty(t, refusal.Message)
				require.NotContains(t, refusal.Message, "%!")
				require.Equal(t, refusal.IsHalted, errors.Is(refusal, ErrHalted))
				require.Equal(t, refusal.Reason, GetReason(fmt.Errorf("wrapped: %w", refusal)))
				refusal.Message = ""
			}
			require.Equal(t, testCase.expected, actual)
		})
	}
}

func TestJudgeTakeover(t *testing.T) {
	signer := newTestSigner(t)
	checkpoint, err := signer.SignCheckpoint(laterTree)
	require.NoError(t, err)
	next := protocol.Generation{Number: 3, ParentTimestamp: adoptedTree.Timestamp}
	proposal, delayedProposal := Verdict{Proposal: &Proposal{Generation: next}}, Verdict{Proposal: &Proposal{Generation: next, Delay: MaxContactInterval}}
	interrupted := protocol.Generation{Number: 3, Nonce: 9, ParentTimestamp: adoptedTree.Timestamp}
	runVerdictCases(t, signer, JudgeTakeover, map[string]verdictCase{
		"cold start":                    {func(*Facts) {}, proposal},
		"cold start with an open ring":  {func(f *Facts) { f.IsRingOpen = true }, Verdict{}},
		"cold start without a mirror":   {func(f *Facts) { f.Outside.Evidence = Evidence{} }, Verdict{}},
		"cold start needs the survey":   {func(f *Facts) { f.Survey, f.Outside = nil, nil }, Verdict{MissingFact: SurveyFact}},
		"cold start needs the evidence": {func(f *Facts) { f.Outside = nil }, Verdict{MissingFact: OutsideFact}},
		"pinned shard needs neither":    {func(f *Facts) { f.Adopted.PinnedCheckpoint, f.Survey, f.Outside = checkpoint, nil, nil }, Verdict{}},
		"failover needs neither":        {func(f *Facts) { setRecovered(f); f.Survey, f.Outside = nil, nil }, Verdict{IsFailover: true}},
		"failover completes a cold start": {
			func(f *Facts) { setRecovered(f); f.Adopted.Generation = interrupted },
			Verdict{Proposal: &Proposal{Generation: protocol.Generation{Number: 4, ParentTimestamp: adoptedTree.Timestamp}, Interrupted: interrupted}},
		},
		"failover from an interrupted head": {func(f *Facts) { setRecovered(f); f.Adopted.IsGenerationInterrupted = true }, proposal},

		"fork":                    {func(f *Facts) { setRecovered(f); f.Restriction.ForkReason = "proof" }, expectHalt(ReasonFork, nil)},
		"lock is ahead":           {func(f *Facts) { f.Record.Head.TreeHead = laterTree }, expectHalt(ReasonLockAhead, nil)},
		"checkpoint is ahead":     {func(f *Facts) { f.Reports[2].Checkpoint = checkpoint }, expectHalt(ReasonCheckpointAhead, &laterTree)},
		"checkpoint is not valid": {func(f *Facts) { f.Reports[2].Checkpoint = ct.Checkpoint{TreeHead: laterTree, Note: []byte("x")} }, proposal},
		"required head is new":    {func(f *Facts) { f.Restriction.RequiredHead = laterTree }, expectHalt(ReasonRequiredHeadAhead, &laterTree)},
		"required head is stored": {func(f *Facts) { f.Restriction.RequiredHead, f.Record.RequiredHead = laterTree, laterTree }, expectHalt(ReasonRequiredHeadAhead, nil)},
		"own commit is ahead":     {func(f *Facts) { setRecovered(f); f.ObservedCommitSize = laterTree.Size }, expectHalt(ReasonObservedCommitAhead, nil)},
		"standby is ahead":        {func(f *Facts) { f.Survey.ObservedCommitSizes["d"] = laterTree.Size }, expectHalt(ReasonObservedCommitAhead, nil)},
		"mirror is ahead":         {func(f *Facts) { f.Outside.Head = laterTree }, expectHalt(ReasonEvidenceAhead, &laterTree)},
		"witness is ahead":        {func(f *Facts) { f.Outside.Head = ct.TreeHead{Size: laterTree.Size} }, expectHalt(ReasonEvidenceAhead, &ct.TreeHead{})},
		"a copy has run":          {func(f *Facts) { f.Outside.Mirror.Generation = interrupted }, expectHalt(ReasonGenerationSuperseded, nil)},

		"one copied member":               {func(f *Facts) { f.Reports[0].Suspect = true }, proposal},
		"all members copied":              {setCopied, expectHalt(ReasonStaleMajority, nil)},
		"one empty and one absent member": {func(f *Facts) { f.Reports = protocol.Reports{f.Reports[0], {Member: "b"}} }, expectHalt(ReasonStaleMajority, nil)},
		"one member of a pair": {
			func(f *Facts) { f.Adopted.Membership.Current, f.Reports = testMembers[:2], f.Reports[:1] }, expectHalt(ReasonNoQuorum, nil),
		},
		"creation lacks a member":     {func(f *Facts) { setGenesis(f); f.Reports = f.Reports[:2] }, expectHalt(ReasonCreationInterrupted, nil)},
		"new shard on copies":         {func(f *Facts) { setGenesis(f); setCopied(f) }, expectHalt(ReasonStaleMajority, nil)},
		"new shard on copies by hand": {func(f *Facts) { setGenesis(f); setCopied(f); f.IsOperatorRecovery = true }, expectHalt(ReasonCopiedDirectories, nil)},

		"own file lacks the mirror": {func(f *Facts) { f.Survey.Own.Names = nil }, expectWait(ReasonSourceMissing)},
		"standbys are silent":       {func(f *Facts) { clear(f.Survey.Answers) }, expectWait(ReasonSourcesUnconfirmed)},
		"operator skips standbys":   {func(f *Facts) { clear(f.Survey.Answers); f.IsOperatorRecovery = true }, proposal},
		"mirror is silent": {
			func(f *Facts) { f.Outside.Mirror, f.Outside.Err, f.IsOperatorRecovery = nil, ErrPartialEvidence, true }, expectWait(ReasonMirrorUnavailable),
		},
		"witness is silent":              {func(f *Facts) { f.Outside = &OutsideAnswer{Err: errSilentSource} }, expectWait(ReasonWitnessUnavailable)},
		"recent mirror replaces witness": {func(f *Facts) { f.Outside.Err = ErrPartialEvidence }, proposal},
		"old mirror replaces no witness": {func(f *Facts) { setMirrorLag(f); f.Outside.Err = ErrPartialEvidence }, expectWait(ReasonWitnessUnavailable)},
		"mirror lags":                    {setMirrorLag, expectWait(ReasonHistoryUnverified)},
		"operator overrides the lag":     {func(f *Facts) { setMirrorLag(f); f.IsOperatorRecovery = true }, delayedProposal},
		"memory overrides the lag":       {func(f *Facts) { setMirrorLag(f); setRecovered(f); f.Adopted.IsGenerationInterrupted = true }, delayedProposal},
		"suspended memory does not": {
			func(f *Facts) {
				setMirrorLag(f)
				setRecovered(f)
				f.Adopted.IsGenerationInterrupted, f.Outside.WasSuspended = true, true
			},
			expectWait(ReasonHistoryUnverified),
		},
	})
}

func TestJudgeCreation(t *testing.T) {
	mirror := &MirrorEvidence{Generation: protocol.Generation{Number: 1}}
	cases := map[string]verdictCase{
		"new key":                   {func(*Facts) {}, Verdict{}},
		"needs the survey":          {func(f *Facts) { f.Survey, f.Outside = nil, nil }, Verdict{MissingFact: SurveyFact}},
		"needs the evidence":        {func(f *Facts) { f.Outside = nil }, Verdict{MissingFact: OutsideFact}},
		"key has signed":            {func(f *Facts) { f.Restriction.RequiredHead = laterTree }, expectHalt(ReasonRequiredHeadAhead, nil)},
		"standbys are silent":       {func(f *Facts) { clear(f.Survey.Answers) }, expectWait(ReasonSourcesUnconfirmed)},
		"copies without a mirror":   {setCopied, expectHalt(ReasonCopiedDirectories, nil)},
		"witness knows the key":     {func(f *Facts) { f.Outside.Head.Size = 1 }, expectHalt(ReasonEvidenceAhead, nil)},
		"mirror has its generation": {func(f *Facts) { f.Outside.HasMirror, f.Outside.Mirror = true, mirror }, expectHalt(ReasonGenerationSuperseded, nil)},
		"witness is silent":         {func(f *Facts) { f.Outside.Err = ErrPartialEvidence }, expectWait(ReasonWitnessUnavailable)},
		"mirror is silent":          {func(f *Facts) { f.Outside.HasMirror, f.Outside.Err = true, errSilentSource }, expectWait(ReasonMirrorUnavailable)},
	}
	for name, testCase := range cases {
		cases[name] = verdictCase{func(f *Facts) { setGenesis(f); testCase.change(f) }, testCase.expected}
	}
	runVerdictCases(t, newTestSigner(t), JudgeCreation, cases)
}

func TestCheckSuccessorSearch(t *testing.T) {
	head := protocol.Head{Membership: protocol.Membership{Current: testMembers}, Settings: protocol.Settings{Revision: 1, WriteSetSize: 3}}
	nodes := []topology.Node{{Host: "a"}, {Host: "b"}, {Host: "c"}, {Host: "d"}, {Host: "e"}}
	for _, testCase := range []struct {
		raisedFileCount, hostCount, silentCount int
		isRefused                               bool
	}{{0, 5, 2, false}, {1, 5, 1, true}, {1, 3, 0, false}, {2, 3, 0, true}, {2, 5, 0, false}} {
		var reports protocol.Reports
		for _, member := range testMembers[:testCase.raisedFileCount] {
			reports = append(reports, protocol.Report{Member: member, ProposedSettings: protocol.Settings{Revision: 2, WriteSetSize: 5}})
		}
		refusal := CheckSuccessorSearch(head, reports, nodes[:testCase.hostCount], nodes[:testCase.silentCount])
		require.Equal(t, testCase.isRefused, GetReason(refusal.AsError()) == ReasonSuccessorUnknown, "%+v", testCase)
	}
}
