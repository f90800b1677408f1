// Package paged reads content of any length one page at a time, in bounded memory.
package paged

import (
	"bytes"
	"context"
	"io"

	"navarretrust.example/tilelog/internal/base/cache"
)

// Reader returns the next page, which may be empty and must not be modified. It must not
// be called after the last page or an error. It holds only memory, so it needs no Close.
type Reader func(context.Context) (page []byte, isLast bool, err error)

// ReadAll concatenates the remaining pages.
func (readPage Reader) ReadAll(ctx context.Context) ([]byte, error) {
	var pages [][]byte
	for {
		page, isLast, err := readPage(ctx)
		switch pages = append(pages, page); {
		case err != nil:
			return nil, err
		case isLast && len(pages) == 1:
			return page, nil
		case isLast:
			return bytes.Join(pages, nil), nil
		}
	}
}

// Prepend undoes the call of rest that returned first and isOnlyPage.
func Prepend(first []byte, isOnlyPage bool, rest Reader) Reader {
	isStarted := false
	return func(ctx context.Context) (page []byte, isLast bool, err error) {
		if isStarted {
			return rest(ctx)
		}
		page, first, isStarted = first, nil, true
		return page, isOnlyPage, nil
	}
}

// LimitPages splits the pages that exceed maxBytes.
func (readPage Reader) LimitPages(maxBytes int) Reader {
	var rest []byte
	isExhausted := false
	return func(ctx context.Context) (page []byte, isLast bool, err error) {
		if page, rest = rest, nil; page == nil {
			if page, isExhausted, err = readPage(ctx); err != nil {
				return nil, false, err
			}
		}
		if len(page) > maxBytes {
			page, rest = page[:maxBytes], page[maxBytes:]
		}
		return page, isExhausted && rest == nil, nil
	}
}

// OpenCached returns a reader like those of open. Content of one page is loaded once and
// cached. For longer content, contents records nil, and each reader has its own source.
func OpenCached[K comparable](contents *cache.Cache[K, []byte], key K, open func() Reader) Reader {
	var source Reader
	return func(ctx context.Context) ([]byte, bool, error) {
		if source == nil {
			content, err := contents.Get(ctx, key, func() ([]byte, error) {
				page, isLast, err := open()(ctx)
				if !isLast {
					return nil, err
				}
				return page, err
			})
			if content != nil || err != nil {
				return content, true, err
			}
			source = open()
		}
		return source(ctx)
	}
}

// Stream is an io.Reader of pages.
type Stream struct {
	ReadPage Reader
	// Context is passed to ReadPage, and may be replaced between calls of Read.
	Context context.Context

	page   []byte
	isLast bool
}

func (s *Stream) Read(buffer []byte) (count int, err error) {
	for len(s.page) == 0 {
		if s.isLast {
			return 0, io.EOF
		}
		if s.page, s.isLast, err = s.ReadPage(s.Context); err != nil {
			return 0, err
		}
	}
	count = copy(buffer, s.page)
	s.page = s.page[count:]
	return count, nil
}
