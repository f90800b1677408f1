package block

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// groupBytes is the uncompressed length of the blocks that Scan holds at once.
	groupBytes = 2 << 20
	// bytesPerWorker is work of about 300 µs, which is worth waking another thread.
	bytesPerWorker = 512 << 10
)

// Fields selects what Scan computes.
type Fields uint8

// Each selects the field of Content with its name.
const (
	Hashes Fields = 1 << iota
	Keys
	Fingerprints
)

// Content describes the entries of one block.
type Content struct {
	Block   Block
	Entries []byte
	Leaves  []ct.Leaf
	// Hashes and Keys have one element per leaf.
	Hashes []ct.Hash
	Keys   []ct.DedupKey
	// Fingerprints lists each issuer at least once.
	Fingerprints []ct.Fingerprint

	err error
}

// Parse sets c.Entries, and computes c.Leaves and fields from them. It reuses the slices of c.
func (c *Content) Parse(entries []byte, fields Fields) error {
	c.Entries, c.Leaves, c.Hashes, c.Keys, c.Fingerprints = entries, c.Leaves[:0], c.Hashes[:0], c.Keys[:0], c.Fingerprints[:0]
	for len(entries) > 0 {
		leaf, rest, err := ct.CutLeaf(entries)
		if err != nil {
			return fmt.Errorf("entry %d: %w", len(c.Leaves), err)
		}
		c.Leaves, entries = append(c.Leaves, leaf), rest
		if fields&Fingerprints != 0 {
			c.addFingerprints(leaf)
		}
	}
	if fields&Hashes != 0 {
		c.Hashes = slices.Grow(c.Hashes, len(c.Leaves))[:len(c.Leaves)]
	}
	if fields&Keys != 0 {
		c.Keys = slices.Grow(c.Keys, len(c.Leaves))[:len(c.Leaves)]
	}
	ct.HashLeaves(c.Leaves, c.Hashes, c.Keys)
	return nil
}

func (c *Content) addFingerprints(leaf ct.Leaf) {
	const maxComparisonCount = 32
	for fingerprint := range leaf.Fingerprints() {
		if !slices.Contains(c.Fingerprints[max(0, len(c.Fingerprints)-maxComparisonCount):], fingerprint) {
			c.Fingerprints = append(c.Fingerprints, fingerprint)
		}
	}
}

// scanner holds the buffers of Scan.
type scanner struct {
	buffer []byte
	group  []Content
	// ends[i] is the end in buffer of the entries of group[i].
	ends []int
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// Scan calls visit for each of a concatenation of blocks, in order, until the first error. The
// argument is valid only during the call. Many blocks are decompressed and hashed in parallel.
func Scan(blocks []byte, fields Fields, visit func(*Content) error) error {
	s := scanners.Get().(*scanner)
	defer scanners.Put(s)
	for len(blocks) > 0 {
		var err error
		if blocks, err = s.cutGroup(blocks); err != nil {
			return err
		}
		runTasks(len(s.group), len(s.buffer)/bytesPerWorker, func(i int) {
			c := &s.group[i]
			if c.err = c.Block.decompress(c.Entries); c.err == nil {
				c.err = c.Parse(c.Entries, fields)
			}
		})
		for i := range s.group {
			if err = s.group[i].err; err == nil {
				err = visit(&s.group[i])
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// cutGroup sets s.group to the first blocks, each with its part of s.buffer, and returns the others.
func (s *scanner) cutGroup(blocks []byte) (rest []byte, _ error) {
	s.group, s.ends = s.group[:0], s.ends[:0]
	totalLength := 0
	for len(blocks) > 0 && totalLength < groupBytes {
		first, rest, err := Cut(blocks)
		if err != nil {
			return nil, err
		}
		length, err := first.readLength()
		if err != nil {
			return nil, err
		}
		totalLength += length
		s.group, s.ends = slices.Grow(s.group, 1)[:len(s.group)+1], append(s.ends, totalLength)
		s.group[len(s.group)-1].Block, blocks = first, rest
	}
	s.buffer = slices.Grow(s.buffer[:0], totalLength)[:totalLength]
	start := 0
	for i, end := range s.ends {
		s.group[i].Entries, start = s.buffer[start:end], end
	}
	return blocks, nil
}

// runTasks calls run for each index below taskCount, on the caller's goroutine and up to workerCount-1
// others. It never waits for a goroutine to be scheduled, which takes long while all processors are busy.
func runTasks(taskCount, workerCount int, run func(index int)) {
	if workerCount <= 1 {
		for index := range taskCount {
			run(index)
		}
		return
	}
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	runRemainingTasks := func() {
		for count := startedCount.Add(1); count <= int64(taskCount); count = startedCount.Add(1) {
			run(int(count - 1))
			unfinished.Done()
		}
	}
	for range min(workerCount, runtime.GOMAXPROCS(0)) - 1 {
		go runRemainingTasks()
	}
	runRemainingTasks()
	unfinished.Wait()
}
