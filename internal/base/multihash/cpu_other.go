//go:build !amd64 || purego

package multihash

var hasLanes = false

func compressBlocks(*[8][laneCount]uint32, *byte, *[laneCount]uint32, *[laneCount]uint32) uint16 {
	panic("compressBlocks requires hasLanes")
}
