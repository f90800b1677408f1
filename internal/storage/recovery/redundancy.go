package recovery

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// confirmationConcurrency is the number of one shard's segments whose holders are asked at once.
const confirmationConcurrency = 16

// runRedundancyMonitor keeps s.redundant current while the shard has lost segments.
func (s *shard) runRedundancyMonitor(ctx context.Context) {
	for wait.Receive(ctx, s.restoreStarted) {
		confirmed := catalog.View{}
		for ctx.Err() == nil {
			lost := s.options.Disk.GetInventory(s.log.ID).Lost
			redundant, err := s.findRedundant(ctx, lost, confirmed)
			mirrored := roaring.New()
			if err != nil {
				mirrored = s.listMirrored(ctx, roaring.AndNot(lost, redundant))
			}
			if !mirrored.IsEmpty() {
				redundant, err = s.findRedundant(ctx, roaring.AndNot(lost, mirrored), confirmed)
			}
			s.mirrored.Store(mirrored)
			s.redundant.Store(roaring.Or(redundant, mirrored))
			if lost.IsEmpty() {
				break
			}
			interval := s.getPublishInterval()
			if err != nil {
				interval /= 4
			}
			wait.Sleep(ctx, interval)
		}
	}
}

// CountMirroredLosses returns the number of lost segments for which the node relies on the bucket, because f+1 hosts have not reported them.
func (r *Recovery) CountMirroredLosses() (count uint64) {
	for _, s := range r.shards.List() {
		count += s.mirrored.Load().AndCardinality(r.options.Disk.GetInventory(s.log.ID).Lost)
	}
	return count
}

// listMirrored returns the segments of lost that the bucket's checkpoint covers, unless a rebuild has found damage there.
func (s *shard) listMirrored(ctx context.Context, lost *roaring.Bitmap) *roaring.Bitmap {
	mirrored := lost.Clone()
	mirrored.RemoveRange(uint64(s.options.Archive.CountMirroredSegments(ctx, s.log)), segment.MaxCount)
	for index := range s.unmirrored.Range {
		mirrored.Remove(uint32(index.(ct.SegmentIndex)))
	}
	return mirrored
}

// findRedundant returns the segments of lost whose entries f+1 hosts report now. It stops with an
// error at the first that has fewer. The catalog is no evidence, because it outlasts an emptied disk.
// confirmed has the copies whose roots were compared in earlier calls, and is updated.
func (s *shard) findRedundant(ctx context.Context, lost *roaring.Bitmap, confirmed catalog.View) (*roaring.Bitmap, error) {
	current := s.options.Client.ReadInventories(ctx, s.log.ID, slices.Collect(maps.Keys(confirmed)))
	for name, inventory := range confirmed {
		if reported, found := current[name]; found {
			inventory.Held.And(reported.Held)
		} else {
			delete(confirmed, name)
		}
	}
	redundant := s.options.Client.GetTable().MeasureHostCoverage(confirmed).SelectAtLeast(lost, s.options.GetRequiredCopies())

	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(confirmationConcurrency)
	for index := range roaring.Values(roaring.AndNot(lost, redundant)) {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			holders, err := s.confirmHolders(ctx, segment.ID{Log: s.log.ID, Index: ct.SegmentIndex(index)})
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			redundant.Add(index)
			for _, name := range holders {
				if _, found := confirmed[name]; !found {
					confirmed[name] = catalog.NewInventory()
				}
				confirmed[name].Held.Add(index)
			}
			return nil
		})
	}
	return redundant, group.Wait()
}

// confirmHolders returns the nodes whose copy of segment id has the published root, or
// any root during an import. It fails unless these and the WALs together are on f+1 hosts.
func (s *shard) confirmHolders(ctx context.Context, id segment.ID) ([]topology.NodeName, error) {
	root, err := s.options.ReadRoot(ctx, id)
	if err != nil && !errors.Is(err, writeset.ErrNotCreated) {
		return nil, err
	}
	copies := s.options.Client.FindCopies(ctx, id, remote.StatTimeout)
	if err == nil {
		copies = slices.DeleteFunc(copies, func(reply remote.Copy) bool { return !remote.HasRoot(reply, root) })
	}
	holders := remote.ListHolders(copies)
	if !s.hasRequiredHosts(holders) && !s.hasRequiredHosts(slices.Concat(holders, s.findWALHolders(ctx, id, root))) {
		return nil, remote.ErrUnavailable
	}
	return holders, nil
}

// findWALHolders returns the nodes whose WAL has the entries of segment id with the given root.
func (s *shard) findWALHolders(ctx context.Context, id segment.ID, root ct.Hash) (holders []topology.NodeName) {
	members, _, _ := s.options.ReadWriteSet(ctx, s.log.Name) // After an error, fewer nodes are asked.
	for _, reply := range s.options.Client.FindCopies(ctx, id, remote.StatTimeout, members...) {
		if bytes.Equal(reply.Value.GetWalRoot(), root[:]) {
			holders = append(holders, reply.Node)
		}
	}
	return holders
}

func (r *Recovery) hasRequiredHosts(names []topology.NodeName) bool {
	return r.options.Client.GetTable().Select(names).CountHosts() >= r.options.GetRequiredCopies()
}
