package history

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"navarretrust.example/tilelog/internal/testkit/history/stream"
)

var spillFormat = stream.Format{Name: "spill", Version: 1}

// spill partitions items into temporary files, so that only a few partitions at a
// time have to fit in memory. It is safe for concurrent use, except for close.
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

func (s *spill[Item]) addItem(partition int64, item Item) error {
	writer, err := s.openWriter(partition)
	if err != nil {
		return err
	}
	return writer.Write(item)
}

func (s *spill[Item]) openWriter(partition int64) (*stream.Writer[Item], error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writers[partition] == nil {
		writer, err := stream.Create[Item](s.getPath(partition), spillFormat, partition)
		if err != nil {
			return nil, err
		}
		s.writers[partition] = writer
	}
	return s.writers[partition], nil
}

// getFirstPartition requires that a partition has items.
func (s *spill[Item]) getFirstPartition() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Min(slices.Collect(maps.Keys(s.writers)))
}

// drainPartition visits a partition's items and deletes it.
func (s *spill[Item]) drainPartition(partition int64, visit func(*Item)) error {
	s.mutex.Lock()
	writer := s.writers[partition]
	delete(s.writers, partition)
	s.mutex.Unlock()
	if writer == nil {
		return nil
	}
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
