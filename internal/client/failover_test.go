package client

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// findLogViaNodes returns log as the clients find it with one URL for each handler. Every node serves the metadata.
func findLogViaNodes(t *testing.T, log *testLog, handlers ...http.Handler) Log {
	file := metadata.Log{
		Key: testutil.Must(x509.MarshalPKIXPublicKey(log.Signer.PublicKey)), SubmissionURL: "https://" + log.Signer.Origin, MonitoringURL: "https://" + log.Signer.Origin,
	}
	var source CatalogSource
	for _, handler := range handlers {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if path.Base(request.URL.Path) == metadata.OperatorListPath {
				_ = json.NewEncoder(response).Encode(file)
			} else {
				handler.ServeHTTP(response, request)
			}
		}))
		t.Cleanup(server.Close)
		source.NodeURLs = append(source.NodeURLs, server.URL)
	}
	return testutil.Must(source.FindLog(t.Context(), func(catalog Catalog) (Log, error) { return catalog.FindByName(log.Signer.Origin) }))
}

func newStatusHandler(status int) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(status) })
}

func TestClientsSwitchToAnotherURL(t *testing.T) {
	for name, failing := range map[string]http.Handler{
		"unavailable":       newStatusHandler(http.StatusServiceUnavailable),
		"unknown shard":     newStatusHandler(http.StatusNotFound),
		"closed connection": http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			log := startLog(t, nil)
			submission, logged := log.appendCertificate(t, "certificate")
			log.responses <- log.signReceipt(t, logged)
			found := findLogViaNodes(t, log, failing, log)
			_, leaf, err := found.Submit(ctx, submission)
			require.NoError(t, err)
			_, err = found.WaitForInclusion(ctx, leaf)
			require.NoError(t, err)
			entry, err := found.ReadEntry(ctx, leaf.Index())
			require.NoError(t, err)
			require.Equal(t, logged.Hash(), entry.Leaf.Hash())
		})
	}
}

func TestCatalogReadSwitchesFromASilentURL(t *testing.T) {
	t.Parallel()
	log, isOvertaken := startLog(t, nil), make(chan bool, 1)
	working := findLogViaNodes(t, log, log).nodeURLs[0]
	var isAbandoned, isAskedInTime atomic.Bool
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
		isAbandoned.Store(true)
		isOvertaken <- isAskedInTime.Load()
	}))
	defer silent.Close()
	second := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(100 * time.Millisecond) // The silent node notices an earlier timeout meanwhile.
		isAskedInTime.Store(!isAbandoned.Load())
		http.Redirect(response, request, working+request.URL.Path, http.StatusFound)
	}))
	defer second.Close()
	testutil.Must(CatalogSource{NodeURLs: []string{silent.URL, second.URL}}.ReadCatalog(t.Context()))
	require.True(t, <-isOvertaken, "the second node was asked only after the first request's timeout")
}

func TestFinalAnswerDoesNotWaitForAnotherURL(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	log, unavailable := startLog(t, nil), newStatusHandler(http.StatusServiceUnavailable)
	submission, _ := log.appendCertificate(t, "certificate")
	_, _, err := findLogViaNodes(t, log, newStatusHandler(http.StatusBadRequest), unavailable).Submit(ctx, submission)
	require.ErrorContains(t, err, "status 400")
	_, err = findLogViaNodes(t, log, log, unavailable).ReadEntry(ctx, 1)
	require.ErrorContains(t, err, "has no index 1")
	require.NotContains(t, err.Error(), "503")
	require.NoError(t, ctx.Err())
}
