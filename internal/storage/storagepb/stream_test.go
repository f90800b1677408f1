package storagepb

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

func FuzzChunkCodecEqualsTheDefault(f *testing.F) {
	for _, seed := range []string{"", "\x0a", "\x0a\x03abc", "\x0a\x04abc", "\x0a\x01a\x0a\x01b", "\x0a\x01a\x10\x01"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var expected, actual Chunk
		middle := len(encoded) / 2
		err := NewChunkCodec().Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded[:middle]), mem.SliceBuffer(encoded[middle:])}, &actual)
		require.Equal(t, proto.Unmarshal(encoded, &expected) == nil, err == nil)
		require.True(t, bytes.Equal(expected.GetContent(), actual.GetContent()))
	})
}
