package mirror

import (
	"context"

	"github.com/minio/minio-go/v7"

	"navarretrust.example/tilelog/internal/format/metadata"
)

// WriteMetadata replaces the shard's metadata.LogPath, from which an archive takes the key and the origin.
func (s *Shard) WriteMetadata(ctx context.Context, content []byte) error {
	headers := minio.PutObjectOptions{ContentType: "application/json", CacheControl: mutableHeaders.CacheControl}
	_, err := s.bucket.writeObject(ctx, s.formatKey(metadata.LogPath), content, headers)
	return err
}
