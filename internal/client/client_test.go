package client

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

// testLog serves a tree, and answers submissions with the queued responses.
type testLog struct {
	*tilestest.Log
	client    Log
	responses chan Receipt
	isDown    atomic.Bool
}

func startLog(t *testing.T, signer *ct.Signer) *testLog {
	log := &testLog{Log: tilestest.NewLog(t), responses: make(chan Receipt, 1)}
	if signer != nil {
		log.Signer = signer
	}
	server := httptest.NewServer(log)
	t.Cleanup(server.Close)
	log.client = Log{Log: log.Signer.Log, Status: metadata.ReadOnly}.ViaNode(server.URL)
	return log
}

func (l *testLog) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	tile, err := ct.ParseTilePath(strings.TrimPrefix(request.URL.Path, "/2027h1/"))
	switch {
	case l.isDown.Swap(false):
		http.Error(response, "down for one request", http.StatusServiceUnavailable)
	case request.Method == http.MethodPost:
		_ = json.NewEncoder(response).Encode(<-l.responses)
	case err == nil:
		_, _ = response.Write(l.BuildTile(tile))
	default:
		_, _ = response.Write(l.LatestCheckpoint(tilestest.Shard).Note)
	}
}

func (l *testLog) appendCertificate(t *testing.T, content string) (*Submission, ct.Leaf) {
	submission := &Submission{entry: ct.Entry{Certificate: []byte(content)}}
	leaf, err := submission.entry.Encode()
	require.NoError(t, err)
	leaf.Assign(l.AppendLeaves([]ct.Leaf{leaf}, nil))
	return submission, leaf
}

func (l *testLog) signReceipt(t *testing.T, leaf ct.Leaf) Receipt {
	signature, err := l.Signer.SignReceipt(leaf)
	require.NoError(t, err)
	id := l.Signer.ID
	return Receipt{LogID: id[:], Timestamp: leaf.Timestamp(), Extensions: append([]byte(nil), leaf.Extensions()...), Signature: signature}
}

func TestSubmitVerifiesEveryFieldOfTheReceipt(t *testing.T) {
	log := startLog(t, nil)
	submission, logged := log.appendCertificate(t, "certificate")
	log.isDown.Store(true)
	log.responses <- log.signReceipt(t, logged)
	_, leaf, err := log.client.Submit(t.Context(), submission)
	require.NoError(t, err)
	require.Equal(t, logged.Hash(), leaf.Hash())

	for field, damage := range map[string]func(*Receipt){
		"version":          func(r *Receipt) { r.Version++ },
		"log ID":           func(r *Receipt) { r.LogID[0]++ },
		"timestamp":        func(r *Receipt) { r.Timestamp++ },
		"extension type":   func(r *Receipt) { r.Extensions[0]++ },
		"extension length": func(r *Receipt) { r.Extensions = nil },
		"index":            func(r *Receipt) { r.Extensions[7]++ },
		"signature":        func(r *Receipt) { r.Signature[20]++ },
	} {
		receipt := log.signReceipt(t, logged)
		damage(&receipt)
		log.responses <- receipt
		_, _, err := log.client.Submit(t.Context(), submission)
		require.ErrorContains(t, err, "the SCT", field)
	}
}

func TestWaitForInclusionRefusesABrokenPromise(t *testing.T) {
	log := startLog(t, nil)
	log.GrowTo(300)
	_, leaf := log.appendCertificate(t, "certificate")
	_, err := log.client.WaitForInclusion(t.Context(), leaf)
	require.NoError(t, err)
	for index, expected := range map[ct.LeafIndex]string{7: "violates its SCT", 301: "has no index 301"} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		leaf.Assign(index, leaf.Timestamp())
		_, err := log.client.WaitForInclusion(ctx, leaf)
		cancel()
		require.ErrorContains(t, err, expected)
	}
}

func TestReadEntryRefusesAnUnrelatedPrecertificate(t *testing.T) {
	log := startLog(t, nil)
	leaf, err := (&ct.Entry{IsPrecertificate: true, Certificate: []byte("logged"), Precertificate: []byte("other")}).Encode()
	require.NoError(t, err)
	index, _ := log.AppendLeaves([]ct.Leaf{leaf}, nil)
	_, err = log.client.ReadEntry(t.Context(), index)
	require.ErrorContains(t, err, "precertificate differs")
}

func newTestMonitor(t *testing.T, log *testLog, stateDirectory string) *Monitor {
	monitor, err := NewMonitor(log.Signer.Log, MonitorOptions{
		MaxAge: time.Minute, StateDirectory: stateDirectory, Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	return monitor
}

func runChecks(t *testing.T, monitor *Monitor, log *testLog) error {
	endpoint, err := monitor.AddEndpoint(log.client)
	require.NoError(t, err)
	_, err = endpoint.RunChecks(t.Context())
	return err
}

func TestMonitorDetectsAForkAcrossRuns(t *testing.T) {
	for _, forkSize := range []int{400, 500, 600} {
		original := startLog(t, nil)
		original.GrowTo(500)
		fork := startLog(t, original.Signer)
		fork.GrowTo(10)
		fork.appendCertificate(t, "fork")
		fork.GrowTo(forkSize)

		monitor := newTestMonitor(t, original, "")
		require.NoError(t, runChecks(t, monitor, original))
		require.ErrorIs(t, runChecks(t, monitor, fork), ErrInconsistent)

		directory := t.TempDir()
		require.NoError(t, runChecks(t, newTestMonitor(t, original, directory), original))
		require.ErrorIs(t, runChecks(t, newTestMonitor(t, original, directory), fork), ErrInconsistent)
		restarted := newTestMonitor(t, original, directory)
		require.ErrorIs(t, runChecks(t, restarted, original), ErrInconsistent)
		require.EqualValues(t, 1, testutil.ToFloat64(restarted.history.inconsistent))
	}
}

func TestMonitorTellsLagAndOutagesFromConflicts(t *testing.T) {
	log := startLog(t, nil)
	log.GrowTo(100)
	older := view{Checkpoint: log.LatestCheckpoint(tilestest.Shard)}
	log.GrowTo(700)
	monitor := newTestMonitor(t, log, "")
	log.isDown.Store(true)
	require.ErrorContains(t, runChecks(t, monitor, log), "status 503")
	require.NoError(t, runChecks(t, monitor, log))
	require.NoError(t, monitor.history.addView(t.Context(), older))
	require.EqualValues(t, 700, testutil.ToFloat64(monitor.history.treeSize))
	require.EqualValues(t, 1, testutil.ToFloat64(monitor.checks.WithLabelValues(log.client.MonitoringURL, "checkpoint", "failure")))

	endpoint := Endpoint{monitor: monitor, log: Log{Status: metadata.Active}}
	for offset, isFresh := range map[time.Duration]bool{0: true, -time.Hour: false, time.Hour: false} {
		older.Timestamp = ct.NewTimestamp(time.Now().Add(offset))
		require.Equal(t, isFresh, endpoint.checkFreshness(older.Checkpoint) == nil, offset)
	}
	// A prefix with a later timestamp means that the tree has shrunk.
	older.Timestamp = monitor.history.latest.Timestamp + 1
	require.ErrorIs(t, monitor.history.addView(t.Context(), older), ErrInconsistent)
}
