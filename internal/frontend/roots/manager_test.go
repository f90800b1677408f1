package roots

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	promtest "github.com/prometheus/client_golang/prometheus/testutil"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var commonSigner = newSigner()

func newSigner() *ct.Signer {
	return testutil.Must(ct.NewSigner("shard", "log.example", testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
}

func startLock(t *testing.T) clientv3.KV {
	config, urls := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.Dir, config.LogLevel = t.TempDir(), "fatal"
	config.ListenClientUrls, config.AdvertiseClientUrls, config.ListenPeerUrls, config.AdvertisePeerUrls = urls, urls, urls, urls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	server := testutil.Must(embed.StartEtcd(config))
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	client := testutil.Must(clientv3.NewFromURL(server.Clients[0].Addr().String()))
	t.Cleanup(func() { client.Close() })
	return client
}

func newOptions(t *testing.T, lock clientv3.KV, node topology.NodeName, accepted ...*chaintest.Certificate) Options {
	return Options{
		Node: node,
		Files: Files{
			Roots:       createFiles(t, chaintest.EncodePEM(accepted...)),
			BlockedKeys: createFiles(t, chaintest.EncodePEM(chaintest.Issue(nil, "unrelated"))),
		},
		StatePath: filepath.Join(t.TempDir(), "roots.json"),
		Lock:      lock,
		Signers:   []*ct.Signer{newSigner(), commonSigner},
		Logger:    slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

func newTestManager(t *testing.T, lock clientv3.KV, node topology.NodeName, accepted ...*chaintest.Certificate) *Manager {
	return testutil.Must(NewManager(newOptions(t, lock, node, accepted...)))
}

// checkConvergence allows two polls for reading a file and one for sharing it.
func checkConvergence(t *testing.T, managers []*Manager, expected ...*chaintest.Certificate) {
	t.Helper()
	for range 3 {
		for _, m := range managers {
			m.pollSources(t.Context())
		}
	}
	for _, m := range managers {
		if set := m.Store().Current(); !hasExactly(set, expected...) {
			t.Fatalf("node %s accepts %d roots that are not the %d expected", m.options.Node, len(set.Certificates()), len(expected))
		}
	}
}

func isFailing(m *Manager, name step) bool {
	return promtest.ToFloat64(m.failing.WithLabelValues(string(name))) == 1
}

func TestFileChangesReachAllNodes(t *testing.T) {
	lock := startLock(t)
	first, second := newTestManager(t, lock, "first", rootA), newTestManager(t, lock, "second", rootA)
	both := []*Manager{first, second}
	checkConvergence(t, both, rootA)
	writeFile(t, second.options.Files.Roots[0], chaintest.EncodePEM(rootA, rootB, rootC))
	checkConvergence(t, both, rootA, rootB, rootC)
	writeFile(t, second.options.Files.Roots[0], chaintest.EncodePEM(rootB))
	second.pollSources(t.Context())
	if !second.Store().Current().Contains(rootC.DER) {
		t.Fatal("content seen by only one poll removed a root")
	}
	checkConvergence(t, both, rootA, rootB)
	writeFile(t, second.options.Files.BlockedKeys[0], chaintest.EncodePEM(rootA))
	checkConvergence(t, both, rootB)

	set, revision := first.Store().Current(), testutil.Must(lock.Get(t.Context(), LockDigestKey)).Header.Revision
	checkConvergence(t, both, rootB)
	if first.Store().Current() != set || testutil.Must(lock.Get(t.Context(), LockDigestKey)).Header.Revision != revision {
		t.Error("an idle poll replaced the set or wrote to the lock")
	}

	if err := first.RemoveNode(t.Context(), "second"); err != nil {
		t.Fatal(err)
	}
	checkConvergence(t, []*Manager{first}, rootA)
	checkConvergence(t, both, rootB)
}

func TestRecordsDoNotGrowWithTheCluster(t *testing.T) {
	const nodeCount = 60
	lock := startLock(t)
	var managers []*Manager
	for index := range nodeCount {
		options := newOptions(t, lock, topology.NodeName(fmt.Sprint("n", index)), rootA)
		options.Files.BlockedKeys, options.DefersWrites = nil, true
		managers = append(managers, testutil.Must(NewManager(options)))
	}
	pollLock := func(polling []*Manager) {
		for range maxDeferralCount + 1 {
			for concurrent := range slices.Chunk(polling, 20) {
				var group sync.WaitGroup
				for _, m := range concurrent {
					group.Go(func() { m.reportResult(stepExchange, errors.Join(m.pollFiles(), m.pollLock(t.Context()))) })
				}
				group.Wait()
			}
		}
	}
	pollLock(managers)
	if count := testutil.Must(lock.Get(t.Context(), lockRecordPrefix+nodePrefix, clientv3.WithPrefix())).Count; count > maxEqualRecords+20 {
		t.Fatalf("%d nodes with the same files published %d records", nodeCount, count)
	}

	// A node without a record still keeps its roots accepted once the others drop them.
	pollLock(managers)
	var recorded, unrecorded []*Manager
	for _, m := range managers {
		if current, _ := m.getRecords(); current[nodePrefix+string(m.options.Node)] == nil {
			unrecorded = append(unrecorded, m)
		} else {
			recorded = append(recorded, m)
			writeFile(t, m.options.Files.Roots[0], chaintest.EncodePEM(rootB))
		}
	}
	running := slices.Concat(recorded, unrecorded[:1])
	for range 3 {
		pollLock(running)
	}
	checkConvergence(t, running, rootA, rootB)
}

func TestBadFileUpdateChangesNothing(t *testing.T) {
	lock := startLock(t)
	first := newTestManager(t, lock, "first", rootA)
	both, files := []*Manager{first, newTestManager(t, lock, "second", rootB)}, first.options.Files
	for index, update := range []struct{ path, content string }{
		{files.Roots[0], ""},
		{files.Roots[0], chaintest.EncodePEM(rootC) + chaintest.EncodePEM(rootA)[:100]},
		{files.Roots[0], chaintest.EncodePEM(issuePaddedRoot(maxRecordBytes))},
		{files.BlockedKeys[0], ""},
		{files.BlockedKeys[0], chaintest.EncodePEM(rootA, rootB)},
	} {
		for attempt, content := range []string{update.content, string(testutil.Must(os.ReadFile(update.path)))} {
			writeFile(t, update.path, content)
			checkConvergence(t, both, rootA, rootB)
			if expected := attempt == 0; isFailing(first, stepReadFiles) != expected {
				t.Errorf("update %d: expected the failure metric to be %t", index, expected)
			}
		}
	}
}

func TestConflictingChangesCanBeCorrected(t *testing.T) {
	lock := startLock(t)
	var both []*Manager
	for index, node := range []topology.NodeName{"first", "second"} {
		options := newOptions(t, lock, node, rootA, rootB)
		writeFile(t, options.Files.BlockedKeys[0], chaintest.EncodePEM([]*chaintest.Certificate{rootA, rootB}[index]))
		both = append(both, testutil.Must(NewManager(options)))
		both[index].pollSources(t.Context())
	}
	if !isFailing(both[1], stepMerge) {
		t.Fatal("blocking every root was not reported")
	}
	writeFile(t, both[1].options.Files.Roots[0], chaintest.EncodePEM(rootC))
	checkConvergence(t, both, rootC)
	if isFailing(both[0], stepMerge) || isFailing(both[1], stepMerge) {
		t.Fatal("the corrected conflict is still reported")
	}
}

type unavailableLock struct{ clientv3.KV }

func (unavailableLock) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return nil, errors.New("lock is down")
}

func TestRestartWhileLockIsDownAndThenEmpty(t *testing.T) {
	lock := startLock(t)
	first := newTestManager(t, lock, "first", rootA)
	checkConvergence(t, []*Manager{first, newTestManager(t, lock, "second", rootB)}, rootA, rootB)

	restarted := testutil.Must(NewManager(first.options))
	restarted.options.Lock = unavailableLock{}
	writeFile(t, first.options.Files.Roots[0], chaintest.EncodePEM(rootC))
	checkConvergence(t, []*Manager{restarted}, rootB, rootC)
	if len(restarted.Waiting()) == 0 {
		t.Error("the node is ready although it has not reached the lock")
	}

	restarted.options.Lock = startLock(t)
	checkConvergence(t, []*Manager{newTestManager(t, restarted.options.Lock, "third", rootC), restarted}, rootB, rootC)
	if len(restarted.Waiting()) > 0 {
		t.Errorf("the node is waiting: %q", restarted.Waiting())
	}
}

func TestRestartWithUnusableState(t *testing.T) {
	lock := startLock(t)
	first, second := newTestManager(t, lock, "first", rootA), newTestManager(t, lock, "second", rootB)
	checkConvergence(t, []*Manager{first, second}, rootA, rootB)
	stale := string(testutil.Must(os.ReadFile(first.options.StatePath)))
	writeFile(t, second.options.Files.Roots[0], chaintest.EncodePEM(rootC))
	for _, content := range []string{stale, stale, stale[:100], ""} {
		replacement := issuePaddedRoot(0)
		writeFile(t, first.options.StatePath, content)
		writeFile(t, first.options.Files.Roots[0], chaintest.EncodePEM(replacement))
		checkConvergence(t, []*Manager{testutil.Must(NewManager(first.options)), second}, replacement, rootC)
	}
	writeFile(t, first.options.StatePath, `{"version":2,"records":[]}`)
	if _, err := NewManager(first.options); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("error is %v, expected it to name version 2", err)
	}
}

func TestNodeWithoutLogKeysCannotChangeRoots(t *testing.T) {
	lock := startLock(t)
	first := newTestManager(t, lock, "first", rootA, rootB)
	checkConvergence(t, []*Manager{first}, rootA, rootB)
	oldPairs := testutil.Must(lock.Get(t.Context(), "/roots/", clientv3.WithPrefix())).Kvs
	writeFile(t, first.options.Files.Roots[0], chaintest.EncodePEM(rootA))
	checkConvergence(t, []*Manager{first}, rootA)

	// Replay the old records, under their own keys and under others.
	renamer := strings.NewReplacer(certificatePrefix, ccadbPrefix, "first", "renamed")
	for _, pair := range oldPairs {
		testutil.Must(lock.Put(t.Context(), string(pair.Key), string(pair.Value)))
		testutil.Must(lock.Put(t.Context(), renamer.Replace(string(pair.Key)), string(pair.Value)))
	}
	options := newOptions(t, lock, "keyless", rootC)
	options.Signers = options.Signers[:1]
	checkConvergence(t, []*Manager{testutil.Must(NewManager(options))}, rootC)
	checkConvergence(t, []*Manager{first, newTestManager(t, lock, "second", rootA)}, rootA)
}

func issuePaddedRoot(paddingLength int) *chaintest.Certificate {
	return chaintest.IssueCA(nil, rand.Text(), chaintest.WithExtensions(pkix.Extension{Id: []int{1, 2, 3}, Value: make([]byte, paddingLength)}))
}

func TestRootsLargerThanOneLockRequest(t *testing.T) {
	lock, all := startLock(t), []*chaintest.Certificate{rootA}
	for range 50 {
		all = append(all, issuePaddedRoot(maxRecordBytes-1000), issuePaddedRoot(0), issuePaddedRoot(0))
	}
	checkConvergence(t, []*Manager{newTestManager(t, lock, "first", all...), newTestManager(t, lock, "second", rootA)}, all...)
}
