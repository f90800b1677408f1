package writeset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Each full, unsealed data tile has one relay per zone: a storage node that reads it from a member,
// compresses it, and serves it to the others. Nodes that disagree on the relay only repeat that work.
// See journal/tile-relays.md.
const (
	// maxRelayCount bounds a node's connections in a large cluster.
	maxRelayCount = 8
	// askedRelayCount relays are asked before the members, so that one slow relay adds no compression to the commit path.
	askedRelayCount = 2
	// maxRelayDistance excludes clusters whose round trip exceeds the time to compress a tile by much. A monitor
	// reads one tile after another, so it would fall behind.
	maxRelayDistance = 5 * time.Millisecond
)

// rankNodes groups the serving storage nodes that isEligible accepts by their work on the commit path of
// head: up to maxRelayCount outside the write set, the members, and the sequencer.
func rankNodes(nodes []topology.Node, logID ct.LogID, head protocol.Head, isEligible func(*topology.Node) bool) (others, members, sequencers []topology.NodeName) {
	// The last names are the least likely to have the lock or to be standbys.
	for i := len(nodes) - 1; i >= 0 && len(others) < maxRelayCount; i-- {
		switch node := &nodes[i]; {
		case !isEligible(node) || !node.State.IsServing() || !node.HasRole(topology.RoleStorage) || node.LacksLog(logID):
		case node.Name == head.Epoch.Owner:
			sequencers = append(sequencers, node.Name)
		case slices.Contains(head.Membership.Current, node.Name) || slices.Contains(head.Membership.Next, node.Name):
			members = append(members, node.Name)
		default:
			others = append(others, node.Name)
		}
	}
	return others, members, sequencers
}

// listRelays returns the nodes of zone that have the least work on the commit path of head.
func listRelays(nodes []topology.Node, zone string, logID ct.LogID, head protocol.Head) []topology.NodeName {
	others, members, sequencers := rankNodes(nodes, logID, head, func(node *topology.Node) bool { return node.Zone == zone })
	switch {
	case len(others) > 0:
		return others
	case len(members) > 0:
		return members
	}
	return sequencers
}

// ListUploaders returns the nodes that upload full tiles to the mirror: at least two if there are so many besides the sequencer.
// In a cluster of one zone, they are usually the relays, in the same order, so each has its tiles compressed already.
func ListUploaders(nodes []topology.Node, logID ct.LogID, head protocol.Head) []topology.NodeName {
	others, members, _ := rankNodes(nodes, logID, head, func(*topology.Node) bool { return true })
	if len(others) > 1 {
		return others
	}
	return append(others, members...)
}

// selectRelays returns the relays to ask for tile, in order, and the first one's following tile.
func (c *Client) selectRelays(s *shard, tile ct.Tile) (selected []topology.NodeName, next ct.Tile) {
	head := s.getLastResult().head
	if s.local != nil && s.local.IsFollowing() {
		head = s.local.Head()
	}
	if !head.Exists() || s.Transport.Pool.GetDistance() > maxRelayDistance {
		return nil, next
	}
	relays := listRelays(s.Nodes(), s.Zone, s.log.ID, head)
	for offset := 0; offset < len(relays) && len(selected) < askedRelayCount; offset++ {
		if relay := relays[(tile.Index+uint64(offset))%uint64(len(relays))]; s.Monitor.GetPenalty(monitor.Read, relay) == 0 {
			selected = append(selected, relay)
		}
	}
	next = tile
	next.Index += uint64(len(relays))
	return selected, next
}

// readFullDataTile asks the relays, and then the members, each once the previous one has failed or is slow.
func (c *Client) readFullDataTile(ctx context.Context, s *shard, tile ct.Tile, request *writesetpb.PageRequest) (TilePage, error) {
	relays, next := c.selectRelays(s, tile)
	if len(relays) == 0 {
		return c.readPage(ctx, request)
	}
	// ErrSealed is an answer, after which no other source is asked.
	type answer struct {
		page TilePage
		err  error
	}
	var hasEnded [askedRelayCount]atomic.Bool
	readSource := func(ctx context.Context, position int) (TilePage, error) {
		if position == len(relays) {
			return c.readPage(ctx, request)
		}
		relayRequest, startTime := &writesetpb.PageRequest{Shard: request.Shard, TilePath: request.TilePath, IsForRelay: true}, time.Now()
		if position == 0 && next.End() <= c.GetCommittedSize(s.log.Name) {
			relayRequest.NextRelayIndex = next.Index
		}
		page, err := parsePage(c.readRelayPage(ctx, relays[position], relayRequest))
		hasEnded[position].Store(ctx.Err() == nil)
		if err == nil {
			s.Monitor.RecordCall(monitor.Read, relays[position], time.Since(startTime))
		}
		return page, err
	}
	positions := make([]int, len(relays)+1)
	for position := range positions {
		positions[position] = position
	}
	first, err := hedge.Read(ctx, positions, s.Monitor.GetHedgeDelay(monitor.Read), func(ctx context.Context, position int) (answer, error) {
		page, err := readSource(ctx, position)
		if errors.Is(err, ErrSealed) {
			return answer{err: err}, nil
		}
		for earlier, relay := range relays[:position] {
			if err == nil && !hasEnded[earlier].Load() {
				s.Monitor.Demote(monitor.Read, relay)
			}
		}
		return answer{page: page}, err
	})
	return first.page, cmp.Or(err, first.err)
}

func (c *Client) readRelayPage(ctx context.Context, relay topology.NodeName, request *writesetpb.PageRequest) (*writesetpb.Page, error) {
	transport := c.options.Transport
	if transport.Replicas != nil && relay == transport.Replicas.Name() {
		return c.tiles.ReadPage(ctx, request)
	}
	response, err := transport.callTileLink(ctx, relay, request)
	if err != nil {
		return nil, fmt.Errorf("relay: %w", err)
	}
	page, err := decodeLinkPage(response)
	if err != nil {
		return nil, fmt.Errorf("relay %s: %w", relay, err)
	}
	return page, nil
}
