package sealing

import (
	"context"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// slowTransferBytesPerSecond is a fifth of the scheduler's lowest rate for sealing.
	slowTransferBytesPerSecond = 12 << 20
	// The verifier has a third of its timeout before the other targets start.
	hedgesPerTimeout = 3
)

func estimateSlowTransfer(fileSize int64) time.Duration {
	return time.Duration(fileSize/(slowTransferBytesPerSecond/1000)) * time.Millisecond
}

// attempt builds a segment if necessary, and copies it from the holders to the nodes that placement chooses.
type attempt struct {
	*Sealer
	id      segment.ID
	replica Replica
	root    ct.Hash
	// busyNodes are the members and then the sequencer, which need not be one.
	busyNodes []topology.NodeName
	holders   []topology.NodeName
	// fileSize is that of a holder's copy.
	fileSize            int64
	needsBuild, isRetry bool
	reservePolicy       disk.ReservePolicy
	// baseTimeout is that of a transfer of no bytes.
	baseTimeout time.Duration
}

// run returns nil if f+1 hosts then have a copy.
func (a *attempt) run(ctx context.Context) (err error) {
	a.sealing.Store(a.id, struct{}{})
	defer a.sealing.Delete(a.id)
	if !a.needsBuild {
		return a.distributeCopies(ctx, false)
	}

	if err := a.buildSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	releaseSlot := sync.OnceFunc(func() { a.buildSlots.Release(1) })
	defer releaseSlot()
	source := a.newSource(ctx)
	// The builder keeps a copy only if placement chooses it; otherwise write set members would fill up first.
	// A retry stores one anyway, since few other hosts may accept it. Repair removes that surplus copy.
	if !a.isRetry && !slices.Contains(a.options.Client.GetTable().Filter(placement.IsWritable).Choose(a.id, nil), a.options.Name) {
		return a.options.Disk.BuildTransient(a.id, source, func(fileSize int64) error {
			releaseSlot()
			a.fileSize = fileSize
			return a.distributeCopies(ctx, true)
		})
	}
	if err := a.options.Disk.Build(a.id, a.reservePolicy, source); err != nil {
		return err
	}
	releaseSlot()
	err = a.options.Disk.Inspect(a.id, func(reader *segment.Reader) error {
		a.holders, a.fileSize = append(a.holders, a.options.Name), reader.Size()
		return nil
	})
	if err != nil {
		return err
	}
	return a.distributeCopies(ctx, false)
}

// newSource returns a paced reader of the WAL.
func (a *attempt) newSource(ctx context.Context) disk.Source {
	entries := &walReader{replica: a.replica}
	return disk.Source{Root: a.root, Confirm: entries.verifyLastPage, ReadEntries: func(tile ct.Tile) ([]byte, error) {
		content, err := entries.readEntries(tile)
		if err != nil {
			return nil, err
		}
		return content, a.options.Scheduler.WaitForTurn(ctx, scheduler.Sealing, segment.EstimatePageCost(content))
	}}
}

// distributeCopies returns nil if f+1 hosts then hold a copy. A transient copy on this node is only a source.
func (a *attempt) distributeCopies(ctx context.Context, hasTransientCopy bool) error {
	sources, writable := a.holders, a.options.Client.GetTable().Filter(placement.IsWritable)
	if hasTransientCopy {
		sources = append(slices.Clone(a.holders), a.options.Name)
	}
	if hasTransientCopy || a.reservePolicy == disk.UseReserve {
		writable = writable.Filter(func(node topology.Node) bool { return node.Name != a.options.Name })
	}
	timeout := a.baseTimeout + estimateSlowTransfer(a.fileSize)
	replication := remote.Replication{
		ID: a.id, Holders: sources, Candidates: writable.Select(writable.Choose(a.id, nil)),
		Priority: storagepb.Priority_PRIORITY_SEALING, Timeout: timeout,
		Verifier: &remote.VerifierPolicy{BusyNodes: a.busyNodes, HedgeDelay: timeout / hedgesPerTimeout},
	}
	retainedHolders, failures := a.options.Client.Replicate(ctx, replication)
	if len(failures) > 0 {
		replication.Holders = slices.Concat(sources, retainedHolders)
		replication.Candidates = writable.Filter(func(node topology.Node) bool { return !remote.HasReply(failures, node.Name) })
		retainedHolders, _ = a.options.Client.Replicate(ctx, replication)
	}
	hostCount := a.options.Client.GetTable().Select(append(retainedHolders, a.holders...)).CountHosts()
	if requiredCopies := a.options.GetRequiredCopies(); hostCount < requiredCopies {
		return remote.NewShortageError(a.id, hostCount, requiredCopies, failures)
	}
	return nil
}
