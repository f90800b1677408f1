package storage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/repair"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// ReadRedundancy returns each shard's figures from its repair coordinator, a few
// seconds old, without using the lock. A shard whose coordinator has no answer
// in time is absent from the result and named in the error.
func (s *Store) ReadRedundancy(ctx context.Context) (map[ct.ShardName]topology.Redundancy, error) {
	logs := s.logs.List()
	responses, errs := make([]*storagepb.Redundancy, len(logs)), make([]error, len(logs))
	var group sync.WaitGroup
	for i, log := range logs {
		group.Go(func() { responses[i], errs[i] = s.client.ReadRedundancy(ctx, log.ID) })
	}
	group.Wait()
	result := make(map[ct.ShardName]topology.Redundancy)
	for i, log := range logs {
		if errs[i] != nil {
			errs[i] = fmt.Errorf("read redundancy of shard %s: %w", log.Name, errs[i])
			continue
		}
		var redundancy topology.Redundancy
		copy(redundancy[:], responses[i].GetSegmentsByCopyCount())
		result[log.Name] = redundancy
	}
	return result, errors.Join(errs...)
}

// InspectNode returns the redundancy that the segments on node name, over all
// shards, would have without it. A drain is complete when CountAll is zero.
// Removing the node would lose the last reachable copy of CountBelow(1) segments,
// and is safe when CountBelow(GetRequiredCopies()) is zero.
//
// The catalog only says whom to ask: a copy elsewhere counts if its holder lists
// it now. The cost grows with the cluster, so this is for operators.
func (s *Store) InspectNode(ctx context.Context, name topology.NodeName) (topology.Redundancy, error) {
	var total topology.Redundancy
	others := s.client.GetTable().Filter(func(node topology.Node) bool { return placement.IsLive(node) && node.Name != name })
	for _, log := range s.logs.List() {
		view, err := catalog.ReadView(ctx, s.options.Etcd, log.ID)
		if err != nil {
			return total, err
		}
		own, found := s.client.ReadInventories(ctx, log.ID, []topology.NodeName{name})[name]
		if !found {
			if own, found = view[name]; !found {
				// The lock may have lost the record, so any missing copy may be here.
				redundancy := repair.MeasureRedundancy(view, others)
				for copyCount := range s.GetRequiredCopies() {
					total[copyCount] += redundancy[copyCount]
				}
				continue
			}
		}
		overlapping := others.Filter(func(node topology.Node) bool {
			inventory, found := view[node.Name]
			return found && inventory.Held.Intersects(own.Held)
		})
		current := s.client.ReadInventories(ctx, log.ID, overlapping.Names())
		for hostCount, segmentCount := range others.MeasureHostCoverage(current).CountSegments(own.Held) {
			total[hostCount] += segmentCount
		}
	}
	return total, nil
}

// DeleteNodeRecords deletes the catalog records of a node that was removed from the cluster.
func (s *Store) DeleteNodeRecords(ctx context.Context, name topology.NodeName) error {
	for _, log := range s.logs.List() {
		if err := catalog.DeleteRecord(ctx, s.options.Etcd, log.ID, name); err != nil {
			return err
		}
	}
	return nil
}

// IsDurable reports whether f+1 hosts confirm a cataloged copy of a segment with
// the given root. It lets an interrupted import skip what it has stored.
func (s *Store) IsDurable(ctx context.Context, id segment.ID, root ct.Hash) bool {
	return s.client.CountDurableHosts(s.client.FindCopies(ctx, id, remote.StatTimeout), root) >= s.GetRequiredCopies()
}

// finalStatTimeout is how long a node may take to answer before VerifyCopies reports it.
const finalStatTimeout = 10 * time.Second

// CopyReport is the result of verifying one node's copy of a segment.
type CopyReport struct {
	Node topology.NodeName
	// Size is the file length of an intact copy.
	Size int64
	// Summary is nil unless the holder has also found the unhashed fields of the entries correct.
	Summary *storagepb.EntrySummary
	// Err is nil for an intact copy. It wraps segment.ErrCorrupt for a bad one;
	// otherwise the node could not be checked.
	Err error
}

// VerifyCopies has every holder of a segment recompute its copy's hashes and keys
// from the entries, and compares the result with root. A holder replaces a copy
// that it finds damaged. The caller compares the number of reports with the number
// of copies that it expects. It needs an operator's or a storage node's certificate.
func (s *Store) VerifyCopies(ctx context.Context, id segment.ID, root ct.Hash) []CopyReport {
	reports := s.verifyFoundCopies(ctx, id, root, s.client.FindCopies(ctx, id, remote.StatTimeout))
	table := s.client.GetTable()
	isIncomplete := len(reports) < table.CountHosts() || slices.ContainsFunc(reports, func(report CopyReport) bool { return report.Err != nil })
	// A holder sets a damaged copy aside, so a second pass would not report it.
	if !isIncomplete || slices.ContainsFunc(reports, func(report CopyReport) bool { return errors.Is(report.Err, segment.ErrCorrupt) }) {
		return reports
	}
	s.waitForSealing(ctx, id)
	// The catalog may be unreachable or out of date, a copy may have just moved, or a node may be slow.
	return s.verifyFoundCopies(ctx, id, root, s.client.FindCopies(ctx, id, finalStatTimeout, table.Names()...))
}

// waitForSealing returns once no node is distributing the copies of segment id.
func (s *Store) waitForSealing(ctx context.Context, id segment.ID) {
	const pollInterval = 250 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, remote.TransferTimeout)
	defer cancel()
	isSealing := func(reply remote.Copy) bool { return reply.Value.GetIsSealing() || reply.Value.GetIsRebuilding() }
	for slices.ContainsFunc(s.client.FindCopies(ctx, id, finalStatTimeout, s.client.GetTable().Names()...), isSealing) {
		if !wait.Sleep(ctx, pollInterval) {
			return
		}
	}
}

func (s *Store) verifyFoundCopies(ctx context.Context, id segment.ID, root ct.Hash, found []remote.Copy) []CopyReport {
	verified := s.client.VerifyCopies(ctx, id, remote.ListHolders(found), rand.Uint64()|1)
	failed := slices.DeleteFunc(found, func(reply remote.Copy) bool { return reply.Err == nil })
	var reports []CopyReport
	for _, reply := range append(verified, failed...) {
		report := CopyReport{Node: reply.Node, Size: reply.Value.GetSize(), Summary: reply.Value.GetSummary(), Err: reply.Err}
		switch code := status.Code(reply.Err); {
		case code == codes.Aborted, code == codes.NotFound:
			continue // The copy is being removed, or has been since it was found.
		case code == codes.DataLoss:
			report.Err = fmt.Errorf("%w: %w", segment.ErrCorrupt, reply.Err)
		case reply.Err == nil && !remote.HasRoot(reply, root):
			report.Err = fmt.Errorf("%w: %s has %x, expected %x", segment.ErrWrongRoot, id, reply.Value.GetRoot(), root[:])
		}
		reports = append(reports, report)
	}
	return reports
}

// DeleteLog irreversibly deletes a retired log's segments from every storage
// node, and then its catalog records. A node refuses while the log is in its
// configuration. After an error, which names the nodes, call it again. It needs
// an operator's certificate.
func (s *Store) DeleteLog(ctx context.Context, logID ct.LogID) error {
	if err := s.client.DeleteLog(ctx, logID); err != nil {
		return err
	}
	return catalog.DeleteLog(ctx, s.options.Etcd, logID)
}
