package read

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// idleTimeout is how long a download keeps memory that others wait for while its client
// reads nothing. It applies to each page produced so far, since resuming repeats them all.
const idleTimeout = 500 * time.Millisecond

var errBodyChanged = errors.New("the response body differs from the part that was sent")

// download is the unsent part of a response body. It holds one page at a time, within its
// budget's memory. If its client stalls while other requests wait for that memory, it is
// suspended: it releases everything, and produces the body again if the client continues.
// So neither a stalled client nor a new request aborts a response.
type download struct {
	resource
	query   query
	handler *Handler
	// selected is set before the first byte is sent.
	selected selection

	// mutex is never held while the client is waited for.
	mutex sync.Mutex
	// position is zero while the download is suspended.
	position
	// resumeAt is the part of the body that was sent before the suspension.
	resumeAt  prefix
	lastRead  time.Time
	idleTimer *time.Timer
}

type position struct {
	reservedBytes int64
	readPage      paged.Reader
	pageCount     int
	// earlierPages precede page, of which pageOffset bytes are consumed.
	earlierPages prefix
	page         segment.Extent
	pageOffset   int
	isLastPage   bool
}

type prefix struct {
	length   int
	checksum uint32
}

func (p prefix) extend(content []byte) prefix {
	return prefix{p.length + len(content), crc32.Update(p.checksum, crc32.IEEETable, content)}
}

func (p *position) computeConsumedPrefix() prefix {
	return p.earlierPages.extend(p.page.Content[:p.pageOffset])
}

// loadFirstPage waits for the budget, and then for at most timeout. The wait for the budget
// does not count: under overload, every request would get its slot too late to finish.
func (d *download) loadFirstPage(priority admission.Priority, timeout time.Duration) error {
	if err := d.budget.acquire(d.query, priority, d.entryCount, d.workingBytes); err != nil {
		return err
	}
	defer func() { d.budget.releaseSlot(len(d.page.Content)) }()
	d.reservedBytes = d.workingBytes
	if d.tile.Width > 0 {
		if tile, err := d.readUnsharedTile(timeout); err != nil {
			return err
		} else if tile.Content != nil {
			d.setPage(tile, true)
			return nil
		}
	}
	d.readPage = d.open()
	return d.loadPage(timeout)
}

// readUnsharedTile returns zero for a tile that must be read through the caches.
func (d *download) readUnsharedTile(timeout time.Duration) (segment.Extent, error) {
	if tile := d.handler.tiles.ReadCachedTile(d.query.shard, d.tile); tile.Content != nil {
		return tile, nil
	}
	return d.handler.tiles.ReadUnpopularTile(context.Background(), d.query.shard, d.tile, timeout)
}

func (d *download) loadPage(timeout time.Duration) error {
	// A disconnect must not free the budget while the work that it began continues.
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	content, isLast, err := d.readPage(ctx)
	switch {
	case err != nil:
	case isLast && d.pageCount == 0:
		d.setPage(segment.NewExtent(content, false), true)
	default:
		d.setPage(segment.Extent{Content: content}, isLast)
	}
	return err
}

func (d *download) setPage(page segment.Extent, isLast bool) {
	d.page, d.isLastPage, d.pageCount = page, isLast, d.pageCount+1
	if isLast {
		unusedBytes := max(0, d.reservedBytes-int64(cap(page.Content)))
		d.budget.memory.Release(unusedBytes)
		d.readPage, d.reservedBytes = nil, d.reservedBytes-unusedBytes
	}
}

// getEntityTag requires a whole first page. It returns "" unless that is an immutable response's only page.
func (d *download) getEntityTag() string {
	if d.isLastPage && d.pageCount == 1 && d.header.Get("Cache-Control") == immutable {
		return formatEntityTag(d.page)
	}
	return ""
}

// restrictPage leaves only the selected bytes to be read.
func (d *download) restrictPage() {
	if d.selected.entityTag != "" {
		d.page.Content, d.pageOffset = d.page.Content[:d.selected.end], d.selected.start
	}
}

// loadNextPage takes no slot, whose holder could be waiting for this download's memory.
func (d *download) loadNextPage() error {
	pause := d.budget.computePause(len(d.page.Content))
	d.earlierPages, d.page, d.pageOffset = d.earlierPages.extend(d.page.Content), segment.Extent{}, 0
	if !wait.Sleep(d.query.clientContext, pause) {
		return d.query.clientContext.Err()
	}
	if err := d.budget.waitForTurn(d.query, d.entryCount, maxResumeDelay); err != nil {
		return err
	}
	return d.loadPage(maxResumeDelay)
}

// Read copies, so that a blocked write retains no page.
func (d *download) Read(buffer []byte) (int, error) {
	return d.consume(func(content []byte) (int, error) { return copy(buffer, content), nil })
}

// consume passes the rest of a page to write, which must neither block nor retain it.
// It returns io.EOF with the last bytes.
func (d *download) consume(write func([]byte) (int, error)) (count int, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pageCount == 0 {
		if err := d.resume(); err != nil {
			return 0, err
		}
	}
	for d.pageOffset == len(d.page.Content) && !d.isLastPage {
		if err := d.loadNextPage(); err != nil {
			return 0, err
		}
	}
	if count, err = write(d.page.Content[d.pageOffset:]); err != nil {
		return count, err
	}
	d.pageOffset, d.lastRead = d.pageOffset+count, time.Now()
	if d.pageOffset == len(d.page.Content) && d.isLastPage {
		d.releaseMemory()
		return count, io.EOF
	}
	return count, nil
}

// startIdleTimer makes later calls require the mutex.
func (d *download) startIdleTimer() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastRead, d.idleTimer = time.Now(), time.AfterFunc(idleTimeout, d.suspendIfIdle)
}

func (d *download) suspendIfIdle() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.pageCount == 0:
	case d.budget.memoryWaiterCount.Load() == 0 || time.Since(d.lastRead) < time.Duration(d.pageCount)*idleTimeout:
		d.idleTimer.Reset(idleTimeout / 4)
	default:
		d.resumeAt = d.computeConsumedPrefix()
		d.releaseMemory()
		d.handler.suspensions.Inc()
	}
}

func (d *download) resume() error {
	err := d.loadFirstPage(resumedPriority, maxResumeDelay)
	if err == nil && d.getEntityTag() != d.selected.entityTag {
		return errBodyChanged
	}
	if err == nil {
		d.restrictPage()
	}
	for err == nil && !d.isLastPage && d.earlierPages.length+len(d.page.Content) < d.resumeAt.length {
		err = d.loadNextPage()
	}
	if err != nil {
		return err
	}
	d.pageOffset = min(d.resumeAt.length-d.earlierPages.length, len(d.page.Content))
	if d.computeConsumedPrefix() != d.resumeAt {
		return errBodyChanged // Another release has compressed the tile.
	}
	d.idleTimer.Reset(idleTimeout)
	return nil
}

func (d *download) releaseMemory() {
	if d.reservedBytes > 0 {
		d.budget.memory.Release(d.reservedBytes)
	}
	d.page.Release()
	d.position = position{}
}

// Close is idempotent.
func (d *download) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.idleTimer != nil {
		d.idleTimer.Stop()
	}
	d.releaseMemory()
	return nil
}
