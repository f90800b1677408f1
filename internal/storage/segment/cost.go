package segment

import (
	"encoding/binary"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/format/ct"
)

// EstimatePageCost returns the scheduler's entry count for an uncompressed page of a data tile.
func EstimatePageCost(page []byte) int { return min(ct.TileWidth, scheduler.ConvertBytes(len(page))) }

// FileCost gives the scheduler's entry count for the consecutive chunks of one file. Their sum
// is at most ct.SegmentSize, so a floor in entries holds for entries of any size.
type FileCost struct{ fileSize int64 }

// EstimateChunkCost takes the file's size from the first chunk. That is unverified, and affects only the pace.
func (c *FileCost) EstimateChunkCost(chunk []byte) int {
	if c.fileSize == 0 {
		c.fileSize = int64(headerSize)
		for offset := tableOffset; offset < tableOffset+blockCount*8 && len(chunk) >= headerSize; offset += 8 {
			c.fileSize += int64(binary.BigEndian.Uint32(chunk[offset:]))
		}
	}
	return int(min(int64(scheduler.ConvertBytes(len(chunk))), int64(len(chunk))*ct.SegmentSize/c.fileSize))
}
