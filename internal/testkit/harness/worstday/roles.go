package worstday

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/throughput"
)

// role selects nodes by their current work. The zero value selects none.
type role string

const (
	sequencerRole role = "sequencer"
	leaderRole    role = "lock-leader"
	memberRole    role = "member"
	otherRole     role = "other"
	// membersRole is all members but the sequencer, and siteRole the nodes of the sequencer's site.
	membersRole role = "members"
	siteRole    role = "site"
	everyRole   role = "every node"
)

var roleDescriptions = map[role]string{
	sequencerRole: "The sequencer", leaderRole: "The lock's leader", memberRole: "Another member", otherRole: "A node outside a write set of three",
}

// roles is the nodes' work at one time.
type roles struct {
	sequencer, leader *node
	// members excludes the sequencer.
	members []*node
}

func (r roles) String() string {
	return fmt.Sprintf("sequencer %s, lock leader %s, other members %v", r.sequencer, r.leader, r.members)
}

func (c *cluster) readRoles(ctx context.Context) (current roles, err error) {
	for _, asked := range c.nodes {
		status, err := throughput.FetchStatus(ctx, asked.ManifestNode)
		if err != nil {
			return current, err
		}
		if status.IsLockLeader {
			current.leader = asked
		}
		if shard := status.Shards[0]; shard.Sequencer == asked.String() {
			current.sequencer = asked
			current.members = c.selectNodes(func(candidate *node) bool {
				return candidate != asked && slices.Contains(shard.WriteSet, candidate.String())
			})
		}
		if current.sequencer != nil && current.leader != nil {
			return current, nil
		}
	}
	return current, fmt.Errorf("the roles are %v, expected a sequencer and a lock leader", current)
}

func (c *cluster) selectSite(resident *node) []*node {
	return c.selectNodes(func(candidate *node) bool { return candidate.host.Site == resident.host.Site })
}

// selectVictims prefers a single node that does not lead the lock, and then one in the sequencer's site, where the fastest majority is.
func (c *cluster) selectVictims(selected role, current roles) ([]*node, error) {
	candidates := current.members
	switch selected {
	case "":
		return nil, nil
	case sequencerRole:
		return []*node{current.sequencer}, nil
	case leaderRole:
		return []*node{current.leader}, nil
	case membersRole:
		return current.members, nil
	case siteRole:
		return c.selectSite(current.sequencer), nil
	case everyRole:
		return c.nodes, nil
	case otherRole:
		candidates = c.selectNodes(func(candidate *node) bool {
			return candidate != current.sequencer && !slices.Contains(current.members, candidate)
		})
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("no node has the role %q among %v", selected, current)
	}
	rankNode := func(candidate *node) int {
		switch {
		case candidate == current.leader:
			return 2
		case candidate.host.Site != current.sequencer.host.Site:
			return 1
		}
		return 0
	}
	return []*node{slices.MinFunc(candidates, func(a, b *node) int { return cmp.Compare(rankNode(a), rankNode(b)) })}, nil
}

// moveToLargestSite moves the shard if the sequencer's site has fewer nodes than the first.
func (c *cluster) moveToLargestSite(ctx context.Context, current roles) error {
	if len(c.selectSite(current.sequencer)) == len(c.selectSite(c.nodes[0])) {
		return nil
	}
	return process.Run(ctx, "", c.binary, "shard", "move", "--operator", bundle.Directory(c.filesDirectory).OperatorDirectory(), string(c.shard), c.nodes[0].String())
}
