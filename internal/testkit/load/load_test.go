package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/history/stream"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

func TestCorrectLogPassesOverTLS(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addEndpoint(f.log.ServeHTTP)
	f.options.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	f.options.TLS.RootCAs.AddCert(f.addServer(httptest.NewTLSServer(f.log)).Certificate())
	f.options.OldShare, f.options.DuplicateShare, f.options.InvalidShare = 0.1, 0.1, 0.1
	f.limitLeaves(256)
	report := f.runLoad()
	for name, class := range report.Classes {
		if class.Submissions == 0 || class.Receipts+class.FinalErrors != class.Submissions || (class.FinalErrors > 0) != (name == "invalid") {
			t.Errorf("class %s has unexpected counts:\n%s", name, report)
		}
	}
	if !report.Generator.CorpusExhausted {
		t.Error("CorpusExhausted is false, expected true")
	}

	writerRecord := f.options.RecordFile
	f.options.RecordFile += "-readers"
	f.options.Connections, f.options.Rate, f.options.Duration = 0, 0, 5*time.Second
	f.options.BulkConnections = 3
	f.options.BulkMonitors, f.options.BulkRate, f.options.StalledConnections = 2, 256, 2*stallPatternCount
	readers := f.runLoad()
	if bulk := readers.Readers[readerBulk]; bulk.Entries == 0 || bulk.MinEntriesPerSecond > 2*256 || readers.StalledConnectionsOpened == 0 {
		t.Errorf("expected rate-limited bulk reads and stalled connections:\n%s", readers)
	}
	if _, err := history.Verify(t.Context(), history.VerifyOptions{RecordFiles: []string{f.options.RecordFile}}); !errors.Is(err, history.ErrVacuous) {
		t.Errorf("a record without receipts gave error %v, expected ErrVacuous", err)
	}
	result := f.requireValidHistory(writerRecord)
	if result.Receipts != report.Receipts || result.Entries != 256 || result.DuplicateReceipts == 0 || result.TileReads == 0 {
		t.Errorf("expected %d receipts, 256 entries, duplicates and tile reads: %s", report.Receipts, result)
	}
}

