package roots

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ConfigurationRevision orders the files of different nodes. It is zero for a configuration without one.
type ConfigurationRevision uint64

// Options configures a Manager.
type Options struct {
	Node  topology.NodeName
	Files Files
	// ReadRevision, if set, is called at each poll. Files must be at least as new as its result.
	ReadRevision func() ConfigurationRevision
	// ListNodes, if set, returns the membership table. That may be outdated until IsRegistered is true.
	ListNodes    func() []topology.Node
	IsRegistered func() bool
	// StatePath is a file in an existing data directory.
	StatePath string
	Lock      clientv3.KV
	// GetRelayedValue, if set, returns a recent value of a key in Lock without I/O, or nil.
	GetRelayedValue func(key string) []byte
	// Signers authenticate the shared records. Any two nodes need one in common.
	Signers []*ct.Signer
	// PollInterval is the period of checking Files and Lock; the default is 1 s.
	PollInterval time.Duration
	// DefersWrites delays publication by up to five polls, so that thousands of nodes do
	// not all fill an empty lock at once. It is set on every node but the seeds.
	DefersWrites bool

	// CCADBURL, the address of a CSV report, adds every root that browsers come to
	// trust. It is empty by default because it lets an outside server extend the
	// accepted roots; set it for a public log. See journal/chain-validation.md.
	CCADBURL string
	// CCADBApplicantsURL is a second report, of the roots that browsers are considering.
	CCADBApplicantsURL string
	// CCADBInterval defaults to 15 minutes, and HTTPClient to httpclient.Default.
	CCADBInterval time.Duration
	HTTPClient    *http.Client

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// step names a recurring operation in logs and metrics.
type step string

const (
	stepReadFiles  step = "read_files"
	stepFetchCCADB step = "fetch_ccadb"
	stepExchange   step = "exchange_with_lock"
	stepMerge      step = "merge"
	stepSaveState  step = "save_state"
)

// Manager keeps the Store of every submit node identical: the roots in the files
// of any node that later files have not replaced, and all that CCADB has ever listed, without
// the keys that any such node blocks. An update that fails leaves the accepted roots unchanged.
type Manager struct {
	options       Options
	authenticator atomic.Pointer[authenticator]
	store         *Store
	hasExchanged  atomic.Bool
	hasTriedCCADB atomic.Bool
	failing       *prometheus.GaugeVec
	// lastErrors maps each step to the text of its last result.
	lastErrors sync.Map

	// These fields belong to Run's goroutine.
	polledFiles, loadedFiles       [sha256.Size]byte
	polledRevision, loadedRevision ConfigurationRevision
	hasLoadedState                 bool
	savedDigest                    string
	savedAuthenticator             *authenticator
	firstExchangeTime              time.Time
	// deferralCount is the number of consecutive polls that left records unpublished.
	deferralCount int

	mutex sync.Mutex
	// records is replaced, never modified. This node's record holds localItems, or is
	// absent while it would be redundant.
	records    records
	digest     string
	localItems []byte
	// mergeErr is why records give no valid set; the store then holds an older one.
	mergeErr error
}

// NewManager reads the files and the saved state. It fails if a file is unusable, unless the state is only unreadable.
func NewManager(options Options) (*Manager, error) {
	if options.CCADBURL != "" && !strings.HasPrefix(options.CCADBURL, "https://") {
		return nil, fmt.Errorf("CCADB URL %q must start with https://", options.CCADBURL)
	}
	if len(options.Signers) == 0 {
		return nil, errors.New("sharing roots requires at least one log key")
	}
	options.PollInterval = cmp.Or(options.PollInterval, time.Second)
	options.CCADBInterval = cmp.Or(options.CCADBInterval, 15*time.Minute)
	options.HTTPClient = cmp.Or(options.HTTPClient, httpclient.Default)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.ReadRevision == nil {
		options.ReadRevision = func() ConfigurationRevision { return 0 }
	}
	if options.GetRelayedValue == nil {
		options.GetRelayedValue = func(string) []byte { return nil }
	}
	if options.ListNodes == nil {
		options.ListNodes, options.IsRegistered = func() []topology.Node { return nil }, func() bool { return true }
	}
	m := &Manager{options: options, store: &Store{synchronized: make(chan struct{})}, records: records{}}
	m.SetSigners(options.Signers)
	m.polledRevision = options.ReadRevision()
	if err := m.loadFiles(); err != nil {
		return nil, err
	}
	saved, err := m.loadState()
	if err != nil && !errors.Is(err, errUnreadableState) {
		return nil, err
	}
	m.hasLoadedState = err == nil
	factory := promauto.With(options.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tilelog_roots_accepted", Help: "Number of accepted root certificates."},
		func() float64 { return float64(len(m.store.Current().certificates)) })
	m.failing = factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tilelog_roots_update_failing", Help: "1 if the last attempt at a step of updating the roots failed.",
	}, []string{"step"})
	m.mergeRecords(saved)
	return m, nil
}

