package writeset

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const readTimeout = 2 * time.Second

// listReadOrder returns the members to read from: the local one if it follows the
// log, then those that answered the last query, readable and fastest first, then the rest.
func (s *shard) listReadOrder() (members []topology.NodeName) {
	add := func(member topology.NodeName) {
		if !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	if s.local != nil && s.local.IsFollowing() {
		add(s.Transport.Replicas.Name())
	}
	last := s.getLastResult()
	writeSet := last.head.Membership.Members()
	for _, isReadable := range []bool{true, false} {
		for _, report := range last.reports {
			if report.Readable == isReadable && slices.Contains(writeSet, report.Member) {
				add(report.Member)
			}
		}
	}
	if len(writeSet) == 0 {
		writeSet = s.getLockHead().Membership.Members()
	}
	// A member knows the others without a query, and needs them while its own disk stalls.
	if s.local != nil && s.local.IsFollowing() {
		writeSet = slices.Concat(writeSet, s.local.Head().Membership.Members())
	}
	for _, member := range writeSet {
		add(member)
	}
	return members
}

// listTileReadOrder is like listReadOrder, but spares the sequencer if the next member
// answered the last query too, and is in the same zone.
func (s *shard) listTileReadOrder() []topology.NodeName {
	members, last := s.listReadOrder(), s.getLastResult()
	if len(members) < 2 || members[0] != last.head.Epoch.Owner {
		return members
	}
	first, _ := topology.Find(s.Nodes(), members[0])
	second, _ := topology.Find(s.Nodes(), members[1])
	isSecondReadable := slices.ContainsFunc(last.reports, func(report protocol.Report) bool { return report.Member == second.Name && report.Readable })
	if isSecondReadable && first.Zone == second.Zone {
		members[0], members[1] = members[1], members[0]
	}
	return members
}

// readFromAnyMember returns the first response that satisfies isFinal.
func (s *shard) readFromAnyMember(
	ctx context.Context, request *protocolpb.Request, delay time.Duration, isFinal func(*protocolpb.Response) bool,
) (*protocolpb.Response, error) {
	return hedgeMembers(ctx, s, s.listReadOrder, delay, func(ctx context.Context, member topology.NodeName) (*protocolpb.Response, error) {
		response, err := s.Transport.Call(ctx, member, request)
		if err == nil && !isFinal(response) {
			err = fmt.Errorf("write set member %s is behind", member)
		}
		return response, err
	})
}

// hedgeMembers returns the first success of readFromMember. If there is none, it locates
// the write set and tries again.
func hedgeMembers[Value any](
	ctx context.Context, s *shard, listMembers func() []topology.NodeName, delay time.Duration, readFromMember func(context.Context, topology.NodeName) (Value, error),
) (zero Value, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	response, err := hedge.Read(ctx, listMembers(), delay, readFromMember)
	if err == nil {
		return response, nil
	}
	if result := s.awaitQuery(ctx); errors.Is(result.err, ErrNotCreated) {
		return zero, result.err
	}
	return hedge.Read(ctx, listMembers(), delay, readFromMember)
}

// ReadIssuer returns an issuer's DER encoding. ErrNotFound comes from a majority of members
// whose tails cover a checkpoint that was read after the call.
func (c *Client) ReadIssuer(ctx context.Context, name ct.ShardName, fingerprint ct.Fingerprint) ([]byte, error) {
	s, err := c.findShard(name)
	if err != nil {
		return nil, err
	}
	request := &protocolpb.Request{Shard: string(name), Operation: &protocolpb.Request_ReadIssuerFingerprint{ReadIssuerFingerprint: fingerprint[:]}}
	// Only absence needs a majority.
	response, _ := s.readFromAnyMember(ctx, request, s.Monitor.GetHedgeDelay(monitor.Read), func(*protocolpb.Response) bool { return true })
	if content := response.GetContent(); len(content) > 0 && sha256.Sum256(content) == fingerprint {
		return content, nil
	}
	return s.readIssuerFromMajority(ctx, request, fingerprint)
}

// readIssuerFromMajority asks every member, because a damaged index makes a member deny an issuer that it has.
func (s *shard) readIssuerFromMajority(ctx context.Context, request *protocolpb.Request, fingerprint ct.Fingerprint) ([]byte, error) {
	current := s.awaitQuery(ctx)
	if errors.Is(current.err, ErrNotCreated) {
		return nil, current.err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var denials sync.Map
	hasDenied := func(member topology.NodeName) bool {
		_, isStored := denials.Load(member)
		return isStored
	}
	der, err := hedge.Read(ctx, s.listReadOrder(), 0, func(ctx context.Context, member topology.NodeName) ([]byte, error) {
		response, err := s.Transport.Call(ctx, member, request)
		if err != nil || len(response.Content) > 0 && sha256.Sum256(response.Content) == fingerprint {
			return response.GetContent(), err
		}
		if report, err := protocol.ParseReport(member, response, 0); err == nil && len(response.Content) == 0 && current.isCoveredBy(report) {
			if denials.Store(member, true); current.head.Membership.HasMajority(hasDenied) {
				return nil, nil
			}
		}
		return nil, fmt.Errorf("write set member %s lacks the issuer, but no majority confirms its absence", member)
	})
	if err == nil && der == nil {
		return nil, ErrNotFound
	}
	if err == nil && s.local != nil && s.local.IsFollowing() {
		// The local member was asked first. It reports a fault by itself.
		s.issuerVerification.Do(func() { go func() { _ = s.local.VerifyIssuers(context.WithoutCancel(ctx)) }() })
	}
	return der, err
}

// isCoveredBy reports whether r was read from a majority, and the reporting member has all entries of its checkpoint.
func (r queryResult) isCoveredBy(report protocol.Report) bool {
	return r.err == nil && (report.CommittedSize >= r.checkpoint.Size || report.Head.Epoch == r.head.Epoch && report.Head.Covers(r.checkpoint.TreeHead))
}

// ReadKeys returns the keys of at most limit published entries from start. If
// there are none, it waits for about a second before it returns no keys.
func (c *Client) ReadKeys(ctx context.Context, name ct.ShardName, start ct.LeafIndex, limit int) ([]ct.KeyRecord, error) {
	return c.ReadFilteredKeys(ctx, name, start, limit, protocol.AllKeys)
}

// ReadFilteredKeys is like ReadKeys, but a record that filter omits has only its first byte.
func (c *Client) ReadFilteredKeys(ctx context.Context, name ct.ShardName, start ct.LeafIndex, limit int, filter protocol.KeyFilter) ([]ct.KeyRecord, error) {
	s, err := c.findShard(name)
	if err != nil {
		return nil, err
	}
	read := &protocolpb.ReadKeys{Start: uint64(start), Limit: uint32(min(limit, ct.SegmentSize)), Wait: true, OmittedPrefixes: uint32(filter)}
	request := &protocolpb.Request{Shard: string(name), Operation: &protocolpb.Request_ReadKeys{ReadKeys: read}}
	isKnownToExist, delay := ct.TreeSize(start) < c.LatestCheckpoint(name).Size, s.Monitor.GetHedgeDelay(monitor.Lookup)
	if !isKnownToExist {
		delay += keyWaitTimeout
	}
	startedAt := time.Now()
	response, err := s.readFromAnyMember(ctx, request, delay, func(response *protocolpb.Response) bool {
		return !isKnownToExist || len(response.Content) > 0 || response.Start != read.Start
	})
	switch {
	case err != nil:
		return nil, err
	case response.Start != read.Start:
		return nil, ErrSealed
	case !response.IsFollowing && len(response.Content) == 0 || !isKnownToExist && time.Since(startedAt) > delay:
		s.awaitQuery(ctx) // The first member may have left the write set, or be silent.
	}
	records, err := protocol.ParseKeyRecords(response.Content, filter)
	if len(records) > 0 {
		s.keyEnd.Store(uint64(start) + uint64(len(records)))
	}
	return records, err
}

// EstimateSize returns a recent lower bound of a shard's size, without I/O. A node that follows
// the shard's keys has a current one, although it may never read a checkpoint.
func (c *Client) EstimateSize(name ct.ShardName) (size ct.TreeSize, isKnown bool) {
	checkpoint := c.LatestCheckpoint(name)
	if checkpoint.Timestamp == 0 {
		return 0, false
	}
	return max(checkpoint.Size, ct.TreeSize(c.shards.Get(name).keyEnd.Load())), true
}

// ReadBounds returns the size below which a member has trimmed its entries, which
// are therefore in segments, and the size of the current checkpoint. A forked shard
// that has none never gets another, so only its sealed entries count as published.
func (c *Client) ReadBounds(ctx context.Context, name ct.ShardName) (sealed, published ct.TreeSize, err error) {
	checkpoint, err := c.ReadCheckpoint(ctx, name)
	if s := c.shards.Get(name); err != nil && s != nil && s.hasForked.Load() {
		_, sealed, err = s.readSealed(ctx, "")
		return sealed, sealed, err
	} else if err != nil {
		return 0, 0, err
	}
	for sealed = checkpoint.Size - checkpoint.Size%ct.SegmentSize; sealed > 0; sealed -= ct.SegmentSize {
		if _, err := c.ReadKeys(ctx, name, ct.LeafIndex(sealed-1), 1); errors.Is(err, ErrSealed) {
			break
		} else if err != nil {
			return 0, 0, err
		}
	}
	return sealed, checkpoint.Size, nil
}
