package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load/fakelog"
)

const submissionPaths = "/ct/v1/"

// fault returns the handler that serves a log during the run. The checker then
// reads from the log itself, so it must find the fault in the record.
type fault func(*fakelog.Log) http.HandlerFunc

func configureLog(configure func(*fakelog.Log)) fault {
	return func(log *fakelog.Log) http.HandlerFunc {
		configure(log)
		return log.ServeHTTP
	}
}

// divertRequests applies inner to the matching requests numbered first to last.
func divertRequests(pathPrefix string, first, last int64, inner fault) fault {
	return func(log *fakelog.Log) http.HandlerFunc {
		var count atomic.Int64
		faulty := inner(log)
		return func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, pathPrefix) {
				if number := count.Add(1); number >= first && number <= last {
					faulty(writer, request)
					return
				}
			}
			log.ServeHTTP(writer, request)
		}
	}
}

func failOnce(pathPrefix string, status int, retryAfter string) fault {
	return divertRequests(pathPrefix, 1, 1, func(*fakelog.Log) http.HandlerFunc { return serveStatus(status, retryAfter) })
}

func rewriteOnce(pathPrefix string, rewrite func([]byte) []byte) fault {
	return divertRequests(pathPrefix, 1, 1, func(log *fakelog.Log) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Del("Accept-Encoding")
			recorder := httptest.NewRecorder()
			log.ServeHTTP(recorder, request)
			_, _ = writer.Write(rewrite(recorder.Body.Bytes()))
		}
	})
}

func rewriteReceipt(rewrite func(*history.Receipt)) fault {
	return rewriteOnce(submissionPaths, func(body []byte) []byte {
		var receipt history.Receipt
		_ = json.Unmarshal(body, &receipt)
		rewrite(&receipt)
		body, _ = json.Marshal(receipt)
		return body
	})
}

func flipLastBit(body []byte) []byte {
	body[len(body)-1] ^= 1
	return body
}

func serveFork(log *fakelog.Log) http.HandlerFunc { return log.Fork().ServeHTTP }

func TestVerifyCatchesViolationsInRecord(t *testing.T) {
	const unlimited = 1 << 30
	for name, test := range map[string]struct {
		expected history.Rule
		fault    fault
	}{
		"dropped entry":     {history.RuleReceiptInTree, divertRequests(submissionPaths, 2, 9, serveFork)},
		"wrong timestamp":   {history.RuleReceiptInTree, rewriteReceipt(func(r *history.Receipt) { r.Timestamp-- })},
		"index beyond tree": {history.RuleReceiptInTree, rewriteReceipt(func(r *history.Receipt) { r.Extensions[4] = 1 })},
		"wrong signature":   {history.RuleReceiptSignature, rewriteReceipt(func(r *history.Receipt) { flipLastBit(r.Signature) })},
		"wrong log ID":      {history.RuleReceiptFormat, rewriteReceipt(func(r *history.Receipt) { flipLastBit(r.LogID) })},
		"no leaf_index":     {history.RuleReceiptFormat, rewriteReceipt(func(r *history.Receipt) { r.Extensions = nil })},
		"root omitted":      {history.RuleChain, configureLog(func(log *fakelog.Log) { log.OmitRoot = true })},
		"wrong issuer":      {history.RuleIssuer, rewriteOnce("/issuer/", flipLastBit)},
		"invalid accepted":  {history.RuleInvalidAccepted, configureLog(func(log *fakelog.Log) { log.SkipValidation = true })},
		"future timestamp":  {history.RuleTimestamp, configureLog(func(log *fakelog.Log) { log.ClockOffset = time.Minute })},
		"wrong checkpoint signature": {history.RuleCheckpointFormat, rewriteOnce("/checkpoint", func(body []byte) []byte {
			copy(body[len(body)-20:], "AAAAAAAA")
			return body
		})},
		"wrong origin":          {history.RuleCheckpointFormat, rewriteOnce("/checkpoint", func(body []byte) []byte { return body[1:] })},
		"regressing checkpoint": {history.RuleCheckpointOrder, divertRequests("/checkpoint", 1, unlimited, serveForkAfterGrowth)},
		"stale checkpoint":      {history.RuleCheckpointCoverage, divertRequests("/checkpoint", 1, unlimited, serveFork)},
		"changed data tile":     {history.RuleTileContent, rewriteOnce("/tile/data/", flipLastBit)},
		"changed hash tile":     {history.RuleTileContent, rewriteOnce("/tile/0/", flipLastBit)},
		"missing tile":          {history.RuleTileAvailable, failOnce("/tile/", http.StatusNotFound, "")},
		"missing issuer":        {history.RuleTileAvailable, failOnce("/issuer/", http.StatusNotFound, "")},
		"status 400":            {history.RuleFinalError, failOnce(submissionPaths, http.StatusBadRequest, "")},
		"status 502":            {history.RuleFinalError, failOnce(submissionPaths, http.StatusBadGateway, "")},
		"no Retry-After":        {history.RuleRetryAfter, failOnce(submissionPaths, http.StatusServiceUnavailable, "")},
		"write gap":             {history.RuleWriteGap, failOnce(submissionPaths, http.StatusServiceUnavailable, "1")},
		"different signatures":  {history.RuleIdenticalReceipt, configureLog(func(log *fakelog.Log) { log.RandomizeSignatures = true })},
		"second index":          {history.RuleUniqueKey, configureLog(func(log *fakelog.Log) { log.SkipDeduplication = true })},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.addEndpoint(waitForTailingMonitor(test.fault(f.log)))
			f.options.KeyMix = "p256"
			f.limitLeaves(20)
			f.options.Connections, f.options.DuplicateShare, f.options.InvalidShare = 1, 0.25, 0.2
			f.options.TailingMonitors, f.options.Pollers, f.options.PollInterval = 1, 0, 20*time.Millisecond
			f.runLoad()

			f.options.Target.Logs[0].Endpoints = nil
			f.addEndpoint(f.log.ServeHTTP)
			f.requireViolation(test.expected)
		})
	}
}

