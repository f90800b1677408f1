package stripe

import "slices"

// entryOverheadBytes makes an entry without fragments count against the limit.
const entryOverheadBytes = 16 << 10

// inbox holds fragments until an append uses them. Past maxBytes it drops the oldest code words.
type inbox struct {
	maxBytes, usedBytes int
	entries             map[codeWord]*inboxEntry
	// order has the keys of entries, oldest first.
	order []codeWord
}

type inboxEntry struct {
	// contents has an element for each index. It is nil once taken, so that late fragments are not kept.
	contents [][]byte
	count    int
}

func (b *inbox) addFragment(w codeWord, index int, content []byte) {
	entry := b.entries[w]
	if entry == nil {
		entry = &inboxEntry{contents: make([][]byte, w.totalCount)}
		b.entries[w], b.order = entry, append(b.order, w)
		b.usedBytes += entryOverheadBytes
	}
	if entry.contents != nil && entry.contents[index] == nil && entry.count < w.dataCount {
		entry.contents[index] = content
		entry.count++
		b.usedBytes += len(content)
	}
	for b.usedBytes > b.maxBytes {
		b.takeFragments(b.order[0])
		delete(b.entries, b.order[0])
		b.order, b.usedBytes = b.order[1:], b.usedBytes-entryOverheadBytes
	}
}

// isAwaited reports whether further fragments of w would help.
func (b *inbox) isAwaited(w codeWord) bool {
	entry := b.entries[w]
	return entry != nil && entry.contents != nil && entry.count < w.dataCount
}

func (b *inbox) isAnyAwaited(words []codeWord) bool { return slices.ContainsFunc(words, b.isAwaited) }

// takeFragments returns nil if w was taken or dropped.
func (b *inbox) takeFragments(w codeWord) (contents [][]byte) {
	if entry := b.entries[w]; entry != nil {
		contents, b.usedBytes = entry.contents, b.usedBytes-entry.count*w.getFragmentLength()
		*entry = inboxEntry{}
	}
	return contents
}