func TestFailedEndpointsAreSkipped(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addEndpoint(serveNothing)
	f.addEndpoint(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	f.addEndpoint(f.log.ServeHTTP)
	f.options.AttemptTimeout, f.options.KeyMix = ReceiptDeadline, "p256"
	report := f.runLoad()
	paused, crashed := report.Endpoints["n1"], report.Endpoints["n2"]
	if report.Receipts != report.Submissions || paused.LostIssuanceSeconds != 1 || paused.TransportErrors < 2*paused.Submissions ||
		crashed.Submissions == 0 || crashed.TransportErrors < crashed.Submissions {
		t.Errorf("expected every receipt, and one lost second through n1:\n%s", report)
	}
}

func TestOpenLoopDoesNotWaitForResponses(t *testing.T) {
	t.Parallel()
	healthy, stalled := newFixture(t), newFixture(t)
	healthy.addEndpoint(healthy.log.ServeHTTP)
	stalled.addEndpoint(serveNothing)
	stalled.options.DrainTimeout = time.Second
	expected, report := healthy.runLoad().Submissions, stalled.runLoad()
	if expected == 0 || report.Unanswered != expected || report.LostIssuanceSeconds != 1 || len(report.WriteGaps) != 1 {
		t.Errorf("expected %d unanswered submissions in one gap and one lost second:\n%s", expected, report)
	}
}

func TestLatencyIncludesRetryAfter(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addEndpoint(failOnce(submissionPaths, http.StatusTooManyRequests, "2")(f.log))
	f.options.Rate = 1e-9 // only the submission at time zero
	if report := f.runLoad(); report.Refusals != 1 || report.Receipts != 1 || report.Latency.Max < 2000 || report.LostIssuanceSeconds != 1 {
		t.Errorf("expected one refusal and one late receipt:\n%s", report)
	}
	f.requireValidHistory()
}

func TestRecordDistinguishesRetriesFromFirstAttempts(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addEndpoint(failOnce(submissionPaths, http.StatusServiceUnavailable, "1")(f.log))
	report := f.runLoad()
	record, err := history.OpenRecord(f.options.RecordFile, new(history.Header))
	require.NoError(t, err)
	defer record.Close()
	retryCount := 0
	require.NoError(t, record.ForEach(func(event *history.Event) error {
		if event.Last && event.Start != event.FirstStart {
			retryCount++
		}
		return nil
	}))
	require.Positive(t, retryCount)
	require.LessOrEqual(t, retryCount, int(report.Refusals+report.TransportErrors))
}

func TestCancellationCompletesRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var once sync.Once
	f.addEndpoint(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			once.Do(cancel)
		}
		f.log.ServeHTTP(writer, request)
	})
	f.options.Duration = 0
	report, err := Run(ctx, f.options)
	require.NoError(t, err)
	if result := f.requireValidHistory(); result.Receipts != report.Submissions {
		t.Errorf("record has %d receipts, expected %d", result.Receipts, report.Submissions)
	}

	info, err := os.Stat(f.options.RecordFile)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(f.options.RecordFile, info.Size()-1))
	if _, err := history.Verify(t.Context(), history.VerifyOptions{RecordFiles: []string{f.options.RecordFile}}); !errors.Is(err, stream.ErrTruncated) {
		t.Errorf("a truncated record gave error %v, expected ErrTruncated", err)
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	t.Parallel()
	for expected, change := range map[string]func(*fixture){
		"rate is NaN":              func(f *fixture) { f.options.Rate = math.NaN() },
		"plus invalid share":       func(f *fixture) { f.options.InvalidShare = 1 },
		"key mix":                  func(f *fixture) { f.options.KeyMix = "ed25519" },
		"no shard named":           func(f *fixture) { f.options.Shards = []string{"other"} },
		"no test CA":               func(f *fixture) { f.options.Target.CADirectory = "" },
		"not an http or https URL": func(f *fixture) { f.options.Target.Logs[0].Endpoints[0].MonitoringPrefix = "/log" },
		"file exists":              func(f *fixture) { require.NoError(t, os.WriteFile(f.options.RecordFile, nil, 0o600)) },
		"not a tilelog corpus":     func(f *fixture) { f.options.CorpusFile = caDirectory + "/" + testca.RootsFile },
		"has NotAfter ranges": func(f *fixture) {
			f.limitLeaves(1)
			f.options.Target.Logs[0].NotAfterStart = time.Unix(0, 0)
		},
	} {
		f := newFixture(t)
		f.addEndpoint(func(_ http.ResponseWriter, request *http.Request) {
			t.Errorf("%s: unexpected request %s", expected, request.URL)
		})
		change(f)
		if _, err := Run(t.Context(), f.options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestKeyMixShares(t *testing.T) {
	shares := make(map[testca.KeyType]float64)
	random := rand.New(rand.NewPCG(1, 1))
	const drawCount = 50_000
	for range drawCount {
		shares[keyMixes["mix"][drawZipf(random, testca.IssuersPerKeyType)]] += 1.0 / drawCount
	}
	for keyType, expected := range map[testca.KeyType]float64{testca.RSA2048: 0.55, testca.P384: 0.28, testca.P256: 0.165} {
		if math.Abs(shares[keyType]-expected) > 0.01 {
			t.Errorf("%s has share %.3f, expected %.3f", keyType, shares[keyType], expected)
		}
	}
}

func TestAttemptTimeoutCoversTLSHandshake(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addEndpoint(f.log.ServeHTTP)
	// The kernel accepts connections for a server that has not started, as for a paused one.
	silent := httptest.NewUnstartedServer(nil)
	silent.URL = "https://" + silent.Listener.Addr().String()
	f.addServer(silent)
	f.options.AttemptTimeout, f.options.DrainTimeout = time.Second, 20*time.Second
	if report := f.runLoad(); report.Unanswered > 0 || report.TransportErrors == 0 {
		t.Errorf("expected timeouts, and a receipt for every submission:\n%s", report)
	}
}
