package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferHasLittleUnusedCapacity(t *testing.T) {
	for _, length := range []int{0, 1, minBufferBytes, minBufferBytes + 1, 100_000, 128 << 10, 128<<10 + 1, PageBytes, PageBytes + 1} {
		ReleaseBuffer(make([]byte, length+1)) // A buffer of another capacity is not reused.
		buffer := TakeBuffer(length)
		require.Len(t, buffer, length)
		require.LessOrEqual(t, cap(buffer), max(minBufferBytes, length+length/4))
		require.Equal(t, length <= PageBytes, pageBuffers[cap(buffer)] != nil, "length %d", length)
		ReleaseBuffer(buffer)
	}
}
