package operator

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// newPowerCutState describes three intact members that have restarted, and a current mirror.
func newPowerCutState() RecoveryState {
	tree := ct.TreeHead{Size: 10, Root: ct.Hash{1}, Timestamp: 100_000}
	head := protocol.Head{
		TreeHead: tree, Epoch: protocol.Epoch{Counter: 2}, Membership: protocol.Membership{Current: protocol.WriteSet{"a", "b", "c"}},
		Generation: protocol.Generation{Number: 1}, MirrorRequirement: protocol.MirrorRequirement{MinTimestamp: 90_000}, Encoded: []byte{1},
	}
	state := RecoveryState{Log: &ct.Log{Name: "shard"}, record: protocol.LockRecord{Epoch: head.Epoch, Head: head, Encoded: []byte{1}}}
	state.sources.Evidence = verdict.Evidence{Head: tree, HasMirror: true, Mirror: &verdict.MirrorEvidence{Generation: head.Generation, Signed: tree, Complete: tree}}
	for _, member := range head.Membership.Current {
		state.reports = append(state.reports, protocol.Report{Member: member, Head: head, Promised: head.Epoch, HeartbeatAge: time.Hour})
	}
	return state
}

// addRing makes the shard synchronous, with a ring that ends at the members' head.
func addRing(t *testing.T, s *RecoveryState) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	signer, err := ct.NewSigner("shard", "log.example/shard", key)
	require.NoError(t, err)
	head := s.record.Head
	head.Mirror = protocol.MirrorState{Mode: protocol.Synchronous, RingID: 1}
	s.record.Head = head.Authenticate(signer)
	for i := range s.reports {
		s.reports[i].Head = s.record.Head
	}
	s.sources.Ring = &operatorpb.RingDescription{ID: 1, EncodedHead: s.record.Head.Encoded, IsComplete: true}
}

func TestForecastRecoveryOfASynchronousShard(t *testing.T) {
	const canResume = "the mirror's ring has every receipt"
	for name, test := range map[string]struct {
		change  func(*RecoveryState)
		summary string
		canFork bool
	}{
		"absent member": {func(s *RecoveryState) { s.reports = s.reports[:2] }, canResume, false},
		"copied disks":  {func(s *RecoveryState) { s.reports[0].Suspect, s.reports[1].Suspect = true, true }, canResume, false},
		"wiped lock":    {func(s *RecoveryState) { s.record = protocol.LockRecord{} }, canResume, true},
		"no majority":   {func(s *RecoveryState) { s.reports = s.reports[:1] }, "refused (no_quorum)", false},
		"empty members": {func(s *RecoveryState) { s.reports = protocol.Reports{{Member: "a"}, {Member: "b"}} }, "refused (members_empty)", false},
		"silent bucket": {func(s *RecoveryState) { s.sources.Ring, s.sources.RingError = nil, "denied" }, "refused (mirror_unavailable)", false},
		"a standby awaits": {func(s *RecoveryState) {
			s.reports, s.takeoverReasons = s.reports[:2], []verdict.Reason{verdict.ReasonNoQuorum}
		}, "can resume with 10 entries.", true},
		"halt in the ring": {func(s *RecoveryState) { s.sources.Ring.Restriction.ForkReason = "proof" }, "refused (fork)", false},
		"restored bucket":  {func(s *RecoveryState) { s.reports, s.sources.Ring.RestoreEvidence = s.reports[:2], "a key is missing" }, "can resume with 10 entries.", true},
		"total loss":       {func(s *RecoveryState) { s.record, s.reports = protocol.LockRecord{}, nil }, "recover --from-mirror", false},
		"incomplete bucket": {func(s *RecoveryState) {
			s.reports[0].Suspect, s.reports[1].Suspect, s.sources.Ring.IsComplete = true, true, false
		}, "only if a member has the entries that the bucket lacks", false},
		"incomplete on loss": {func(s *RecoveryState) {
			s.record, s.reports, s.sources.Ring.IsComplete = protocol.LockRecord{}, nil, false
		}, "--read-only", false},
	} {
		t.Run(name, func(t *testing.T) {
			state := newPowerCutState()
			addRing(t, &state)
			require.Regexp(t, `the mirror's ring has 10 entries from epoch 2: .* mirror mode synchronous`, state.String())
			test.change(&state)
			forecast := state.ForecastRecovery(nil)
			require.Contains(t, forecast.Summary, test.summary)
			require.Equal(t, test.canFork, len(forecast.ForkRisks) > 0)
			require.Equal(t, test.canFork && len(state.reports) < 3, forecast.OmitsMember)
		})
	}
}

