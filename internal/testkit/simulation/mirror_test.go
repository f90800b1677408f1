package simulation

import (
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

var errMirrorDown = errors.New("the mirror is down")

// mirror is the generation record of the first shard.
type mirror struct {
	machine.MirrorEvidence
	isDown bool
}

func (p *process) FetchEvidence(shard ct.ShardName, _ time.Duration, callback func(machine.Evidence, error)) {
	p.After(time.Millisecond, func() {
		m := p.world.mirror
		evidence := machine.Evidence{Head: p.world.evidence, HasMirror: m != nil && shard == shardName}
		if evidence.HasMirror && m.isDown {
			callback(evidence, errMirrorDown)
			return
		} else if evidence.HasMirror {
			evidence.Mirror = new(m.MirrorEvidence)
		}
		callback(evidence, p.world.evidenceError)
	})
}

// ClaimGeneration takes effect also if the process ends meanwhile.
func (p *process) ClaimGeneration(_ ct.ShardName, generation protocol.Generation, _ time.Duration, callback func(error)) {
	var err error
	p.world.schedule(time.Millisecond, func() {
		switch m := p.world.mirror; {
		case m == nil:
		case m.isDown:
			err = errMirrorDown
		default:
			if err = generation.CheckSucceeds(m.Generation, m.Signed.Timestamp); err == nil {
				m.Generation = generation
			}
		}
	})
	p.After(2*time.Millisecond, func() { callback(err) })
}
