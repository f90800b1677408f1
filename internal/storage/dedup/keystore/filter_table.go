package keystore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync/atomic"

	"navarretrust.example/tilelog/internal/format/ct"
)

// A filter table, <partition>-0-<end>.filters, is a copy of the buckets of the runs that covered [0, end) when it was
// written. It has a column for each such run and a row for each of equal key ranges, so one read yields every bucket of a key:
//
//	file = column count (8) || end of each column's run (8 each) || padding to a page || row*
//	row  = for each column, the buckets that overlap the row's keys, padded to the column's width || padding to a page
//
// A bucket's checksum binds it to its run and index, so it also verifies the header and the position.
// A column depends only on the log, and stays true when its run is merged. See journal/index-filter-table.md.
const (
	filterTableSuffix = ".filters"
	pageLength        = 4096
	// A column repeats or pads 1.5 buckets in each row, so with 8 buckets a table exceeds its runs' buckets by at most 23%.
	columnsPerPage = pageLength / (8 * bucketLength)
	// maxColumnCount only bounds the header that is read from a damaged file.
	maxColumnCount = 1 << 16
)

// filterTable is an immutable filter table file.
type filterTable struct {
	storedFile
	tableLayout
	// isDamaged makes lookups use the runs' own buckets until the table is written again.
	isDamaged atomic.Bool
}

type tableLayout struct {
	columns                 []column
	rowCount                int64
	headerLength, rowLength int
}

type column struct {
	runID
	seed uint32
	// offset is the position of the column's first bucket in a row.
	offset int
}

func getTableName(partition Partition, end ct.TreeSize) string {
	return fmt.Sprintf("%x-0-%d%s", partition, end, filterTableSuffix)
}

// getEnd returns the tree size that t covers, which is 0 if t is nil.
func (t *filterTable) getEnd() ct.TreeSize {
	if t == nil {
		return 0
	}
	return t.columns[len(t.columns)-1].end
}

// computeLayout returns the layout with the fewest rows for ids, which are consecutive from entry 0.
func computeLayout(logID ct.LogID, ids []runID) tableLayout {
	layout := tableLayout{headerLength: (8*len(ids)/pageLength + 1) * pageLength, rowLength: ((len(ids)-1)/columnsPerPage + 1) * pageLength}
	// A row's keys overlap at most one bucket more than the mean, rounded up.
	getWidth := func(id runID, rowCount int64) int64 { return ((id.countBuckets()-1)/rowCount + 2) * bucketLength }
	layout.rowCount = 1 + int64(sort.Search(ct.MaxTreeSize/entriesPerBucket, func(i int) bool {
		var length int64
		for _, id := range ids {
			length += getWidth(id, int64(i)+1)
		}
		return length <= int64(layout.rowLength)
	}))
	offset := 0
	for _, id := range ids {
		layout.columns = append(layout.columns, column{runID: id, seed: id.computeSeed(logID), offset: offset})
		offset += int(getWidth(id, layout.rowCount))
	}
	return layout
}

// getBucketRange returns the buckets of c that overlap the keys of row.
func (l *tableLayout) getBucketRange(c *column, row int64) (start, end int64) {
	return row * c.countBuckets() / l.rowCount, ((row+1)*c.countBuckets()-1)/l.rowCount + 1
}

// writeTable copies the buckets of runs, one for each column. Lookups verify them.
func (l *tableLayout) writeTable(output io.Writer, runs []*run) error {
	header, readers := binary.BigEndian.AppendUint64(make([]byte, 0, l.headerLength), uint64(len(runs))), make([]*bufio.Reader, len(runs))
	for i, r := range runs {
		header = binary.BigEndian.AppendUint64(header, uint64(r.end))
		readers[i] = r.newReader(0, r.countBuckets()*bucketLength, max(getReadBufferBytes(len(runs)), l.rowLength))
	}
	writer := bufio.NewWriterSize(output, writeBufferBytes)
	_, err := writer.Write(header[:l.headerLength])
	content, positions := make([]byte, l.rowLength), make([]int64, len(runs))
	for row := int64(0); row < l.rowCount && err == nil; row++ {
		clear(content)
		for i, reader := range readers {
			start, end := l.getBucketRange(&l.columns[i], row)
			_, discardErr := reader.Discard(int(start-positions[i]) * bucketLength)
			buckets, err := reader.Peek(int(end-start) * bucketLength)
			if err := errors.Join(discardErr, err); err != nil {
				return fmt.Errorf("read bucket %d of %s: %w", start, runs[i].runID, err)
			}
			positions[i] = start
			copy(content[l.columns[i].offset:], buckets)
		}
		_, err = writer.Write(content)
	}
	return writer.Flush() // It returns the error of any Write.
}

// loadFilterTable reads the header of the table that covers id.
func (s *Store) loadFilterTable(id runID) (*filterTable, error) {
	t := &filterTable{storedFile: storedFile{options: &s.options, path: s.getPath(getTableName(id.partition, id.end))}}
	ids, err := parseTableHeader(bufio.NewReader(io.NewSectionReader(t, 0, 8+8*maxColumnCount)), id)
	if err != nil {
		return nil, err
	}
	t.tableLayout = computeLayout(s.options.LogID, ids)
	return t, nil
}

// parseTableHeader returns runs that cover exactly the range of table.
func parseTableHeader(header io.Reader, table runID) (ids []runID, _ error) {
	var columnCount uint64
	if err := binary.Read(header, binary.BigEndian, &columnCount); err != nil {
		return nil, err
	}
	id := runID{partition: table.partition}
	for range min(columnCount, maxColumnCount) {
		id.start = id.end
		if err := binary.Read(header, binary.BigEndian, &id.end); err != nil {
			return nil, err
		} else if id.end <= id.start {
			return nil, fmt.Errorf("column %d of a filter table has the range [%d, %d)", len(ids), id.start, id.end)
		}
		ids = append(ids, id)
	}
	if id.end != table.end || len(ids) == 0 {
		return nil, fmt.Errorf("the columns of a filter table end at %d, expected %d", id.end, table.end)
	}
	return ids, nil
}

// candidate is a column whose filter may contain a key, with the key's verified bucket.
type candidate struct {
	runID
	bucket *bucket
}

// findCandidates reads one row, and sets buffers.candidates in log order.
func (t *filterTable) findCandidates(key *ct.DedupKey, buffers *searchBuffers, read readFunc) error {
	row := scaleKey(key, t.rowCount)
	buffers.row, buffers.candidates = slices.Grow(buffers.row[:0], t.rowLength)[:t.rowLength], buffers.candidates[:0]
	if err := read(&t.storedFile, buffers.row, int64(t.headerLength)+row*int64(t.rowLength)); err != nil {
		return err
	}
	for i := range t.columns {
		c := &t.columns[i]
		start, _ := t.getBucketRange(c, row)
		index := c.findBucket(key)
		b := (*bucket)(buffers.row[c.offset+int(index-start)*bucketLength:])
		if !b.isIntact(c.seed + uint32(index)) {
			return fmt.Errorf("checksum mismatch in the filter table's copy of bucket %d of %s", index, c.runID)
		} else if b.mayContain(key) {
			buffers.candidates = append(buffers.candidates, candidate{runID: c.runID, bucket: b})
		}
	}
	return nil
}
