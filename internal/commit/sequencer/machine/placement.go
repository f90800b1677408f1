package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
)

// planIntervalPerNode keeps the CPU spent on planning independent of the cluster size.
const planIntervalPerNode = 2 * time.Millisecond

// plan is where a shard should run, according to this node's membership table.
// Nodes may disagree about it without harm.
type plan struct {
	expiryTime time.Time
	// standbys are in order of preference; the healthy ones come first.
	standbys            []topology.NodeName
	healthyStandbyCount int
	isDraining          bool
	// writeSet is the one that the sequencer moves to, but only from origin: a plan
	// made before the members were known ignores them.
	origin, writeSet protocol.WriteSet
	// newMembers joined origin at its last change, at originTime.
	newMembers protocol.WriteSet
	originTime time.Time
	// suspects are up according to the table, but fail polls. They are polled to
	// notice their return.
	suspects protocol.WriteSet
}

func (s *shard) refreshPlan() {
	now, nodes := s.env.Now(), s.env.Nodes()
	if now.Before(s.plan.expiryTime) {
		return
	}
	previous := s.plan
	s.plan = plan{expiryTime: now.Add(time.Duration(len(nodes)) * planIntervalPerNode), newMembers: previous.newMembers, originTime: previous.originTime}
	s.plan.standbys, s.plan.healthyStandbyCount = policy.ListStandbys(nodes)
	if s.term == nil && !s.isStandby() {
		return
	}
	s.machine.forwardInterval = policy.ComputeForwardInterval(len(topology.SelectByRole(nodes, topology.RoleSubmit)))
	s.plan.origin = s.latestHead.Membership.Current
	if previous.origin != nil && !slices.Equal(s.plan.origin, previous.origin) {
		s.plan.newMembers = slices.DeleteFunc(slices.Clone(s.plan.origin), func(name topology.NodeName) bool { return slices.Contains(previous.origin, name) })
		s.plan.originTime = now
	}
	s.plan.writeSet = s.selectWriteSet(s.plan.origin)
	for _, node := range nodes {
		s.plan.isDraining = s.plan.isDraining || node.Name == s.machine.Name && node.Draining
		if _, isFailing := s.machine.getFailureDuration(node.Name); isFailing && node.State == topology.StateDown {
			s.machine.peers[node.Name].downTime = now
		} else if isFailing {
			s.plan.suspects = append(s.plan.suspects, node.Name)
		}
	}
}

func (s *shard) selectWriteSet(current protocol.WriteSet) protocol.WriteSet {
	contacts := map[topology.NodeName]policy.Contact{}
	for name := range s.machine.peers {
		contact := policy.Contact{IsReachable: s.machine.isReachable(name), IsStalled: s.isStalled(name), IsFailureConfirmed: s.machine.isFailureConfirmed(name)}
		contact.FailureDuration, contact.IsFailing = s.machine.getFailureDuration(name)
		contact.IsLate = s.isAvoided(name)
		contacts[name] = contact
	}
	selected := policy.SelectWriteSet(s.env.Nodes(), contacts, current, s.getSettings().WriteSetSize)
	// With the ring, any two of three members resume, whereas a pair would need both (T9).
	if len(current) == 3 && len(selected) == 2 && s.latestHead.Mirror.Mode.NeedsPut() && len(current.Union(selected)) == 3 {
		return current
	}
	return selected
}

// isAvoided reports whether the write set should do without a node because it is late. All members
// may seem late to a sequencer that is late itself, and a new member has a trial first.
func (s *shard) isAvoided(name topology.NodeName) bool {
	m, formerCount := s.machine, 0
	if s.term == nil || !m.Monitor.IsLate(name) || m.Monitor.IsLate(m.Name) {
		return false
	}
	for other := range m.peers {
		if !slices.Contains(s.plan.origin, other) && m.Monitor.IsLate(other) {
			formerCount++
		}
	}
	return !slices.Contains(s.plan.newMembers, name) || s.env.Now().Sub(s.plan.originTime) >= policy.ComputeMoveDelay(formerCount)
}
