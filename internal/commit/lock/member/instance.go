package member

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

// instance is one run of etcd, under a new member ID and in a new directory.
type instance struct {
	Server   *etcdserver.EtcdServer
	raftPort *http.Server
	raftNode *raftObserver
	// foundingTime is when its cluster began, and voterTime when it became a voter.
	foundingTime, voterTime time.Time
	rewriteTime             time.Time
	lastLeaderTime          atomic.Pointer[time.Time]
	lastLeaderID            atomic.Uint64
	// shareStartRevision and shareStartTime are when Member.swapCount was last reset.
	shareStartRevision int64
	shareStartTime     time.Time
	// isOpen is set once a majority of the lock nodes votes in the cluster. Until
	// then a write would be on too few disks, and another founder might be at work.
	isOpen atomic.Bool
}

// startInstance starts etcd in a new directory, which prepare may write to first, and makes
// it current once initialize succeeds. The older directories stay until then.
func (m *Member) startInstance(ctx context.Context, prepare func(*config.ServerConfig) error, initialize func(*instance) error) error {
	waitForDescriptors := func(ctx context.Context) error { return descriptors.WaitUntilFree(ctx, startDescriptorCount) }
	if err := errors.Join(runWithStepTimeout(ctx, waitForDescriptors), checkTLSFiles(m.options.TLS)); err != nil {
		return err
	}
	configuration, hook := m.newConfig(), &shortageHook{failureHook: m.options.Fail}
	configuration.Logger = configuration.Logger.WithOptions(zap.WithFatalHook(hook), zap.WithPanicHook(hook))
	directory := configuration.DataDir
	listener, err := listenOnRaftPort(m.options.ListenAddress, configuration.PeerTLSInfo)
	if err != nil {
		return err
	}
	var server *etcdserver.EtcdServer
	if err = prepare(&configuration); err == nil {
		server, err = etcdserver.NewServer(configuration)
	}
	if err != nil {
		return errors.Join(err, listener.Close(), os.RemoveAll(directory))
	}
	observer := installRaftHooks(server, m.options.Monitor)
	hook.raftNode.Store(observer)
	server.Start()
	started := &instance{Server: server, raftNode: observer, raftPort: serveRaftPort(listener, server, m.options.Logger)}
	if err = initialize(started); err == nil {
		err = runWithStepTimeout(ctx, started.rewriteRecords)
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
	// An unreadable directory counts as empty.
	entries, _ := descriptors.RetryOnShortage(func() ([]os.DirEntry, error) { return os.ReadDir(m.options.Directory) })
	for _, entry := range entries {
		if directory := filepath.Join(m.options.Directory, entry.Name()); directory != activeDirectory {
			directories = append(directories, directory)
		}
	}
	return directories
}

func (i *instance) stop() {
	// etcd waits for its blocked writes, so their connections are closed first.
	_ = i.raftPort.Close()
	i.Server.HardStop() // Stop would wait for a leadership transfer.
}

func (i *instance) hasLeader() bool {
	select {
	case <-i.Server.StoppingNotify():
		return false
	default:
		return i.Server.Lead() != 0 && !i.raftNode.isHalted.Load()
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
	if status.IsLeader {
		voters := i.listVoters()
		voterCount := len(voters)
		silent := slices.DeleteFunc(voters, func(voter *membership.Member) bool {
			return voter.ID == i.Server.MemberID() || !i.raftNode.isSilent(uint64(voter.ID))
		})
		status.IsIsolated = voterCount-len(silent) <= voterCount/2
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
	return !i.hasLeader() || hasPrecedence(view.status, i.describeCluster())
}
