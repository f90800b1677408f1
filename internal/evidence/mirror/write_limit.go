package mirror

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"navarretrust.example/tilelog/internal/base/wait"
)

// keyWriteInterval is what a service that limits the writes of each key requires between two of them.
const keyWriteInterval = time.Second

func isWriteLimitError(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode == http.StatusTooManyRequests
}

// noteWriteLimit records whether err shows such a service. The probe of conditional writes exceeds the limit, so a node knows it from its start.
func (b *Bucket) noteWriteLimit(err error) {
	if isWriteLimitError(err) {
		b.limitsWrites.Store(true)
	}
}

// waitForWriteLimit returns once the service accepts another write of objectPath. The last one may have
// arrived at any time before its response, so the interval begins there. Other services are not waited for,
// because that would lengthen the time in which a rollback goes unnoticed.
func (s *Shard) waitForWriteLimit(ctx context.Context, objectPath string) {
	stored, _ := s.writeEndTimes.Load(objectPath)
	if endTime, wasWritten := stored.(time.Time); wasWritten && s.bucket.limitsWrites.Load() {
		wait.Sleep(ctx, time.Until(endTime.Add(keyWriteInterval)))
	}
}
