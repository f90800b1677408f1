package node

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/member"
)

const (
	lockProbeInterval      = 10 * time.Second
	lockProbeRetryInterval = time.Second
	lockProbeTimeout       = 2 * time.Second
)

// lockPortProber connects to the other voters' lock ports. Nothing else reveals a filtered one:
// Raft continues over the connections that its node opens, until a second port is filtered or
// the node must rejoin.
type lockPortProber struct {
	listVoters func() []member.Voter
	// failed and unreachable have failed the last probe, and the last two.
	failed      []member.Voter
	unreachable atomic.Pointer[[]member.Voter]
}

func (p *lockPortProber) run(ctx context.Context) error {
	for interval := lockProbeInterval; wait.Sleep(ctx, interval); {
		if p.probeVoters(ctx); len(p.failed) > 0 {
			interval = lockProbeRetryInterval
		} else {
			interval = lockProbeInterval
		}
	}
	return nil
}

func (p *lockPortProber) probeVoters(ctx context.Context) {
	voters := p.listVoters()
	var failed, unreachable []member.Voter
	for i, err := range parallel.Map(max(len(voters), 1), voters, func(_ int, voter member.Voter) error {
		connection, err := (&net.Dialer{Timeout: lockProbeTimeout}).DialContext(ctx, "tcp", voter.Address)
		if err != nil {
			return err
		}
		return connection.Close()
	}) {
		if err != nil {
			failed = append(failed, voters[i])
			if slices.Contains(p.failed, voters[i]) {
				unreachable = append(unreachable, voters[i])
			}
		}
	}
	p.failed = failed
	p.unreachable.Store(&unreachable)
}

// listUnreachable omits a voter that has left or restarted since the last probe.
func (p *lockPortProber) listUnreachable() map[topology.NodeName]string {
	addresses := map[topology.NodeName]string{}
	if unreachable := p.unreachable.Load(); unreachable != nil {
		for _, voter := range p.listVoters() {
			if slices.Contains(*unreachable, voter) {
				addresses[voter.Name] = voter.Address
			}
		}
	}
	return addresses
}
