package replica

import (
	"iter"
	"slices"
)

// pagedList is a slice that never moves its elements. All members would regrow a
// plain slice in the same append, which stalls that commit for up to 40 ms.
// Copies share their pages, and only one of them may be appended to.
type pagedList[Element any] struct {
	pageLength, length int
	pages              [][]Element
}

func (l *pagedList[Element]) get(index int) *Element {
	return &l.pages[index/l.pageLength][index%l.pageLength]
}

// iterate yields the elements [start, end).
func (l *pagedList[Element]) iterate(start, end int) iter.Seq[*Element] {
	return func(yield func(*Element) bool) {
		for index := start; index < end; index++ {
			if !yield(l.get(index)) {
				return
			}
		}
	}
}

// slicePage returns the first length elements of a page.
func (l *pagedList[Element]) slicePage(pageIndex, length int) []Element {
	if length == 0 {
		return nil
	}
	return l.pages[pageIndex][:length]
}

func (l *pagedList[Element]) append(element Element) {
	if l.length%l.pageLength == 0 {
		l.pages = append(l.pages, make([]Element, l.pageLength))
	}
	*l.get(l.length) = element
	l.length++
}

// truncate returns the first length elements, as a list whose appends do not affect l.
func (l *pagedList[Element]) truncate(length int) pagedList[Element] {
	pages := slices.Clip(l.pages[:length/l.pageLength])
	if length%l.pageLength != 0 {
		pages = append(pages, slices.Clone(l.pages[len(pages)]))
	}
	return pagedList[Element]{l.pageLength, length, pages}
}

// dropPages returns the list without its first pageCount pages, which must be full.
func (l *pagedList[Element]) dropPages(pageCount int) pagedList[Element] {
	return pagedList[Element]{l.pageLength, l.length - pageCount*l.pageLength, slices.Clone(l.pages[pageCount:])}
}
