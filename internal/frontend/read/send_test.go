package read

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/storage/segment"
)

// recordingSocket is a DeferredWriter and its Socket. It counts the writes that would reach the kernel.
type recordingSocket struct {
	http.ResponseWriter
	body        io.ReadCloser
	sent, batch []byte
	writeCount  int
}

func (s *recordingSocket) GetSocket() Socket                   { return s }
func (s *recordingSocket) DeferBody(body io.ReadCloser, _ int) { s.body = body }
func (*recordingSocket) ObserveProgress()                      {}
func (s *recordingSocket) StartBatch(buffer []byte)            { s.batch = buffer[:0] }

func (s *recordingSocket) SendBatch() error {
	batch := s.batch
	s.batch = nil
	_, err := s.Write(batch)
	return err
}

func (s *recordingSocket) Write(content []byte) (int, error) {
	if s.batch != nil {
		s.batch = append(s.batch, content...)
	} else {
		s.sent, s.writeCount = append(s.sent, content...), s.writeCount+1
	}
	return len(content), nil
}

func TestExtentIsSentCompletely(t *testing.T) {
	const rangeStart = 77
	class, content := newBudgets(nil, 0).recent, make([]byte, segment.PageBytes)
	_, _ = rand.Read(content)
	for batchMemory, partBytes := range map[int64]int{batchMemoryBytes: maxBatchBytes, 0: chunkBytes} {
		handler := &Handler{batchMemory: semaphore.NewWeighted(batchMemory)}
		for _, length := range []int{8192, chunkBytes + 1, 170_000, maxBatchBytes + 1, segment.PageBytes - rangeStart} {
			require.True(t, class.memory.TryAcquire(budgetBytes), "memory is still reserved")
			body := &download{resource: resource{budget: class}, handler: handler, position: position{reservedBytes: budgetBytes}}
			body.setPage(segment.NewExtent(content[:rangeStart+length], false), true)
			body.pageOffset = rangeStart
			socket := &recordingSocket{ResponseWriter: httptest.NewRecorder()}
			sendDownload(socket, &transfer{download: body, sentBytes: prometheus.NewCounter(prometheus.CounterOpts{Name: "sent"})})
			_, err := io.Copy(socket, socket.body)
			require.NoError(t, err)
			require.NoError(t, socket.body.Close())
			require.True(t, bytes.Equal(content[rangeStart:][:length], socket.sent), "the response of %d bytes differs", length)
			require.Equal(t, (length+partBytes-1)/partBytes, socket.writeCount, "length %d", length)
		}
		require.True(t, class.memory.TryAcquire(budgetBytes) && handler.batchMemory.TryAcquire(batchMemory), "memory is still reserved")
		class.memory.Release(budgetBytes)
	}
}