// waitForTailingMonitor holds the first submission until a checkpoint has been
// read and the tenth until a data tile has, so every record contains tile reads.
// It requires one connection: a second could end the run, and the monitor, first.
func waitForTailingMonitor(handler http.HandlerFunc) http.HandlerFunc {
	var submissionCount, checkpointCount, tileCount, issuerCount atomic.Int64
	counters := map[string]*atomic.Int64{"/checkpoint": &checkpointCount, "/tile/data/": &tileCount, "/issuer/": &issuerCount}
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			number := submissionCount.Add(1)
			// A stale checkpoint never leads to a tile, so many polls also end the wait.
			for checkpointCount.Load() == 0 || number == 10 && (issuerCount.Load() == 0 || tileCount.Load() == 0 && checkpointCount.Load() < 50) {
				time.Sleep(time.Millisecond)
			}
		}
		handler(writer, request)
		for prefix, counter := range counters {
			if strings.HasPrefix(request.URL.Path, prefix) {
				counter.Add(1)
			}
		}
	}
}

// serveForkAfterGrowth serves an empty tree's checkpoints after the first non-empty one.
func serveForkAfterGrowth(log *fakelog.Log) http.HandlerFunc {
	var current atomic.Pointer[fakelog.Log]
	current.Store(log)
	return func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		current.Load().ServeHTTP(recorder, request)
		if !bytes.Contains(recorder.Body.Bytes(), []byte("\n0\n")) {
			current.Store(log.Fork())
		}
		_, _ = writer.Write(recorder.Body.Bytes())
	}
}

func (f *fixture) requireViolation(expected history.Rule) {
	result, err := history.Verify(f.t.Context(), history.VerifyOptions{
		RecordFiles: []string{f.options.RecordFile}, Logs: f.options.Target.Logs, MaxWriteGap: 900 * time.Millisecond,
	})
	require.NoError(f.t, err)
	if result.Violations[expected] == nil || result.Passed {
		f.t.Errorf("expected a violation of %s, got: %v", expected, result.Err())
	}
}

func TestVerifyCatchesForkOfEqualSize(t *testing.T) {
	t.Parallel()
	original, restored := newFixture(t), newFixture(t)
	restored.options.Target.Logs[0].PublicKey = original.log.PublicKey()
	original.addEndpoint(original.log.ServeHTTP)
	restored.addEndpoint(serveFork(original.log))
	for _, f := range []*fixture{original, restored} {
		f.limitLeaves(10)
		f.runLoad()
		f.requireValidHistory()
	}
	restored.options.RecordFile = original.options.RecordFile
	restored.requireViolation(history.RuleConsistency)
	restored.requireViolation(history.RuleReceiptInTree)
}

func TestVerifyCatchesViolationsInFinalTree(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addEndpoint(f.log.ServeHTTP)
	f.options.KeyMix, f.options.TailingMonitors, f.options.Pollers, f.options.ProbeRate = "p256", 0, 0, 0
	f.limitLeaves(260)
	f.runLoad()
	f.requireValidHistory()
	requireViolation := func(expected history.Rule, injected fault) {
		f.options.Target.Logs[0].Endpoints = nil
		f.addEndpoint(injected(f.log))
		f.requireViolation(expected)
	}
	flipCertificateBit := func(body []byte) []byte {
		flipLastBit(body[:min(len(body), 100)])
		return body
	}
	for _, path := range []string{"data/000", "data/001.p/4", "0/000", "0/001.p/4", "1/000.p/1"} {
		t.Log(path)
		path = "/tile/" + path
		requireViolation(history.RuleTileContent, rewriteOnce(path, func(body []byte) []byte { return body[1:] }))
		requireViolation(history.RuleTileAvailable, failOnce(path, http.StatusNotFound, ""))
		requireViolation(history.RuleTileContent, rewriteOnce(path, flipCertificateBit))
	}
	requireViolation(history.RuleChain, rewriteOnce("/tile/data/000", flipLastBit))
	requireViolation(history.RuleIssuer, rewriteOnce("/issuer/", flipLastBit))
}

// The run crosses size 65,536, which starts tile level 2 and a partition of the checker.
func TestVerifyCoversLargeTree(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for i := range 1<<16 - 5 {
		f.log.AppendCertificate(fmt.Append(nil, i))
	}
	f.addEndpoint(waitForTailingMonitor(f.log.ServeHTTP))
	f.options.TailingMonitors, f.options.Pollers, f.options.PollInterval = 1, 0, 20*time.Millisecond
	f.limitLeaves(20)
	f.options.Connections = 1
	f.runLoad()
	f.requireValidHistory()
	f.log.SkipDeduplication = true
	f.log.AppendCertificate([]byte("0"))
	f.requireViolation(history.RuleUniqueKey)
}
