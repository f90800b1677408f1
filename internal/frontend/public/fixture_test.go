package public

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/storage/dedup"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const (
	addChainPath    = "/2027h1/ct/v1/add-chain"
	addPreChainPath = "/2027h1/ct/v1/add-pre-chain"
)

var openCA = sync.OnceValue(func() *testca.CA {
	directory := testutil.Must(os.MkdirTemp("", "test-ca"))
	defer os.RemoveAll(directory)
	return testutil.Must(testca.Open(testutil.Must(directory, testca.Create(directory))))
})

// backend is an index and a sequencer over an in-memory log.
type backend struct {
	*tilestest.Log
	// The overrides, while set, replace the respective call.
	overrideLookup atomic.Pointer[func(context.Context) (dedup.Result, error)]
	overrideSubmit atomic.Pointer[func(context.Context) (sequencer.Result, error)]
	// modifyDescription, while set, changes what the write set reports.
	modifyDescription atomic.Pointer[func(context.Context, *writeset.Description) error]

	lookupCalls, submitCalls, falseHits, staleMisses atomic.Int64

	mutex sync.Mutex
	keys  map[ct.DedupKey]dedup.Result
}

func (b *backend) setLookup(override func(context.Context) (dedup.Result, error)) {
	b.overrideLookup.Store(&override)
}

func (b *backend) setSubmit(override func(context.Context) (sequencer.Result, error)) {
	b.overrideSubmit.Store(&override)
}

func (*backend) LookupInMemory(ct.ShardName, []ct.DedupKey) []dedup.Result { return nil }

