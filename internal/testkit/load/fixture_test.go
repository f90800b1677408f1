package load

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load/fakelog"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

var caDirectory string

func TestMain(m *testing.M) {
	var err error
	if caDirectory, err = os.MkdirTemp("", "tilelog-test-ca-"); err == nil {
		err = testca.Create(caDirectory)
	}
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(caDirectory) }()
	m.Run()
}

// fixture is a fake log and the options of a run against it.
type fixture struct {
	t       testing.TB
	log     *fakelog.Log
	options Options
}

func newFixture(t testing.TB) *fixture {
	roots, err := os.ReadFile(filepath.Join(caDirectory, testca.RootsFile))
	require.NoError(t, err)
	f := &fixture{t: t, log: fakelog.New(roots), options: DefaultOptions()}
	f.options.Target = Target{CADirectory: caDirectory, Logs: []history.Log{{
		Name: "fake", Origin: fakelog.Origin, PublicKey: f.log.PublicKey(),
		NotAfterStart: time.Now(), NotAfterLimit: time.Now().AddDate(0, 6, 0),
	}}}
	f.options.RecordFile = filepath.Join(t.TempDir(), "record")
	f.options.Seed, f.options.Rate, f.options.Duration = 1, 40, time.Second
	f.options.AttemptTimeout, f.options.DrainTimeout = time.Minute, time.Minute
	return f
}

func (f *fixture) addServer(server *httptest.Server) *httptest.Server {
	f.t.Cleanup(server.Close)
	log := &f.options.Target.Logs[0]
	name := fmt.Sprint("n", len(log.Endpoints)+1)
	log.Endpoints = append(log.Endpoints, history.Endpoint{Name: name, SubmissionPrefix: server.URL, MonitoringPrefix: server.URL + "/"})
	return server
}

func (f *fixture) addEndpoint(handler http.HandlerFunc) *httptest.Server {
	return f.addServer(httptest.NewServer(handler))
}

// limitLeaves makes the run end after leafCount new leaves, however slow the machine is.
func (f *fixture) limitLeaves(leafCount int) {
	f.options.Connections, f.options.Duration = 2, 0
	f.options.CorpusFile = filepath.Join(f.t.TempDir(), "corpus")
	require.NoError(f.t, WriteCorpus(f.t.Context(), f.options, leafCount))
}

func (f *fixture) runLoad() *Report {
	report, err := Run(f.t.Context(), f.options)
	require.NoError(f.t, err)
	return report
}

func (f *fixture) requireValidHistory(otherRecords ...string) *history.Result {
	result, err := history.Verify(f.t.Context(), history.VerifyOptions{RecordFiles: append(otherRecords, f.options.RecordFile)})
	require.NoError(f.t, err)
	require.NoError(f.t, result.Err())
	return result
}

func serveNothing(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func serveStatus(status int, retryAfter string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", retryAfter)
		writer.WriteHeader(status)
	}
}
