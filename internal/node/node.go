package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/commit/marker"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/operator/admin"
)

const (
	// bindTimeout is how long a process that was just killed may hold its ports.
	bindTimeout     = 2 * time.Second
	handoverTimeout = time.Second
	// proxyNoticeDelay is the time in which deploy/haproxy.cfg sees that /health fails. Until then it sends
	// submissions on idle connections, and cannot repeat a large one if its connection closes.
	proxyNoticeDelay = 600 * time.Millisecond
	// requestTimeout exceeds the longest time for which a submission is held.
	requestTimeout = 2 * time.Second
	// downloadTimeout keeps a whole stop within the 15 s of the systemd unit.
	downloadTimeout = 10 * time.Second
)

// node is one boot of a node.
type node struct {
	options Options
	// config is the file of the start. Its shards may be outdated; getFile has the current ones.
	config      *config.Node
	credentials *peer.Credentials
	metrics     *prometheus.Registry

	// reloadMutex is held while the shards change.
	reloadMutex  sync.Mutex
	file         atomic.Pointer[loadedFile]
	reloadStatus atomic.Pointer[reloadStatus]

	// hasReadOnlySegments makes a node without the storage role read the segments in its data directory.
	hasReadOnlySegments bool

	bootTime time.Time
	// healthCheckTime is that of a trusted proxy's last check.
	healthCheckTime atomic.Pointer[time.Time]
	// unplannedBootTimes is set once the node has started.
	unplannedBootTimes atomic.Pointer[[]time.Time]

	// The first value sent on outcome ends the boot.
	outcome chan error

	// startupStep is what the node waits for until components is set.
	startupStep atomic.Pointer[string]
	components  atomic.Pointer[components]
	// copyMarker is set before a storage node opens its write-ahead logs.
	copyMarker atomic.Pointer[marker.Marker]
	// stopTasks is set before components.
	stopTasks context.CancelFunc
}

// loadNode reads and checks the configuration, the keys and the certificate.
func loadNode(options Options) (n *node, err error) {
	n = &node{options: options, metrics: prometheus.NewRegistry(), outcome: make(chan error), bootTime: time.Now()}
	file, err := loadFile(options.ConfigFile)
	if err != nil {
		return nil, err
	}
	n.config = file.Node
	n.file.Store(file)
	if n.credentials, err = peer.LoadCredentials(n.config.ClusterTLS); err != nil {
		return nil, err
	}
	if err := pki.CheckHolder(n.credentials.Certificate(), n.config.Name, n.config.Roles); err != nil {
		return nil, fmt.Errorf("%s: %w", n.credentials.CertificateFile, err)
	}
	n.registerMetrics()
	return n, nil
}

// run starts the node, serves until ctx ends, and stops it in order.
func (n *node) run(ctx context.Context) error {
	n.setStartupStep("the lock on the data directory")
	adminServer := admin.NewServer(admin.Options{
		ReadStatus: n.readStatus, ReadOverview: n.readOverview, ListWaits: n.listWaits,
		Gatherer: prometheus.Gatherers{n.metrics, prometheus.GathererFunc(n.gatherShardMetrics)},
	})
	if err := n.startListener("listen.admin", n.config.Listen.Admin, adminServer.Serve); err != nil {
		return err
	}
	directoryLock, err := n.acquireDataDirectory(ctx)
	if err != nil {
		return err
	}
	defer directoryLock.Close()
	if err := checkDirectoryFormat(n.config.DataDirectory); err != nil {
		return err
	}
	if err := n.checkShardDirectories(); err != nil {
		return err
	}
	if err := checkDirectoryOwner(n.config.DataDirectory, n.getClusterIdentity(n.getFile())); err != nil {
		return err
	}

	c, err := n.openComponents(ctx)
	if err != nil {
		return err
	}
	if err := n.startListener("listen.peer", n.config.Listen.Peer, c.peerServer.Serve); err != nil {
		return err
	}
	if c.publicServer != nil {
		c.publicServer.SetHandlers(c.publicHandlers)
	}

	// The components outlive ctx, because the handover needs them.
	taskContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	defer stopTasks()
	n.stopTasks = stopTasks
	var tasks sync.WaitGroup
	for name, task := range c.tasks {
		tasks.Go(func() {
			if err := task(taskContext); err != nil && taskContext.Err() == nil {
				n.outcome <- fmt.Errorf("%s: %w", name, err)
			}
		})
	}
	n.components.Store(c)
	slog.Info("node started", "node", n.config.Name, "boot_id", c.registry.BootID(), "roles", n.config.Roles)
	n.reportState(ctx, c)

	slog.Info("node is stopping")
	c.handOver(taskContext)
	stopTasks()
	tasks.Wait()
	return nil
}

// handOver moves the node's roles to its peers while it still serves.
func (c *components) handOver(ctx context.Context) {
	runStep := func(name string, timeout time.Duration, step func(context.Context) error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err := step(ctx); err != nil {
			slog.Warn("handover step is incomplete", "step", name, "error", err)
		}
	}
	c.isStopping.Store(true)
	c.refreshState()
	if c.submissions != nil {
		c.submissions.Drain()
	}
	noticeTime := time.Now().Add(proxyNoticeDelay)
	if c.sequencer != nil {
		runStep("resign as sequencer", handoverTimeout, c.sequencer.Resign)
	}
	if c.lockMember != nil {
		runStep("resign as lock leader", handoverTimeout, c.lockMember.Resign)
	}
	if c.publicServer != nil {
		if len(c.publicServer.Clients.TrustedProxies) > 0 {
			time.Sleep(time.Until(noticeTime))
		}
		runStep("finish requests", requestTimeout, c.publicServer.Shutdown)
		runStep("finish downloads", downloadTimeout, c.publicServer.WaitForReads)
	}
}

// startListener binds address, the value of the configuration's field, and serves it in the background.
func (n *node) startListener(field, address string, serve func(net.Listener) error) error {
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false) // It lacks socket options that the servers use.
	listener, err := listenConfig.Listen(context.Background(), "tcp", address)
	for deadline := time.Now().Add(bindTimeout); errors.Is(err, syscall.EADDRINUSE) && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
		listener, err = listenConfig.Listen(context.Background(), "tcp", address)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	go func() {
		if err := serve(listener); err != nil && !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, grpc.ErrServerStopped) {
			n.outcome <- fmt.Errorf("%s: %w", field, err)
		}
	}()
	return nil
}
