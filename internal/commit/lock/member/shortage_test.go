package member

import (
	"context"
	"maps"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/lock"
)

// exhaustDescriptors makes every open of the process fail until restore is called. Its test must not be parallel.
func exhaustDescriptors(t *testing.T) (restore func()) {
	var previous syscall.Rlimit
	checkError := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	checkError(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &previous))
	checkError(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: previous.Max}))
	return sync.OnceFunc(func() { checkError(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &previous)) })
}

// All members need a new WAL file at the same write, so the shortage ends in a cold start.
func TestShortageAtWALRotationNeedsNoProcessRestart(t *testing.T) {
	c := startMembers(t, 3)
	first := c.nodes[0].member.current.Load()
	restore := exhaustDescriptors(t)
	defer restore()
	for index := 0; !first.raftNode.isHalted.Load(); index++ {
		require.Less(t, index, 100, "the WAL was not rotated")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, _ = first.runTransaction(ctx, lock.NewSwap([]byte{byte(index)}, nil, make([]byte, 1<<20))) // The last one fails.
		cancel()
	}
	c.waitForProblem(c.nodes[0], "the lock: ")
	restore()
	c.waitForVoters()
	c.commit()
}

func TestColdStartReadsEveryRecordDuringIntermittentShortage(t *testing.T) {
	c := startMembers(t, 1)
	c.nodes[0].stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	var shortages sync.WaitGroup
	defer shortages.Wait()
	defer cancel()
	shortages.Go(func() {
		for ctx.Err() == nil {
			exhaustDescriptors(t)()
		}
	})
	for member := c.nodes[0].member; ctx.Err() == nil; clear(member.recordsByFile) {
		records := recordSet{}
		member.readRecords(records, "")
		require.Equal(t, [][]byte{c.record.Encoded}, slices.Collect(maps.Values(records)))
	}
}
