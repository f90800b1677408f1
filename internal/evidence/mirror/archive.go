package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"

	"github.com/minio/minio-go/v7"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/archive"
)

// segmentHeaders forbid caching, because a damaged object is replaced.
var segmentHeaders = minio.PutObjectOptions{ContentType: "application/octet-stream", CacheControl: "no-store"}

// ReadRange implements archive.Bucket.
func (b *Bucket) ReadRange(ctx context.Context, shard ct.ShardName, objectPath string, offset, maxLength int64, use func(io.Reader, int64) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	key := path.Join(b.prefix, string(shard), objectPath)
	var options minio.GetObjectOptions
	options.Set("Accept-Encoding", "gzip") // A service or a proxy may otherwise decompress the object.
	if err := options.SetRange(offset, offset+maxLength-1); err != nil {
		return err
	}
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, key, options)
	switch response, _ := errors.AsType[minio.ErrorResponse](err); {
	case response.Code == minio.NoSuchKey && response.XMLName.Local != "":
		return fmt.Errorf("%w: %s/%s", archive.ErrNoObject, b.name, key)
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return use(http.NoBody, 0)
	case err != nil:
		return b.wrapError("GET", key, err)
	}
	defer body.Close()
	if info.Size < 0 || info.Size > maxLength {
		return b.wrapError("GET", key, fmt.Errorf("the response has Content-Length %d for a range of %d bytes", info.Size, maxLength))
	}
	return use(body, info.Size)
}

// WriteObject implements archive.Bucket.
func (b *Bucket) WriteObject(ctx context.Context, shard ct.ShardName, objectPath string, content []byte) error {
	return b.writeImmutableObject(ctx, path.Join(b.prefix, string(shard), objectPath), content, segmentHeaders)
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
