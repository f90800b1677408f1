package history

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"navarretrust.example/tilelog/internal/testkit/history/stream"
)

var spillFormat = stream.Format{Name: "spill", Version: 1}

// spill partitions items into temporary files, so that only one partition at a
// time has to fit in memory.
type spill[Item any] struct {
	pathPrefix string
	mutex      sync.Mutex
	writers    map[int64]*stream.Writer[Item]
}

func newSpill[Item any](pathPrefix string) *spill[Item] {
	return &spill[Item]{pathPrefix: pathPrefix, writers: make(map[int64]*stream.Writer[Item])}
}

func (s *spill[Item]) getPath(partition int64) string {
	return fmt.Sprintf("%s-%d", s.pathPrefix, partition)
}

// addItem is safe for concurrent use with itself.
func (s *spill[Item]) addItem(partition int64, item Item) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writers[partition] == nil {
		writer, err := stream.Create[Item](s.getPath(partition), spillFormat, partition)
		if err != nil {
			return err
		}
		s.writers[partition] = writer
	}
	return s.writers[partition].Write(item)
}

// drainPartition visits a partition's items and deletes it.
func (s *spill[Item]) drainPartition(partition int64, visit func(*Item)) error {
	writer := s.writers[partition]
	if writer == nil {
		return nil
	}
	delete(s.writers, partition)
	if err := writer.Close(); err != nil {
		return err
	}
	reader, err := stream.Open[Item](s.getPath(partition), spillFormat, new(int64))
	if err != nil {
		return err
	}
	defer reader.Close()
	return errors.Join(reader.ForEach(func(item *Item) error {
		visit(item)
		return nil
	}), os.Remove(s.getPath(partition)))
}

// close discards the partitions that were not drained.
func (s *spill[Item]) close() {
	for _, writer := range s.writers {
		_ = writer.Close()
	}
}