// SetSigners replaces Options.Signers by at least one signer. The next poll seals the state file with them.
func (m *Manager) SetSigners(signers []*ct.Signer) {
	m.authenticator.Store(new(authenticator(signers)))
}

// Store returns the store that the manager updates.
func (m *Manager) Store() *Store { return m.store }

// Waiting is not empty while the store may lack changes made on other nodes
// before this one started.
func (m *Manager) Waiting() []string {
	if m.store.IsSynchronized() {
		return nil
	}
	if m.hasExchanged.Load() {
		return []string{ErrNotSynchronized.Error() + ", which lacks those of another submit node"}
	}
	return []string{ErrNotSynchronized.Error()}
}

func (m *Manager) usesCCADB() bool {
	return m.options.CCADBURL != "" || m.options.CCADBApplicantsURL != ""
}

// Run follows the files, the lock and CCADB until ctx ends.
func (m *Manager) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	if m.usesCCADB() {
		group.Go(func() { runPeriodically(ctx, m.options.CCADBInterval, func() { m.pollCCADB(ctx) }) })
	}
	runPeriodically(ctx, m.options.PollInterval, func() {
		m.pollSources(ctx)
		m.retrySynchronization(ctx)
	})
	return nil
}

// pollCCADB retries while a report has never been read, because its roots get 503 until then.
func (m *Manager) pollCCADB(ctx context.Context) {
	const maxRetryDelay = 30 * time.Second
	for delay := m.options.PollInterval; ; delay = min(2*delay, maxRetryDelay) {
		m.reportResult(stepFetchCCADB, m.addCCADBRoots(ctx))
		m.hasTriedCCADB.Store(true)
		if !m.store.LacksReport() || !wait.Sleep(ctx, delay) {
			return
		}
	}
}

// retrySynchronization fills one poll interval of a seed with attempts, because submissions wait for their success.
func (m *Manager) retrySynchronization(ctx context.Context) {
	const attemptCount = 20
	deadline := time.Now().Add(m.options.PollInterval)
	for !m.options.DefersWrites && !m.store.IsSynchronized() && time.Now().Before(deadline) && wait.Sleep(ctx, m.options.PollInterval/attemptCount) {
		m.synchronizeStore(ctx)
	}
}

func (m *Manager) synchronizeStore(ctx context.Context) {
	err := m.pollLock(ctx)
	if err == nil && !m.hasExchanged.Swap(true) {
		m.firstExchangeTime = time.Now()
	}
	// Until the first exchange, Waiting reports the lock's absence.
	if m.hasExchanged.Load() {
		m.reportResult(stepExchange, err)
	}
	if err == nil && !m.store.IsSynchronized() && !m.awaitsRecords(ctx) {
		close(m.store.synchronized)
	}
}

func runPeriodically(ctx context.Context, interval time.Duration, operation func()) {
	for ctx.Err() == nil {
		startTime := time.Now()
		operation()
		wait.SleepPeriod(ctx, interval-time.Since(startTime))
	}
}

func (m *Manager) pollSources(ctx context.Context) {
	m.reportResult(stepReadFiles, m.pollFiles())
	m.synchronizeStore(ctx)
	withdrawalErr := m.withdrawFormerNodes()
	m.reportResult(stepSaveState, m.saveState())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reportResult(stepMerge, cmp.Or(m.mergeErr, withdrawalErr))
}

// pollFiles loads changed files once two consecutive polls see the same content,
// so that a file that is being written does not remove roots.
func (m *Manager) pollFiles() error {
	previous := m.polledFiles
	m.polledRevision = m.options.ReadRevision()
	m.polledFiles = m.options.Files.hashContents()
	if m.polledFiles != previous || m.polledFiles == m.loadedFiles && m.polledRevision == m.loadedRevision {
		return nil
	}
	if err := m.loadFiles(); err != nil {
		return err
	}
	m.loadedFiles, m.loadedRevision = m.polledFiles, m.polledRevision
	return nil
}

func (m *Manager) loadFiles() error {
	certificates, blockedKeys, err := m.options.Files.read()
	if err != nil {
		return err
	}
	return m.proposeChange(func(next records) {
		next.addCertificates(certificatePrefix, certificates)
		if items := encodeItems(certificates, blockedKeys, m.polledRevision); len(m.records) == 0 || !bytes.Equal(items, m.localItems) {
			next.markChange(m.localItems, items)
			next.setNodeItems(m.options.Node, items)
		}
	})
}

// addCCADBRoots adds the roots of each report, even if the other fails.
func (m *Manager) addCCADBRoots(ctx context.Context) error {
	return errors.Join(m.addCCADBReport(ctx, m.options.CCADBURL), m.addCCADBReport(ctx, m.options.CCADBApplicantsURL))
}

