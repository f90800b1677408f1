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

// listRelays returns the serving storage nodes of zone that have the least work on the commit path of
// head: those outside the write set, or else the members, or else the sequencer.
func listRelays(nodes []topology.Node, zone string, logID ct.LogID, head protocol.Head) []topology.NodeName {
	var others, members, sequencers []topology.NodeName
	// The last names are the least likely to have the lock or to be standbys.
	for _, node := range slices.Backward(nodes) {
		switch {
		case len(others) == maxRelayCount:
			return others
		case node.Zone != zone || !node.State.IsServing() || !node.HasRole(topology.RoleStorage) || node.LacksLog(logID):
		case node.Name == head.Epoch.Owner:
			sequencers = append(sequencers, node.Name)
		case slices.Contains(head.Membership.Current, node.Name) || slices.Contains(head.Membership.Next, node.Name):
			members = append(members, node.Name)
		default:
			others = append(others, node.Name)
		}
	}
	switch {
	case len(others) > 0:
		return others
	case len(members) > 0:
		return members
	}
	return sequencers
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
