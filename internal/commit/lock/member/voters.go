package member

import (
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// Voter is another voting member of the lock.
type Voter struct {
	// ID differs in each of the node's runs of etcd.
	ID      uint64
	Name    topology.NodeName
	Address string
}

// ListOtherVoters is empty while the member is not serving.
func (m *Member) ListOtherVoters() (voters []Voter) {
	current := m.getServingInstance()
	if current == nil {
		return nil
	}
	for _, voter := range current.listVoters() {
		if voter.ID != current.Server.MemberID() && voter.Name != "" {
			voters = append(voters, Voter{uint64(voter.ID), topology.NodeName(voter.Name), strings.TrimPrefix(voter.PeerURLs[0], "https://")})
		}
	}
	return voters
}