func (b *backend) Lookup(ctx context.Context, _ ct.ShardName, keys []ct.DedupKey) ([]dedup.Result, error) {
	b.lookupCalls.Add(1)
	if override := b.overrideLookup.Load(); override != nil {
		result, err := (*override)(ctx)
		return slices.Repeat([]dedup.Result{result}, len(keys)), err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	results := make([]dedup.Result, len(keys))
	for i, key := range keys {
		results[i] = b.keys[key]
		results[i].Watermark = ct.TreeSize(b.GetSize())
	}
	return results, nil
}

// Scan searches one entry at a time.
func (b *backend) Scan(_ context.Context, _ ct.ShardName, key ct.DedupKey, start, _ ct.TreeSize) (dedup.Result, error) {
	leaf := b.GetLeaf(int(start))
	return dedup.Result{Found: leaf.Key() == key, Index: leaf.Index(), Timestamp: leaf.Timestamp(), Watermark: start + 1}, nil
}

func (b *backend) findIssuers(ctx context.Context, name ct.ShardName, subject []byte) (issuers [][]byte, _ error) {
	for index := range b.GetSize() {
		for fingerprint := range b.GetLeaf(index).Fingerprints() {
			der, err := b.ReadIssuer(ctx, name, fingerprint)
			if err != nil {
				return nil, err
			}
			if bytes.Equal(testutil.Must(certificate.ParseLenient(der)).Subject, subject) {
				issuers = append(issuers, der)
			}
		}
	}
	return issuers, nil
}

func (b *backend) ReportFalseHit(ct.ShardName, ct.DedupKey, dedup.Result) { b.falseHits.Add(1) }
func (b *backend) ReportStaleMiss(dedup.Result)                           { b.staleMisses.Add(1) }

func (b *backend) Submit(ctx context.Context, _ ct.ShardName, submissions []sequencer.Submission) ([]sequencer.Result, error) {
	b.submitCalls.Add(1)
	if override := b.overrideSubmit.Load(); override != nil {
		result, err := (*override)(ctx)
		return slices.Repeat([]sequencer.Result{result}, len(submissions)), err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	results := make([]sequencer.Result, len(submissions))
	for i, submission := range submissions {
		key := submission.Leaf.Key()
		logged, outcome := b.keys[key], sequencer.Unverified
		// Like the real window, this trusts the watermark.
		if !logged.Found || ct.TreeSize(logged.Index) < submission.Watermark {
			logged.Index, logged.Timestamp = b.AppendLeaves([]ct.Leaf{submission.Leaf}, submission.Issuers)
			logged.Found, outcome = true, sequencer.Committed
			b.keys[key] = logged
		}
		results[i] = sequencer.Result{Outcome: outcome, Index: logged.Index, Timestamp: logged.Timestamp}
	}
	return results, nil
}

func (b *backend) readKeys(_ context.Context, _ ct.ShardName, start ct.LeafIndex, limit int) (records []ct.KeyRecord, _ error) {
	for index := int(start); index < min(b.GetSize(), int(start)+limit); index++ {
		records = append(records, ct.KeyRecord{Key: b.GetLeaf(index).Key(), Timestamp: b.GetLeaf(index).Timestamp()})
	}
	return records, nil
}

func (*backend) IsInOutage(ct.ShardName) bool { return false }

func (b *backend) describeShard(ctx context.Context, name ct.ShardName) (description writeset.Description, err error) {
	description.Checkpoint, err = b.ReadCheckpoint(ctx, name)
	if modify := b.modifyDescription.Load(); modify != nil {
		err = (*modify)(ctx, &description)
	}
	return description, err
}

// fixture is the public server of one node, on loopback.
type fixture struct {
	*backend
	test         testing.TB
	server       *Server
	address, url string
	client       *http.Client
	// tlsConfig is the client's, and nil without TLS.
	tlsConfig *tls.Config
	roots     *roots.Store
	metrics   *prometheus.Registry
	submit    *submit.Handler
}

// The protocols over TLS are named as in ALPN.
const (
	plainHTTP1 = "plain"
	tlsHTTP1   = "http/1.1"
	tlsHTTP2   = "h2"
)

func newFixture(test testing.TB) *fixture { return newProtocolFixture(test, plainHTTP1, nil) }

func newProtocolFixture(test testing.TB, protocol string, routes map[string]http.Handler, edits ...func(*submit.Options)) *fixture {
	f, handlers := newStartingFixture(test, protocol, routes, edits...)
	f.server.SetHandlers(handlers)
	return f
}

// newStartingFixture serves without handlers.
func newStartingFixture(test testing.TB, protocol string, routes map[string]http.Handler, edits ...func(*submit.Options)) (*fixture, Handlers) {
	f := &fixture{
		backend: &backend{Log: tilestest.NewLog(test), keys: map[ct.DedupKey]dedup.Result{}},
		test:    test,
		roots:   roots.NewStore(testutil.Must(roots.NewSet([][]byte{getIssuer(testca.P256).Chain[1]}, nil))),
		metrics: prometheus.NewRegistry(),
	}
	reader, refusals := f.NewReader(), refusal.NewWriter(f.metrics)
	options := submit.Options{
		Shards:      []submit.Shard{{Signer: f.Signer}},
		GetSettings: getSettings, GetLatestCheckpoint: f.LatestCheckpoint, ReadKeys: f.readKeys, FindIssuers: f.findIssuers,
		Roots: f.roots, Index: f.backend, Sequencer: f.backend, Tiles: reader, Refusals: refusals, Registerer: f.metrics,
		DescribeShard: f.describeShard,
	}
	for _, edit := range edits {
		edit(&options)
	}
	f.submit = submit.NewHandler(options)
	f.server = NewServer(refusals)
	f.server.RegisterMetrics(f.metrics)
	handlers := Handlers{
		Submit: f.submit,
		Read:   read.NewHandler(read.Options{Logs: []*ct.Log{f.Signer.Log}, Tiles: reader, Refusals: refusals, Registerer: f.metrics}),
		Routes: routes,
	}
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false)
	listener := testutil.Must(listenConfig.Listen(test.Context(), "tcp", "127.0.0.1:0"))
	f.address = listener.Addr().String()
	f.url = "http://" + f.address
	if protocol != plainHTTP1 {
		// This server only supplies a certificate.
		source := httptest.NewTLSServer(nil)
		source.Close()
		f.server.TLSConfig = &tls.Config{Certificates: source.TLS.Certificates, NextProtos: []string{tlsHTTP2, tlsHTTP1}}
		f.url, f.tlsConfig = "https://"+f.address, source.Client().Transport.(*http.Transport).TLSClientConfig
	}
	f.client = &http.Client{
		Transport:     &http.Transport{TLSClientConfig: f.tlsConfig.Clone(), ForceAttemptHTTP2: protocol == tlsHTTP2},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	go func() { testutil.Must(0, f.server.Serve(listener)) }()
	test.Cleanup(func() {
		f.client.CloseIdleConnections()
		listener.Close()
	})
	return f, handlers
}

func getIssuer(keyType testca.KeyType) *testca.Issuer {
	return openCA().Issuers[testca.IssuerIndex(keyType, 0)]
}

// issueChain returns a new leaf and its issuer, without the root.
func issueChain(keyType testca.KeyType, isPrecertificate bool, lifetimeDays int) [][]byte {
	options := testca.LeafOptions{NotBefore: time.Now(), NotAfter: time.Now().AddDate(0, 0, lifetimeDays), Precertificate: isPrecertificate}
	rand.Read(options.Seed[:])
	return [][]byte{testutil.Must(getIssuer(keyType).IssueLeaf(options)).DER, getIssuer(keyType).Chain[0]}
}

func encodeChain(certificates [][]byte) string {
	return string(testutil.Must(json.Marshal(map[string][][]byte{"chain": certificates})))
}

func newPrecertificateBody() string { return encodeChain(issueChain(testca.P256, true, 90)) }

type reply struct {
	*http.Response
	body string
}

func (f *fixture) sendRequest(method, path, body string) reply {
	request := testutil.Must(http.NewRequestWithContext(f.test.Context(), method, f.url+path, strings.NewReader(body)))
	response, err := f.client.Do(request)
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	return reply{response, string(testutil.Must(io.ReadAll(response.Body)))}
}

func (f *fixture) expectSuccess(method, path, body string) reply {
	f.test.Helper()
	actual := f.sendRequest(method, path, body)
	if actual.StatusCode != http.StatusOK {
		f.test.Errorf("%s %s: %s: %s", method, path, actual.Status, actual.body)
	}
	return actual
}

func (f *fixture) expectRefusal(method, path, body string, expected refusal.Kind) {
	f.test.Helper()
	actual := f.sendRequest(method, path, body)
	if actual.StatusCode != expected.Status || !strings.HasPrefix(actual.body, string(expected.Cause)+": ") ||
		actual.Header.Get("Cache-Control") != "no-store" || actual.Uncompressed || strings.Count(actual.body, "\n") != 1 ||
		(actual.Header.Get("Retry-After") == "1") != (expected.Status == http.StatusServiceUnavailable) {
		f.test.Errorf("%s %s: %s %v %q, expected %v", method, path, actual.Status, actual.Header, actual.body, expected)
	}
}

// sumMetric adds up the series of a counter or gauge.
func (f *fixture) sumMetric(name string) (sum float64) {
	for _, family := range testutil.Must(f.metrics.Gather()) {
		for _, series := range family.GetMetric() {
			if family.GetName() == name {
				sum += series.GetCounter().GetValue() + series.GetGauge().GetValue()
			}
		}
	}
	return sum
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.test.Helper()
	testutil.WaitUntil(f.test, 20*time.Second, description, condition)
}

// sendRaw writes text to a new connection, which stays open until the test ends.
func (f *fixture) sendRaw(text string) net.Conn {
	connection := testutil.Must(new(net.Dialer).DialContext(f.test.Context(), "tcp", f.address))
	if f.tlsConfig != nil {
		connection = tls.Client(connection, &tls.Config{RootCAs: f.tlsConfig.RootCAs, ServerName: "127.0.0.1"})
	}
	f.test.Cleanup(func() { connection.Close() })
	testutil.Must(io.WriteString(connection, text))
	return connection
}

func getSettings(context.Context, ct.ShardName) (protocol.Settings, error) {
	return protocol.Settings{WriteSetSize: 3, NotAfterLimit: protocol.UnixSeconds(time.Now().AddDate(1, 0, 0).Unix())}, nil
}
