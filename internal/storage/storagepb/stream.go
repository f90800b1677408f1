package storagepb

import "slices"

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
