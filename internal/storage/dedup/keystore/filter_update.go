package keystore

import (
	"context"
	"errors"
	"io"

	"navarretrust.example/tilelog/internal/base/wait"
)

// selectTableRuns returns the runs of the partition's next filter table, or nil if the present one suffices.
func (p *partitionState) selectTableRuns() []*run {
	runs := p.runs[:p.countLargeRuns()]
	if len(runs) == 0 {
		return nil
	}
	// The last condition replaces a table of the batches of an interrupted build.
	if t := p.filters; t.getEnd() < runs[len(runs)-1].end || t.isDamaged.Load() || len(t.columns) > 2*len(runs)+columnsPerPage {
		return runs
	}
	return nil
}

// updateFilterTables writes the tables that are due.
func (s *Store) updateFilterTables(ctx context.Context) error {
	for partition := range AllPartitions.All() {
		if snapshot, _, _ := s.takeSnapshot(partition); !snapshot.isBuilding {
			if err := s.updateFilterTable(ctx, partition, s.options.WaitForMerge); err != nil {
				return err
			}
		}
	}
	return nil
}

// updateFilterTable starts again if a merge or a Drop deletes one of its runs.
func (s *Store) updateFilterTable(ctx context.Context, partition Partition, waitForBudget WaitFunc) error {
	for {
		snapshot, _, err := s.takeSnapshot(partition)
		runs := snapshot.selectTableRuns()
		if err != nil || runs == nil {
			return err
		}
		table := &filterTable{tableLayout: computeLayout(s.options.LogID, listRunIDs(runs))}
		table.options, table.path = &s.options, s.getPath(getTableName(partition, table.getEnd()))
		err = s.createFile(ctx, fileJob{
			wait: waitForBudget, isCached: true,
			write: func(output io.WriterAt) error { return table.writeTable(io.NewOffsetWriter(output, 0), runs) },
			install: func(path string) (bool, error) {
				return s.installFilterTable(path, table, partition, snapshot.dropCount)
			},
		})
		if !errors.Is(err, errFileRemoved) {
			return err
		}
	}
}

// installFilterTable does not fsync the directory, because Open replaces a table that is lost or exceeds the runs.
func (s *Store) installFilterTable(temporaryPath string, table *filterTable, partition Partition, dropCount int) (isInstalled bool, err error) {
	s.nameMutex.Lock()
	defer s.nameMutex.Unlock()
	state := &s.partitions[partition]
	replaced := state.filters
	if table.getEnd() < replaced.getEnd() || state.dropCount != dropCount || s.health.Err() != nil {
		return false, context.Cause(s.health)
	}
	// A reader of a replaced table with the same name may read this one, and then finds its own damaged.
	if err := s.options.FS.Rename(temporaryPath, table.path); err != nil {
		return false, err
	}
	s.mutex.Lock()
	state.filters = table
	s.mutex.Unlock()
	if replaced != nil && replaced.path == table.path {
		closeFiles(&replaced.storedFile)
	} else if replaced != nil {
		if err = deleteFiles(&replaced.storedFile); replaced.isDamaged.Load() {
			err = nil // The file may be missing.
		}
	}
	for _, r := range state.runs {
		err = errors.Join(err, r.updateResidency(table.getEnd()))
	}
	wait.Signal(s.mergeRequests[largeTier])
	return true, err
}
