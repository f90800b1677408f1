//go:build !purego

package multihash

import "golang.org/x/sys/cpu"

// GODEBUG=cpu.avx512f=off disables the lanes.
var hasLanes = cpu.X86.HasAVX512 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
