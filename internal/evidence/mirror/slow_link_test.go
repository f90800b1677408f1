package mirror

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// slowLink delays each request by latency, and divides bytesPerSecond among the concurrent ones.
type slowLink struct {
	handler        http.Handler
	latency        time.Duration
	bytesPerSecond int64

	activeCount, sentBytes atomic.Int64
}

func (l *slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	const slicesPerSecond = 20
	l.activeCount.Add(1)
	defer l.activeCount.Add(-1)
	for remaining := request.ContentLength; remaining > 0 && wait.Sleep(request.Context(), time.Second/slicesPerSecond); {
		sent := min(remaining, l.bytesPerSecond/slicesPerSecond/l.activeCount.Load())
		l.sentBytes.Add(sent)
		remaining -= sent
	}
	if wait.Sleep(request.Context(), l.latency); request.Context().Err() != nil {
		return nil, request.Context().Err()
	}
	received, recorder := request.Clone(request.Context()), httptest.NewRecorder()
	if received.Body == nil {
		received.Body = http.NoBody
	}
	l.handler.ServeHTTP(recorder, received)
	return recorder.Result(), nil
}

// connectSlowLink replaces the bucket's sockets, so that synctest can advance the time.
func (f *fixture) connectSlowLink(latency time.Duration, bytesPerSecond int64) *slowLink {
	link := &slowLink{handler: f, latency: latency, bytesPerSecond: bytesPerSecond}
	var err error
	f.bucket.client, err = minio.New("s3.invalid", &minio.Options{Region: "test", Transport: link, MaxRetries: maxAttempts})
	require.NoError(f.t, err)
	return link
}

// retryUntilSuccess runs attempt as the publishers do: once a second, with attemptTimeout.
func retryUntilSuccess(t *testing.T, timeout, attemptTimeout time.Duration, attempt func(context.Context) error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(time.Second) {
		ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
		err := attempt(ctx)
		cancel()
		require.True(t, time.Now().Before(deadline), "no success within %v: %v", timeout, err)
		if err == nil {
			return
		}
	}
}

func TestHighLatencyMirrorGrantsClaimAndRecordsCheckpoint(t *testing.T) {
	for _, latency := range []time.Duration{900 * time.Millisecond, 1800 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			f := newFixture(t)
			f.connectSlowLink(latency, 1e9)
			checkpoint, generation := f.growLog(10), protocol.Generation{Number: 1}
			synctest.Test(t, func(t *testing.T) {
				uploader := f.newUploader()
				retryUntilSuccess(t, 30*time.Second, 4*time.Second, func(ctx context.Context) error { return uploader.ClaimGeneration(ctx, generation) })
				require.NoError(t, uploader.Publish(t.Context(), generation, checkpoint))
			})
			f.requireComplete(checkpoint)
		})
	}
}

func TestSlowLinkFillsMirror(t *testing.T) {
	f := newFixture(t)
	const entryCount, entryBytes, bytesPerSecond = 20_000, 600, 30_000
	link := f.connectSlowLink(20*time.Millisecond, bytesPerSecond)
	f.AppendRandomEntries(entryCount, entryBytes)
	checkpoint := f.growLog(entryCount + 1)
	synctest.Test(t, func(t *testing.T) {
		uploader := f.newUploader()
		retryUntilSuccess(t, 20*time.Minute, 5*time.Minute, func(ctx context.Context) error { return uploader.Publish(ctx, protocol.Generation{}, checkpoint) })
	})
	f.requireComplete(checkpoint)
	require.Less(t, link.sentBytes.Load(), int64(entryCount*entryBytes*3/2))
}
