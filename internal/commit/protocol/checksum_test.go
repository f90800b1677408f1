package protocol

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRewindInvertsExtend(t *testing.T) {
	t.Parallel()
	random := rand.NewChaCha8([32]byte{})
	for _, byteCount := range []int{0, 1, 2, 3, 4, 255, 4096, 1<<20 + 1} {
		earlier, entries := Checksum(random.Uint64()), make([]byte, byteCount)
		_, _ = random.Read(entries)
		require.Equal(t, earlier, earlier.Extend(entries).Rewind(Checksum(0).Extend(entries), byteCount), "%d bytes", byteCount)
	}
}
