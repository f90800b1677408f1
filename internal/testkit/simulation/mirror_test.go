package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

var errMirrorDown = errors.New("the mirror is down")

// mirror is the generation record of the first shard.
type mirror struct {
	machine.MirrorEvidence
	// sourceHeads answers FetchEvidence.
	sourceHeads []ct.TreeHead
	isDown      bool
	// isRecordBlocked keeps this cluster from recording checkpoints, but not from reads and claims.
	isRecordBlocked bool
	readCount       int
	// tileSize is the size that the tiles cover. It stays as it is while areTilesBlocked.
	tileSize        ct.TreeSize
	areTilesBlocked bool
	// interceptClaim, if not nil, decides when the mirror executes a claim.
	interceptClaim func(execute func())
	// These belong to ReadMirrorTail.
	maxTailDelay       time.Duration
	areTilesUnreadable bool
	tailReadCount      int
	// getRingBucket creates these.
	ringBuckets map[ct.ShardName]*ringtest.Bucket
}

// delayClaims makes the mirror execute each claim after a random delay of up to limit.
func (w *world) delayClaims(limit time.Duration) {
	w.mirror.interceptClaim = func(execute func()) { w.schedule(w.drawDuration(limit), execute) }
}

func (p *process) FetchEvidence(shard ct.ShardName, timeout time.Duration, callback func(machine.Evidence, error)) {
	if p.isMirrorBlocked {
		p.After(timeout, func() { callback(machine.Evidence{HasMirror: true}, errMirrorDown) })
		return
	}
	p.After(time.Millisecond, func() {
		m := p.world.mirror
		evidence := machine.Evidence{Head: p.world.evidence, HasMirror: m != nil && shard == shardName && !p.lacksMirror}
		if evidence.HasMirror && m.isDown {
			callback(evidence, errMirrorDown)
			return
		} else if evidence.HasMirror {
			m.readCount++
			evidence.Mirror, evidence.SourceHeads = new(m.MirrorEvidence), m.sourceHeads
		}
		callback(evidence, p.world.evidenceError)
	})
}

// ClaimGeneration takes effect also after its timeout, or if the process ends meanwhile.
func (p *process) ClaimGeneration(_ ct.ShardName, generation protocol.Generation, timeout time.Duration, callback func(error)) {
	m, finish := p.world.mirror, withTimeout(p, timeout, func(_ struct{}, err error) { callback(err) })
	execute := func() {
		err := m.claimGeneration(generation)
		p.world.schedule(time.Millisecond, func() { finish(struct{}{}, err) })
	}
	if m.interceptClaim != nil {
		m.interceptClaim(execute)
	} else {
		p.world.schedule(time.Millisecond, execute)
	}
}

func (m *mirror) claimGeneration(generation protocol.Generation) error {
	if m.isDown {
		return errMirrorDown
	}
	err := generation.CheckSucceeds(m.Generation, m.Signed.Timestamp)
	if err == nil {
		m.Generation = generation
	}
	return err
}

func (w *world) restartAllHosts() {
	for _, h := range w.hosts {
		h.restart()
	}
}

// No fault may leave the mirror with a generation that the shard has forgotten.
func TestColdStartSurvivesFaultAtEachStepOfItsClaim(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(w *world, sequencer *host, oldRecord []byte){
		"sequencer restarts": func(_ *world, sequencer *host, _ []byte) { sequencer.restart() },
		"power cut with an empty disk and a restored lock": func(w *world, sequencer *host, oldRecord []byte) {
			sequencer.rollBack(vfs.NewCrashableMem())
			w.restartAllHosts()
			w.lock.value = oldRecord
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for step, wasComplete := 0, false; !wasComplete; step++ {
				w, a, _, _ := startSchedule(t, 3)
				oldRecord, eventCount := w.lock.value, 0
				w.mirror = &mirror{}
				w.restartAllHosts()
				w.runUntil(time.Minute, func() bool { return w.mirror.readCount > 0 })
				signed := w.checker.lastSigned
				w.runUntil(time.Minute, func() bool {
					eventCount++
					return eventCount > step
				})
				wasComplete = w.checker.lastSigned != signed
				w.expect(!wasComplete || w.mirror.Generation.Number == 1, "a claim before the first signature")
				injectFault(w, a, oldRecord)
				if w.expectRecovery(); w.violation != nil {
					t.Fatalf("step %d", step)
				}
			}
		})
	}
}

func TestLostClaimSignsNothingAfterFailoversAndRestarts(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	w.mirror = &mirror{}
	w.restartAllHosts()
	w.runUntil(time.Minute, func() bool { return w.mirror.readCount > 0 })
	w.mirror.Generation = protocol.Generation{Number: 1}
	w.expectNoSignature()
	a.restart()
	w.expectNoSignature()
	w.restartAllHosts()
	w.expectNoSignature()
}

func TestOnlyAColdStartWaitsForTheMirror(t *testing.T) {
	t.Parallel()
	w, _, _, _ := startSchedule(t, 3)
	w.mirror = &mirror{isDown: true}
	w.restartAllHosts()
	w.runFor(time.Second)
	w.expectNoSignature()
	w.mirror.isDown = false
	w.expectReceipts(3)
	w.mirror.isDown = true
	for _, h := range w.hosts {
		w.runFor(5 * time.Second)
		h.restart()
		w.expectReceipts(3)
	}
}

func TestPinnedImportRefusesASourceBehindTheMirror(t *testing.T) {
	t.Parallel()
	s := startImport(1)
	s.imported.IsPinned, s.imported.Head, s.chunks = true, s.checker.lastSigned, s.chunks[:3]
	s.mirror = &mirror{MirrorEvidence: machine.MirrorEvidence{Generation: protocol.Generation{Number: 7}}}
	s.evidence.Size, s.mirror.Complete.Size = s.imported.Head.Size+1, s.imported.Head.Size+1
	s.expect(errors.Is(s.runCutover(s.hosts[0]), machine.ErrInvalidImport), "a refusal of a source that is behind the mirror")
	s.expectNoSignature()
	s.requireNoViolation(t, 0)
}
