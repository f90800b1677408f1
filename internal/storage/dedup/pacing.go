package dedup

import (
	"context"
	"math"
	"runtime"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

// workKind divides the scheduler's rate for the index equally, so that merges keep pace during a build.
type workKind int

const (
	mergeWork workKind = iota
	buildWork
)

// waitForTurn returns once keyCount keys may be read or written, or with the error of ctx.
func (x *Index) waitForTurn(ctx context.Context, kind workKind, keyCount int) error {
	x.options.Scheduler.WaitForClientTurn(ctx, scheduler.Index, kind, keyCount, math.MaxInt64)
	// A turn that is granted at once would keep the processor from lookups until the runtime preempts it, after 10 ms.
	runtime.Gosched()
	return ctx.Err()
}

func (x *Index) newWriteWaiter(kind workKind) keystore.WaitFunc {
	return func(ctx context.Context, byteCount int) error {
		return x.waitForTurn(ctx, kind, byteCount/keystore.BytesPerEntry)
	}
}
