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

// selectRelay returns "" if tile should be read from the members. next is the relay's following tile.
func (c *Client) selectRelay(s *shard, tile ct.Tile) (relay topology.NodeName, next ct.Tile) {
	head := s.getLastResult().head
	if s.local != nil && s.local.IsFollowing() {
		head = s.local.Head()
	}
	relays := listRelays(s.Nodes(), s.Zone, s.log.ID, head)
	if len(relays) == 0 || !head.Exists() {
		return "", next
	}
	relay = relays[tile.Index%uint64(len(relays))]
	if s.Monitor.GetPenalty(monitor.Read, relay) > 0 || s.Transport.Pool.GetDistance() > maxRelayDistance {
		return "", next
	}
	next = tile
	next.Index += uint64(len(relays))
	return relay, next
}

// readFullDataTile asks the relay, and then the members if it fails or is slow.
func (c *Client) readFullDataTile(ctx context.Context, s *shard, tile ct.Tile, request *writesetpb.PageRequest) (TilePage, error) {
	relay, next := c.selectRelay(s, tile)
	if relay == "" {
		return c.readPage(ctx, request)
	}
	relayRequest := &writesetpb.PageRequest{Shard: request.Shard, TilePath: request.TilePath, IsForRelay: true}
	if next.End() <= c.GetCommittedSize(s.log.Name) {
		relayRequest.NextRelayIndex = next.Index
	}
	// ErrSealed is an answer, after which no other source is asked.
	type answer struct {
		page TilePage
		err  error
	}
	delay, startTime := s.Monitor.GetHedgeDelay(monitor.Read), time.Now()
	var hasRelayEnded atomic.Bool
	first, err := hedge.Read(ctx, []bool{true, false}, delay, func(ctx context.Context, isRelay bool) (result answer, err error) {
		if isRelay {
			result.page, err = parsePage(c.readRelayPage(ctx, relay, relayRequest))
			hasRelayEnded.Store(ctx.Err() == nil)
			if err == nil {
				s.Monitor.RecordCall(monitor.Read, relay, time.Since(startTime))
			}
		} else if result.page, err = c.readPage(ctx, request); err == nil && !hasRelayEnded.Load() {
			s.Monitor.Demote(monitor.Read, relay)
		}
		if errors.Is(err, ErrSealed) {
			return answer{err: err}, nil
		}
		return result, err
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
