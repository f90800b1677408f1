package mirror

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	maxConcurrentUploads = 8 * workerCount
	// limitIncrement is added to the limit for each upload that ends within recordTimeout.
	limitIncrement = 0.25
	// limiterCapacity is divided among the permitted uploads.
	limiterCapacity = 1 << 20
)

// uploadLimiter adapts the number of concurrent uploads of all shards to the link. An upload that
// outlasts recordTimeout shows a congestion in which the generation record would time out too.
type uploadLimiter struct {
	// The holder of queue is the next to acquire a share of capacity, so it uses the current limit.
	queue, capacity *semaphore.Weighted

	mutex       sync.Mutex
	limit       float64
	activeCount int
}

func newUploadLimiter() *uploadLimiter {
	return &uploadLimiter{queue: semaphore.NewWeighted(1), capacity: semaphore.NewWeighted(limiterCapacity), limit: maxConcurrentUploads}
}

// runUpload calls upload, which sends length bytes, in order of arrival and within the limit.
func (l *uploadLimiter) runUpload(ctx context.Context, length int64, upload func() error) error {
	share, err := l.acquireShare(ctx)
	if err != nil {
		return err
	}
	defer l.capacity.Release(share)
	l.mutex.Lock()
	l.activeCount++
	initialCount, startTime := l.activeCount, time.Now()
	l.mutex.Unlock()
	err = upload()
	pageDuration := time.Since(startTime) / time.Duration(1+length/segment.PageBytes)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if pageDuration > recordTimeout {
		// This many uploads would have taken half of recordTimeout.
		sustainableCount := float64(max(initialCount, l.activeCount)) * recordTimeout.Seconds() / 2 / pageDuration.Seconds()
		l.limit = max(1, min(l.limit, sustainableCount))
	} else if err == nil {
		l.limit = min(l.limit+limitIncrement, maxConcurrentUploads)
	}
	l.activeCount--
	return err
}

func (l *uploadLimiter) acquireShare(ctx context.Context) (share int64, _ error) {
	if err := l.queue.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer l.queue.Release(1)
	l.mutex.Lock()
	share = limiterCapacity / int64(l.limit)
	l.mutex.Unlock()
	return share, l.capacity.Acquire(ctx, share)
}
