package s3

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

func sendRequest(handler http.Handler, method, key, body string, header ...string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, "/bucket/shard/"+key, strings.NewReader(body)), httptest.NewRecorder()
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	handler.ServeHTTP(response, request)
	return response
}

func TestLatencyHasTheConfiguredQuantiles(t *testing.T) {
	require.Equal(t, 100*time.Millisecond, RemoteService.computeLatency(0))
	require.InDelta(t, 400*time.Millisecond, RemoteService.computeLatency(2.3263), float64(time.Millisecond))
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		sendRequest(NewProxy(new(MemoryServer), Conditions{MedianLatency: time.Second}), http.MethodPut, "checkpoint", "a")
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestProxyLimitsWritesAndCountsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy := NewProxy(new(MemoryServer), Conditions{LimitsWrites: true})
		require.Equal(t, http.StatusOK, sendRequest(proxy, http.MethodPut, "checkpoint", "a").Code)
		require.Equal(t, http.StatusOK, sendRequest(proxy, http.MethodPut, "tile/data/000", "bb").Code)
		time.Sleep(999 * time.Millisecond)
		require.Equal(t, http.StatusTooManyRequests, sendRequest(proxy, http.MethodPut, "checkpoint", "c").Code)
		time.Sleep(time.Millisecond)
		require.Equal(t, http.StatusOK, sendRequest(proxy, http.MethodPut, "checkpoint", "d").Code)
		proxy.SetDown(true)
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(proxy, http.MethodGet, "checkpoint", "").Code)
		proxy.SetDown(false)
		require.Equal(t, "d", sendRequest(proxy, http.MethodGet, "checkpoint", "").Body.String())
		require.Equal(t, Counts{{"PUT", "checkpoint"}: {3, 1, 3, 0}, {"PUT", "tile/data"}: {1, 0, 2, 0}, {"GET", "checkpoint"}: {2, 0, 0, 0}}, proxy.GetCounts())
		for _, tag := range []string{"a", "a", "b"} {
			sendRequest(proxy, http.MethodPut, "checkpoint", "e", "If-Match", tag)
		}
		require.EqualValues(t, 1, proxy.GetCounts().SumMethod(http.MethodPut).RepeatedRequests)
	})
}

func TestMemoryServerHonorsConditions(t *testing.T) {
	server := new(MemoryServer)
	require.Equal(t, http.StatusNotFound, sendRequest(server, http.MethodPut, "key", "a", "If-Match", `"0"`).Code)
	tag := sendRequest(server, http.MethodPut, "key", "a", "If-None-Match", "*").Header().Get("ETag")
	require.Equal(t, http.StatusPreconditionFailed, sendRequest(server, http.MethodPut, "key", "b", "If-None-Match", "*").Code)
	require.Equal(t, http.StatusOK, sendRequest(server, http.MethodPut, "key", "cde", "If-Match", tag).Code)
	require.Equal(t, http.StatusPreconditionFailed, sendRequest(server, http.MethodPut, "key", "f", "If-Match", tag).Code)
	require.Equal(t, "cd", sendRequest(server, http.MethodGet, "key", "", "Range", "bytes=0-1").Body.String())
}

func TestMemoryServerListsDiscardedTilesInPages(t *testing.T) {
	const tileCount = 1500
	server := &MemoryServer{MaxDataTileBytes: 10}
	for index := range tileCount {
		sendRequest(server, http.MethodPut, fmt.Sprintf("tile/data/%04d", index), "12345")
	}
	sendRequest(server, http.MethodPut, "tile/data/0000.p/1", "1")
	require.Equal(t, http.StatusGone, sendRequest(server, http.MethodGet, "tile/data/0000", "").Code)
	listener := httptest.NewServer(server)
	defer listener.Close()
	client, err := minio.New(strings.TrimPrefix(listener.URL, "http://"), &minio.Options{Region: "test"})
	require.NoError(t, err)
	var keys []string
	for listed := range client.ListObjectsIter(t.Context(), "bucket", minio.ListObjectsOptions{Prefix: "shard/tile/data/"}) {
		require.NoError(t, listed.Err)
		keys = append(keys, listed.Key)
	}
	require.Len(t, keys, tileCount+1)
	require.Contains(t, keys, "shard/tile/data/0000.p/")
	body, err := client.GetObject(t.Context(), "bucket", "shard/tile/data/1499", minio.GetObjectOptions{})
	require.NoError(t, err)
	content, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Equal(t, "12345", string(content))
}
