package holder

import (
	"context"
	"io"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// transferSlotCount bounds the memory of each class's incoming transfers, about 10 MB each.
const transferSlotCount = 8

func newTransferSlots() map[scheduler.Class]*semaphore.Weighted {
	return map[scheduler.Class]*semaphore.Weighted{
		scheduler.Sealing: semaphore.NewWeighted(transferSlotCount),
		scheduler.Repair:  semaphore.NewWeighted(transferSlotCount),
	}
}

func classifyTransfer(request *storagepb.TransferRequest) scheduler.Class {
	if request.GetPriority() == storagepb.Priority_PRIORITY_SEALING {
		return scheduler.Sealing
	}
	return scheduler.Repair
}

// paceFile returns a writer of one segment file, which waits for the scheduler before it passes each chunk to output.
func (s *Server) paceFile(ctx context.Context, class scheduler.Class, output io.Writer) io.Writer {
	var cost segment.FileCost
	return storagepb.ChunkWriter(func(chunk []byte) error {
		if err := s.options.Scheduler.WaitForTurn(ctx, class, cost.EstimateChunkCost(chunk)); err != nil {
			return err
		}
		_, err := output.Write(chunk)
		return err
	})
}

// evictCopy keeps repair from displacing the index's filters. A new segment stays cached for the monitors.
func (s *Server) evictCopy(id segment.ID, class scheduler.Class) {
	if class != scheduler.Sealing {
		s.options.Disk.EvictPages(id)
	}
}
