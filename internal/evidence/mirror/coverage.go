package mirror

import (
	"sync"

	"navarretrust.example/tilelog/internal/format/ct"
)

// coverage is what this process knows about the bucket's tiles. It is safe for concurrent use.
type coverage struct {
	mutex sync.Mutex
	// size is that of the last tree that was uploaded, or found in the bucket.
	size ct.TreeSize
	// isKnown is false until this process's term has read the bucket.
	isKnown bool
	// incompleteGroups has the first tile of each group in which RepairTiles has found, and not yet replaced, a missing tile.
	incompleteGroups map[ct.Tile]bool
}

func (c *coverage) setSize(size ct.TreeSize) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.size, c.isKnown = size, true
}

func (c *coverage) forgetSize() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.size, c.isKnown = 0, false
}

func (c *coverage) setGroupIncomplete(firstTile ct.Tile, isIncomplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isIncomplete {
		delete(c.incompleteGroups, firstTile)
		return
	}
	if c.incompleteGroups == nil {
		c.incompleteGroups = map[ct.Tile]bool{}
	}
	c.incompleteGroups[firstTile] = true
}

// GetMirroredSize implements machine.Environment.GetMirroredSize. It may overlap with any call.
func (s *Shard) GetMirroredSize() (_ ct.TreeSize, isKnown bool) {
	s.coverage.mutex.Lock()
	defer s.coverage.mutex.Unlock()
	if len(s.coverage.incompleteGroups) > 0 {
		return 0, s.coverage.isKnown
	}
	return s.coverage.size, s.coverage.isKnown
}
