package load

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/testkit/history"
)

func TestMonitorRepeatsNoDownloadBeforeRetryAfter(t *testing.T) {
	t.Parallel()
	for name, retryAfter := range map[string]string{"seconds": "1", "date": "Sun, 06 Nov 1994 08:49:31 GMT"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, requestTimes := newFixture(t), make(chan time.Time, 2)
			f.addEndpoint(func(writer http.ResponseWriter, request *http.Request) {
				if requestTimes <- time.Now(); len(requestTimes) == 1 {
					writer.Header().Set("Date", "Sun, 06 Nov 1994 08:49:30 GMT")
					serveStatus(http.StatusTooManyRequests, retryAfter)(writer, request)
				}
			})
			r, err := newRun(f.options)
			require.NoError(t, err)
			r.start = time.Now()
			r.readClient = r.newClient(t.Context(), 0)
			r.newReader(readerTailing, 0, 0).readTile(t.Context(), tlog.Tile{H: history.TileHeight, L: 1, W: 1})
			require.Len(t, requestTimes, 2)
			first, second := <-requestTimes, <-requestTimes
			require.GreaterOrEqual(t, second.Sub(first), time.Second)
		})
	}
}
