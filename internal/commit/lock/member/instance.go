package member

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

func init() {
	// etcd has no option for this. Small files bound what a cold start reads.
	wal.SegmentSizeBytes = 4 << 20
}

// instance is one run of etcd, under a new member ID and in a new directory.
type instance struct {
	*embed.Etcd
	raftNode raftNode
	// foundingTime is when its cluster began, and voterTime when it became a voter.
	foundingTime, voterTime time.Time
	rewriteTime             time.Time
	lastLeaderTime          atomic.Pointer[time.Time]
	lastLeaderID            atomic.Uint64
	// isOpen is set once a majority of the lock nodes votes in the cluster. Until
	// then a write would be on too few disks, and another founder might be at work.
	isOpen atomic.Bool
}

func (m *Member) getPeerURL() *url.URL {
	return &url.URL{Scheme: "https", Host: m.options.AdvertisedAddress}
}

// startInstance starts etcd with an empty directory, and makes it current once
// initialize succeeds. The older directories stay until then.
func (m *Member) startInstance(ctx context.Context, clusterState, initialCluster string, initialize func(*instance) error) error {
	directory := filepath.Join(m.options.Directory, rand.Text())
	listenAddress, err := resolveListenAddress(m.options.ListenAddress)
	if err := errors.Join(err, checkTLSFiles(m.options.TLS)); err != nil {
		return err
	}
	etcd, err := embed.StartEtcd(m.newConfig(directory, listenAddress, clusterState, initialCluster))
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	started := &instance{Etcd: etcd, raftNode: getRaftNode(etcd.Server)}
	if err = initialize(started); err == nil {
		err = started.rewriteRecords(ctx)
	}
	if err != nil {
		started.stop()
		return errors.Join(err, os.RemoveAll(directory))
	}
	started.voterTime, m.coldStartTime = time.Now(), time.Time{}
	started.lastLeaderTime.Store(&started.voterTime)
	m.current.Store(started)
	clear(m.recordsByFile)
	for _, old := range m.listOldDirectories(directory) {
		err = errors.Join(err, os.RemoveAll(old))
	}
	return err
}

func (m *Member) listOldDirectories(activeDirectory string) (directories []string) {
	entries, _ := os.ReadDir(m.options.Directory) // An unreadable directory counts as empty.
	for _, entry := range entries {
		if directory := filepath.Join(m.options.Directory, entry.Name()); directory != activeDirectory {
			directories = append(directories, directory)
		}
	}
	return directories
}

// resolveListenAddress accepts what net.Listen does. etcd binds only to an IP address.
func resolveListenAddress(address string) (string, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return "", err
	}
	if resolved.IP == nil {
		resolved.IP = net.IPv4zero
	}
	return resolved.String(), nil
}

// checkTLSFiles refuses a byte order mark, after which etcd silently skips a PEM block.
func checkTLSFiles(files pki.Files) error {
	for _, path := range []string{files.CAFile, files.CertificateFile, files.KeyFile} {
		// etcd reports a read error itself.
		if content, _ := os.ReadFile(path); bytes.HasPrefix(content, []byte("\ufeff-----")) {
			return fmt.Errorf("%s starts with a byte order mark, which etcd cannot read; remove it", path)
		}
	}
	return nil
}

func (m *Member) newConfig(directory, listenAddress, clusterState, initialCluster string) *embed.Config {
	config := embed.NewConfig()
	config.Name, config.Dir = string(m.options.Name), directory
	config.ClusterState, config.InitialCluster, config.InitialClusterToken = clusterState, initialCluster, rand.Text()
	config.ListenPeerUrls = []url.URL{{Scheme: "https", Host: listenAddress}}
	config.AdvertisePeerUrls = []url.URL{*m.getPeerURL()}
	// Clients come through kvServer, which checks their roles.
	config.ListenClientUrls, config.AdvertiseClientUrls = nil, nil
	lockName := pki.RoleDNSName(topology.RoleLock)
	config.PeerTLSInfo = transport.TLSInfo{
		CertFile: m.options.TLS.CertificateFile, KeyFile: m.options.TLS.KeyFile, TrustedCAFile: m.options.TLS.CAFile,
		ClientCertAuth: true, SkipClientSANVerify: true, ServerName: lockName, AllowedHostnames: []string{lockName},
	}
	config.TlsMinVersion = "TLS1.3"
	config.TickMs, config.ElectionMs = 40, 400
	// The strict check refuses a rejoin unless all members were connected for 5 s.
	config.StrictReconfigCheck = false
	// A dead learner must not block the other nodes.
	config.MaxLearners = 16
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "10s"
	config.SnapshotCount, config.SnapshotCatchUpEntries = 5000, 1000
	config.BackendBatchInterval = time.Second
	hook := failureHook(m.options.Fail)
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop().WithOptions(zap.WithFatalHook(hook), zap.WithPanicHook(hook)))
	return config
}

// failureHook replaces the exit or panic with which etcd answers a disk fault.
type failureHook func(error)

func (fail failureHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	details := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(details)
	}
	fail(fmt.Errorf("etcd: %s %v", entry.Message, details.Fields))
	select {} // The caller must not continue.
}

func (i *instance) stop() {
	i.Server.HardStop() // Close alone would wait for a leadership transfer.
	i.Close()
}

func (i *instance) hasLeader() bool {
	select {
	case <-i.Server.StoppingNotify():
		return false
	default:
		return i.Server.Lead() != 0
	}
}

func (i *instance) isLeader() bool { return i.hasLeader() && i.Server.Leader() == i.Server.MemberID() }

func (i *instance) listVoters() []*membership.Member {
	return slices.DeleteFunc(i.Server.Cluster().Members(), func(member *membership.Member) bool { return member.IsLearner })
}

func (i *instance) refreshState(majority int) {
	if i.hasLeader() {
		i.lastLeaderTime.Store(new(time.Now()))
		i.lastLeaderID.Store(i.Server.Lead())
	}
	if len(i.listVoters()) >= majority {
		i.isOpen.Store(true)
	}
}

func (i *instance) describeCluster() *lockpb.Status {
	status := &lockpb.Status{
		ClusterId: uint64(i.Server.Cluster().ID()), IsLeader: i.isLeader(), IsOpen: i.isOpen.Load(),
		ClusterAgeNanoseconds: int64(time.Since(i.foundingTime)), RaftTerm: i.Server.Term(), AppliedIndex: i.Server.AppliedIndex(),
	}
	for _, member := range i.Server.Cluster().Members() {
		status.MemberIds = append(status.MemberIds, uint64(member.ID))
	}
	return status
}

// isSupersededBy reports whether view shows that the member was removed, or that
// another cluster has replaced its own.
func (i *instance) isSupersededBy(view peerView) bool {
	if view.status.GetClusterId() == 0 || !view.statusTime.After(i.voterTime) {
		return false
	}
	if view.status.ClusterId == uint64(i.Server.Cluster().ID()) {
		return view.status.IsLeader && !i.hasLeader() && !slices.Contains(view.status.MemberIds, uint64(i.Server.MemberID()))
	}
	return !i.hasLeader() || outranks(view.status, i.describeCluster())
}
