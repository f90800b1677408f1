package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"

	"github.com/minio/minio-go/v7"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/archive"
)

// ReadDataTile implements archive.Bucket.
func (b *Bucket) ReadDataTile(ctx context.Context, shard ct.ShardName, tile ct.Tile, maxBytes int64) ([]byte, error) {
	key := path.Join(b.prefix, string(shard), tile.Path())
	var options minio.GetObjectOptions
	options.Set("Accept-Encoding", "gzip") // A service or a proxy may otherwise decompress the object.
	content, _, err := b.getObject(ctx, key, maxBytes, options)
	if _, isTooLong := errors.AsType[*http.MaxBytesError](err); isTooLong {
		return nil, fmt.Errorf("%w: %s/%s exceeds %d bytes", archive.ErrNoTile, b.name, key, maxBytes)
	}
	if err == nil && content == nil {
		return nil, fmt.Errorf("%w: %s/%s is absent", archive.ErrNoTile, b.name, key)
	}
	return content, err
}

// ReadSize implements archive.Bucket.
func (b *Bucket) ReadSize(ctx context.Context, log *ct.Log) (ct.TreeSize, error) {
	content, _, err := b.readObject(ctx, path.Join(b.prefix, string(log.Name), ct.CheckpointPath), maxObjectBytes)
	if err != nil || content == nil {
		return 0, err
	}
	checkpoint, err := log.VerifyCheckpoint(content)
	return checkpoint.Size, err
}