func TestForecastRecovery(t *testing.T) {
	const canResume = "can resume with 10 entries"
	setRunning := func(s *RecoveryState) { s.reports[0].Recovered, s.reports[1].Recovered = true, true }
	for name, test := range map[string]struct {
		change        func(*RecoveryState)
		summary, risk string
	}{
		"all members answer": {func(*RecoveryState) {}, canResume, ""},
		"absent member":      {func(s *RecoveryState) { s.reports = s.reports[:2] }, canResume, "only c has the last entries"},
		"serving without one member": {func(s *RecoveryState) {
			setRunning(s)
			s.reports[0].HeartbeatAge, s.reports[1].HeartbeatAge, s.reports = 0, 0, s.reports[:2]
		}, "working sequencer", ""},
		"wiped lock":                 {func(s *RecoveryState) { setRunning(s); s.record = protocol.LockRecord{} }, canResume, ""},
		"wiped lock after power cut": {func(s *RecoveryState) { s.record = protocol.LockRecord{} }, canResume, "the lock's record"},
		"silent lock":                {func(s *RecoveryState) { s.record, s.lockErr = protocol.LockRecord{}, errors.New("silent") }, "unknown", "the lock's record"},
		"mirror is behind":           {func(s *RecoveryState) { *s.sources.Evidence.Mirror = verdict.MirrorEvidence{} }, canResume, "the mirror cannot rule out"},
		"mirror is silent": {
			func(s *RecoveryState) { s.sources.Evidence.Mirror, s.sources.Error = nil, "denied" }, "refused (mirror_unavailable)", "the mirror cannot rule out",
		},
		"witness is silent": {func(s *RecoveryState) { s.sources.Error, s.sources.IsPartial = "denied", true }, canResume, ""},
		"earlier release": {
			func(s *RecoveryState) {
				s.sources, s.sourcesErr = operatorpb.SourcesDescription{}, errors.New("unknown method")
			}, "unknown", "the mirror cannot rule out",
		},
		"suspension": {
			func(s *RecoveryState) {
				setRunning(s)
				s.takeoverReasons = []verdict.Reason{verdict.ReasonHistoryUnverified}
			}, canResume, "the mirror cannot rule out",
		},
		"raised size":     {func(s *RecoveryState) { s.takeoverReasons = []verdict.Reason{verdict.ReasonSuccessorUnknown} }, canResume, "write_set_size"},
		"copied disks":    {func(s *RecoveryState) { s.reports[0].Suspect, s.reports[1].Suspect = true, true }, "refused (stale_majority)", ""},
		"mirror is ahead": {func(s *RecoveryState) { s.sources.Evidence.Head.Size++ }, "refused (outside_evidence_ahead)", ""},
		"fork":            {func(s *RecoveryState) { s.record.ForkReason = "proof" }, "refused (fork)", ""},
		"total loss":      {func(s *RecoveryState) { s.record, s.reports = protocol.LockRecord{}, nil }, "cutover --read-only", ""},
		"new shard":       {func(s *RecoveryState) { *s = RecoveryState{Log: s.Log} }, "neither the lock nor a node", ""},
	} {
		t.Run(name, func(t *testing.T) {
			state := newPowerCutState()
			test.change(&state)
			forecast := state.ForecastRecovery(nil)
			require.Contains(t, forecast.Summary, test.summary)
			require.Contains(t, strings.Join(forecast.ForkRisks, "\n"), test.risk)
			require.Equal(t, test.risk != "", strings.Contains(forecast.String(), "FORKS"), forecast)
			require.Equal(t, name == "total loss", forecast.IsLost)
			require.Equal(t, name == "absent member", forecast.OmitsMember)
		})
	}
}

func TestForecastRefusesATreeBehindASuppliedCheckpoint(t *testing.T) {
	forecast := newPowerCutState().ForecastRecovery([]ct.Checkpoint{{TreeHead: ct.TreeHead{Size: 11, Timestamp: 100_001}}})
	require.Contains(t, forecast.Summary, "refused (required_head_ahead)")
}
