package segment

import (
	"context"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// maxPrefetchedTiles yield about 40,000 entries/s from a bucket whose slowest requests take 400 ms.
	maxPrefetchedTiles = 64
	// prefetchBytes lowers that number for large tiles.
	prefetchBytes = 4 * PageBytes
)

// PrefetchDataTiles returns a function like openTile, which must be called for the segment's data tiles in
// order. It reads the first pages of later tiles in the background, until ctx ends.
func (id ID) PrefetchDataTiles(ctx context.Context, openTile func(ct.Tile) paged.Reader) func(ct.Tile) paged.Reader {
	var pending []chan paged.Reader
	startedCount, lastPageBytes := 0, PageBytes/4
	startRead := func(result chan<- paged.Reader, readPage paged.Reader) {
		if page, isLast, err := readPage(ctx); err == nil {
			result <- paged.Prepend(page, isLast, readPage)
		} else {
			result <- func(context.Context) ([]byte, bool, error) { return nil, false, err }
		}
	}
	return func(ct.Tile) paged.Reader {
		for ; startedCount < tileCount && len(pending) < min(maxPrefetchedTiles, prefetchBytes/lastPageBytes); startedCount++ {
			pending = append(pending, make(chan paged.Reader, 1))
			go startRead(pending[len(pending)-1], openTile(id.GetDataTile(startedCount)))
		}
		readPage := <-pending[0]
		pending = pending[1:]
		page, isLast, err := readPage(ctx)
		if err != nil {
			return readPage
		}
		lastPageBytes = min(max(1, len(page)), PageBytes)
		return paged.Prepend(page, isLast, readPage)
	}
}
