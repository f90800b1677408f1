package storagepb

import (
	"slices"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// MaxChunkBytes bounds each message of a file transfer.
const MaxChunkBytes = 1 << 20

// ChunkWriter is an io.Writer that passes its input to a stream's send function,
// in chunks that fit a message.
type ChunkWriter func(chunk []byte) error

func (send ChunkWriter) Write(content []byte) (int, error) {
	sent := 0
	for chunk := range slices.Chunk(content, MaxChunkBytes) {
		if err := send(chunk); err != nil {
			return sent, err
		}
		sent += len(chunk)
	}
	return sent, nil
}

// chunkCodec saves two copies and an allocation of every received byte.
type chunkCodec struct {
	encoding.CodecV2
	buffer []byte
}

// NewChunkCodec returns the codec for one stream of Chunk responses. The content of each is valid until the next.
func NewChunkCodec() encoding.CodecV2 { return &chunkCodec{CodecV2: encoding.GetCodecV2(proto.Name)} }

// Unmarshal leaves a message that is not exactly one content field to the default codec.
func (c *chunkCodec) Unmarshal(encoded mem.BufferSlice, message any) error {
	const contentTag = 1<<3 | byte(protowire.BytesType)
	c.buffer = slices.Grow(c.buffer[:0], encoded.Len())[:encoded.Len()]
	encoded.CopyTo(c.buffer)
	if chunk, isChunk := message.(*Chunk); isChunk && len(c.buffer) > 0 && c.buffer[0] == contentTag {
		if content, length := protowire.ConsumeBytes(c.buffer[1:]); length == len(c.buffer)-1 {
			chunk.Content = content
			return nil
		}
	}
	return c.CodecV2.Unmarshal(encoded, message)
}
