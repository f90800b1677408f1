package mirror

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// openRingStore returns the store of a service whose requests pass through intercept, and counts its connections.
func (f *fixture) openRingStore(intercept func(http.ResponseWriter, *http.Request, http.Handler)) (RingStore, *atomic.Int32) {
	service, connectionCount := new(s3.MemoryServer), new(atomic.Int32)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { intercept(response, request, service) }))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	f.t.Cleanup(server.Close)
	bucket := testutil.Must(OpenBucket(config.Mirror{Endpoint: server.URL, Region: "test", Bucket: "bucket", Prefix: "/logs/", CredentialsFile: f.credentialsFile}))
	return bucket.OpenRing(f.Signer.Name), connectionCount
}

func TestRingClaimOutlastsALostResponseWithUnquotedTags(t *testing.T) {
	f := newFixture(t)
	var claimCount atomic.Int32
	store, _ := f.openRingStore(func(response http.ResponseWriter, request *http.Request, service http.Handler) {
		tag := request.Header.Get("If-Match")
		if tag != "" {
			request.Header.Set("If-Match", `"`+tag+`"`)
		}
		if tag == "" || !strings.HasSuffix(request.URL.Path, "/bucket/logs/2027h1/mirror/ring/001") {
			service.ServeHTTP(response, request)
			return
		}
		claimCount.Add(1)
		service.ServeHTTP(httptest.NewRecorder(), request)
		http.Error(response, "<Error><Code>InternalError</Code></Error>", http.StatusInternalServerError)
	})
	require.Equal(t, "bucket/logs", store.GetLocation())
	loop := ring.NewLoop(t.Context())
	r := ring.New(ring.Options{Signer: f.Signer, Store: loop.AdaptStore(store), Environment: loop, SlotCount: 8})
	var results []error
	r.Find(0, func(state ring.State, _ error) {
		r.CreateKeys(state, func(error) {
			r.Find(0, func(state ring.State, _ error) {
				r.Claim(state, ring.Claim{Epoch: protocol.Epoch{Counter: 1}}, func(_ *ring.Writer, err error) { results = append(results, err) })
			})
		})
	})
	require.NoError(t, loop.RunUntil(func() bool { return len(results) > 0 }))
	require.NoError(t, results[0])
	require.EqualValues(t, 1, claimCount.Load(), "the client library must not repeat the PUT")

	object := testutil.Must(store.GetSlot(t.Context(), 1, 10))
	require.Len(t, object.Content, 10)
	require.Equal(t, object.Tag, testutil.Must(store.ListSlots(t.Context()))[1].Tag)
	require.False(t, object.ServiceTime.Before(object.LastModified))
}

func TestRingKeyIsListedWithoutItsTag(t *testing.T) {
	f := newFixture(t)
	store, _ := f.openRingStore(func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
		response.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
		_, _ = io.WriteString(response, "<ListBucketResult><Contents><Key>logs/2027h1/mirror/ring/007</Key></Contents></ListBucketResult>")
	})
	versions, err := store.ListSlots(t.Context())
	require.NoError(t, err)
	require.Contains(t, versions, 7)
	require.Empty(t, versions[7].Tag)
	_, err = store.GetSlot(t.Context(), 7, 10)
	require.ErrorContains(t, err, "no ETag")
}

func TestFailedRequestShowsNoAbsentRingKey(t *testing.T) {
	store, _ := newFixture(t).openRingStore(func(response http.ResponseWriter, request *http.Request, _ http.Handler) {
		http.NotFound(response, request)
	})
	_, err := store.GetSlot(t.Context(), 0, 10)
	require.Error(t, err)
	_, err = store.ListSlots(t.Context())
	require.Error(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = store.ListSlots(ctx)
	require.ErrorIs(t, err, context.Canceled)
}

func TestRingKeepsAConnectionForEachRequestOfASearch(t *testing.T) {
	var arrivals sync.WaitGroup
	arrivals.Add(ring.FindRequestCount)
	store, connectionCount := newFixture(t).openRingStore(func(response http.ResponseWriter, request *http.Request, service http.Handler) {
		arrivals.Done()
		arrivals.Wait()
		service.ServeHTTP(response, request)
	})
	store.OpenConnections(t.Context())
	arrivals.Add(ring.FindRequestCount)
	store.OpenConnections(t.Context())
	require.EqualValues(t, ring.FindRequestCount, connectionCount.Load())
}
