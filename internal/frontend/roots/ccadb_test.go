package roots

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/format/pemfile"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
)

const reportHeader = "\ufeff\"Intended Use Case(s) Served\",\"CA Owner\",\"X.509 Certificate (PEM)\"\r\n"

func formatReport(certificates ...*chaintest.Certificate) string {
	const usage = "Client Authentication 1.3.6.1.5.5.7.3.2;Server Authentication (TLS) 1.3.6.1.5.5.7.3.1"
	rows := []string{reportHeader, usage + ",Example CA,\r\n"}
	for _, c := range certificates {
		rows = append(rows, fmt.Sprintf("%s,CA,\"%s\"\r\n", usage, chaintest.EncodePEM(c)))
	}
	return strings.Join(rows, "")
}

func serveText(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, text) }
}

func TestCCADBUpdates(t *testing.T) {
	m := newTestManager(t, unavailableLock{}, "first", rootA)
	plainServer := httptest.NewServer(serveText(formatReport(rootC)))
	defer plainServer.Close()
	edRoot := chaintest.IssueCA(rootA, "Ed25519", chaintest.WithKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	for index, update := range []struct {
		handler       http.HandlerFunc
		expectedError string
	}{
		{serveText(formatReport(rootB, edRoot) + `Code Signing,CA,"` + chaintest.EncodePEM(rootC) + `"`), "<nil>"},
		{serveText(formatReport(rootA)), "<nil>"},
		{serveText(""), "is empty"},
		{serveText(formatReport()), "no TLS server root"},
		{serveText("<html>maintenance</html>"), "lacks the column"},
		{serveText(strings.TrimSuffix(formatReport(rootC, rootB), "\"\r\n")), "read CCADB report"},
		{serveText(formatReport(&chaintest.Certificate{DER: []byte{1}})), "no TLS server root"},
		{serveText(formatReport(rootC) + strings.Repeat("x", maxCCADBBytes)), "too large"},
		{http.NotFound, "status 404"},
		{http.RedirectHandler(plainServer.URL, http.StatusFound).ServeHTTP, "without TLS"},
	} {
		server := httptest.NewTLSServer(update.handler)
		m.options.CCADBURL, m.options.HTTPClient = server.URL, server.Client()
		if err := m.addCCADBRoots(t.Context()); !strings.Contains(fmt.Sprint(err), update.expectedError) {
			t.Errorf("update %d: error is %v, expected %q", index, err, update.expectedError)
		}
		server.Close()
		if !hasExactly(m.Store().Current(), rootA, rootB) {
			t.Fatalf("update %d: expected roots A and B", index)
		}
	}
	m.options.CCADBURL = plainServer.URL
	if _, err := NewManager(m.options); err == nil {
		t.Error("a URL without TLS was accepted")
	}
}

func TestBothReportsAreReadAndUnusableRootsSkipped(t *testing.T) {
	m, mux := newTestManager(t, unavailableLock{}, "first", rootA), http.NewServeMux()
	mux.Handle("/included", serveText(reportHeader+`CT Monitoring,CA,"`+chaintest.EncodePEM(rootB)+`"`))
	mux.Handle("/applicants", serveText(formatReport(&chaintest.Certificate{DER: []byte{1}}, rootC)))
	server := httptest.NewTLSServer(mux)
	defer server.Close()
	var log strings.Builder
	m.options.CCADBURL, m.options.CCADBApplicantsURL = server.URL+"/included", server.URL+"/applicants"
	m.options.HTTPClient, m.options.Logger = server.Client(), slog.New(slog.NewTextHandler(&log, nil))
	if err := m.addCCADBRoots(t.Context()); err != nil || !hasExactly(m.Store().Current(), rootA, rootB, rootC) || !strings.Contains(log.String(), "row 3") {
		t.Errorf("the error is %v and the log %q, expected roots A, B and C and a warning about row 3", err, log.String())
	}
}

func TestRootsFileErrorListsEveryUnusableRoot(t *testing.T) {
	unusable := &chaintest.Certificate{DER: []byte{1}}
	if _, err := pemfile.Parse([]byte(chaintest.EncodePEM(unusable, rootA, unusable)), parseRootBlock); strings.Count(fmt.Sprint(err), "line ") != 2 {
		t.Errorf("the error is %v, expected two line numbers", err)
	}
}

func TestRunSharesCCADBRoots(t *testing.T) {
	lock, server := startLock(t), httptest.NewTLSServer(serveText(formatReport(rootB)))
	t.Cleanup(server.Close)
	first, second := newTestManager(t, lock, "first", rootA), newTestManager(t, lock, "second", rootA)
	first.options.CCADBURL, first.options.HTTPClient = server.URL, server.Client()
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	for _, m := range []*Manager{first, second} {
		m.options.PollInterval = 10 * time.Millisecond
		group.Go(func() {
			if err := m.Run(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	for deadline := time.Now().Add(20 * time.Second); !hasExactly(second.Store().Current(), rootA, rootB); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("root B did not reach the node without a CCADB URL")
		}
	}
}

func FuzzParseCCADB(f *testing.F) {
	f.Add(formatReport(rootA, rootB))
	f.Fuzz(func(t *testing.T, report string) {
		certificates, _ := parseCCADB(strings.NewReader(report), func(error) {})
		for _, der := range certificates {
			if _, err := NewSet([][]byte{der}, nil); err != nil {
				t.Fatalf("the report gave an unusable root: %v", err)
			}
		}
	})
}