func (m *Manager) addCCADBReport(ctx context.Context, url string) error {
	if url == "" {
		return nil
	}
	reportSkipped := func(err error) {
		m.options.Logger.Warn("skipping an unusable root of a CCADB report", "url", url, "error", err)
	}
	certificates, err := fetchCCADB(ctx, m.options.HTTPClient, url, reportSkipped)
	if err != nil {
		return err
	}
	if certificates, err = m.store.Current().selectAdditions(certificates, reportSkipped); err != nil {
		return err
	}
	return m.proposeChange(func(next records) {
		next.addCertificates(ccadbPrefix, certificates)
		next[formatMarkKey(fetchedPrefix, []byte(url))] = []byte{1}
	})
}

// proposeChange applies a change made on this node if it gives a valid set.
func (m *Manager) proposeChange(change func(next records)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := maps.Clone(m.records)
	change(next)
	if err := m.replaceSet(next); err != nil {
		return err
	}
	m.records, m.digest = next, next.computeDigest()
	if own, found := next[nodePrefix+string(m.options.Node)]; found {
		m.localItems = own[revisionLength:]
	}
	return nil
}

// mergeRecords keeps other's records even if concurrent changes have combined
// into an invalid set, so that any node can then correct it.
func (m *Manager) mergeRecords(other records) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := maps.Clone(m.records)
	next.merge(other)
	key := nodePrefix + string(m.options.Node)
	if own := other[key]; own != nil && bytes.HasPrefix(next[key], own[:revisionLength]) {
		next.markChange(own[revisionLength:], m.localItems) // The files may have changed between two boots.
	}
	if other[key] == nil && next.isRedundant(m.options.Node, m.localItems) {
		delete(next, key)
	} else {
		next.setNodeItems(m.options.Node, m.localItems)
	}
	m.mergeErr = m.replaceSet(next)
	m.records, m.digest = next, next.computeDigest()
}

func (m *Manager) replaceSet(next records) error {
	if m.mergeErr == nil && maps.EqualFunc(next, m.records, bytes.Equal) {
		return nil
	}
	set, err := next.buildSet()
	if err != nil {
		return err
	}
	m.store.Replace(set)
	m.store.lacksReport.Store(slices.ContainsFunc([]string{m.options.CCADBURL, m.options.CCADBApplicantsURL}, func(url string) bool {
		return url != "" && next[formatMarkKey(fetchedPrefix, []byte(url))] == nil
	}))
	m.mergeErr = nil
	return nil
}

func (m *Manager) getRecords() (current records, digest string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.records, m.digest
}

// ListErrors describes the steps whose last attempt failed. It omits the exchange, which fails whenever the lock does.
func (m *Manager) ListErrors() (descriptions []string) {
	for _, name := range []step{stepReadFiles, stepFetchCCADB, stepMerge, stepSaveState} {
		if text, _ := m.lastErrors.Load(name); text != nil && text != fmt.Sprint(nil) {
			descriptions = append(descriptions, fmt.Sprintf("%s: %s", name, text))
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	own, revision := splitItems(m.localItems)
	newest, highest := m.records.listNewestItems()
	if revision < highest && !slices.ContainsFunc(newest, func(items []byte) bool { return bytes.Equal(items, own) }) {
		descriptions = append(descriptions, fmt.Sprintf("%s: its files of revision %d are ignored, because another node has revision %d", stepMerge, revision, highest))
	}
	return append(descriptions, m.records.describeUnorderedFiles(highest)...)
}

// GetAmbiguousRevision returns the highest configuration revision if differing files of a
// lower one apply too, which the next revision ends. Otherwise it returns zero.
func (m *Manager) GetAmbiguousRevision() ConfigurationRevision {
	current, _ := m.getRecords()
	if _, highest := current.listNewestItems(); len(current.describeUnorderedFiles(highest)) > 0 {
		return highest
	}
	return 0
}

// describeUnorderedFiles names each node whose files apply although they differ from all with the highest revision.
func (r records) describeUnorderedFiles(highest ConfigurationRevision) (descriptions []string) {
	isHighest := map[string]bool{"": true}
	for _, items := range r.listNodeItems() {
		if hashItems, revision := splitItems(items); revision == highest {
			isHighest[string(hashItems)] = true
		}
	}
	for name, items := range r.listNodeItems() {
		if hashItems, revision := splitItems(items); !isHighest[string(hashItems)] && r.isUnordered(items) {
			descriptions = append(descriptions, fmt.Sprintf("%s: the files of node %s also apply, although its revision %d is lower, because their order is unknown", stepMerge, name, revision))
		}
	}
	slices.Sort(descriptions)
	return descriptions
}

// reportResult logs an error unless the step's previous attempt gave the same one.
func (m *Manager) reportResult(name step, err error) {
	previous, _ := m.lastErrors.Swap(name, fmt.Sprint(err))
	if err == nil || errors.Is(err, context.Canceled) {
		m.failing.WithLabelValues(string(name)).Set(0)
		return
	}
	m.failing.WithLabelValues(string(name)).Set(1)
	if previous != err.Error() {
		m.options.Logger.Warn("updating the accepted roots failed; the current ones stay in use", "step", name, "error", err)
	}
}
