package node

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/cluster"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/shardcheck"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/lock/member"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/public"
	"navarretrust.example/tilelog/internal/frontend/publictls"
	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/frontend/traffic"
	"navarretrust.example/tilelog/internal/operator/operatorserver"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

// The entries of the data directory.
const (
	membershipFile   = "nodes.json"
	rootsFile        = "roots.json"
	lockDirectory    = "lock"
	walDirectory     = "wal"
	segmentDirectory = "segments"
	dedupDirectory   = "dedup"
)

// components are the parts of a running node. Those of a role that it lacks are nil.
type components struct {
	pool        *peer.Pool
	peerServer  *peer.Server
	monitor     *monitor.Monitor
	registry    *cluster.Registry
	lock        *lock.Client
	lockMember  *member.Member
	lockPorts   lockPortProber
	replicas    *replica.Set
	writeSets   *writeset.Client
	sequencer   *sequencer.Service
	segments    *storage.Store
	tiles       *tiles.Reader
	evidence    *evidence.Service
	index       *dedup.Index
	roots       *roots.Manager
	submissions *submit.Handler

	shardCheck      *shardcheck.Checker
	recoveryWatcher *writeset.RecoveryWatcher

	scheduler      *scheduler.Scheduler
	refusals       *refusal.Writer
	publicServer   *public.Server
	publicHandlers public.Handlers
	publicTLS      publictls.Source

	tasks      map[string]func(context.Context) error
	waitLists  []func() []string
	isStopping atomic.Bool

	verificationLists []func() []string
	// lostShards maps a ct.ShardName to the *operatorpb.MirroredShard that watchLostShards last found.
	lostShards sync.Map
}

// component works in the background, and lists what keeps the node from serving.
type component interface {
	Run(context.Context) error
	Waiting() []string
}

func (c *components) addComponent(name string, added component) {
	c.tasks[name] = added.Run
	c.waitLists = append(c.waitLists, added.Waiting)
}

func (n *node) joinDataPath(name string) string { return filepath.Join(n.config.DataDirectory, name) }

// openComponents constructs the components, each after those that it uses.
func (n *node) openComponents(ctx context.Context) (*components, error) {
	c := &components{
		pool:       peer.NewPool(n.credentials),
		peerServer: peer.NewServer(n.credentials, operatorserver.NewAuditOptions(slog.Default())...),
		monitor:    monitor.New(n.config.Name, time.Now),
		tasks:      map[string]func(context.Context) error{},
	}
	c.tasks["processor count"] = func(ctx context.Context) error {
		return adaptProcessorCount(ctx, func() bool { return n.isOnCommitPath(c) })
	}
	if !n.makesCommitCalls() {
		c.pool.RedialInterval = peer.SlowRedialInterval
	}
	n.setStartupStep("the check that this node is not running elsewhere")
	if err := n.openMembership(ctx, c); err != nil {
		return nil, err
	}
	n.setStartupStep("the data directory to be read")
	for _, open := range []func(*components) error{
		n.startPublicServer, n.openScheduler,
		func(*components) error { return n.checkTombstones(n.getFile().Logs) },
		n.openReplicas, n.openWriteSets, n.openMonitorExchange, n.openSegments, n.openEvidence, n.openUploadServer, n.openIndex, n.openRoots, n.openPublicAPI,
		n.openVerification, n.openOperatorService, n.openActivityService, n.openReload,
	} {
		if err := open(c); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (n *node) openMembership(ctx context.Context, c *components) (err error) {
	c.registry, err = cluster.New(cluster.Options{
		Self:      n.describeSelf(),
		Seeds:     n.config.SeedNodes(),
		CacheFile: n.joinDataPath(membershipFile),
		Pool:      c.pool,
		Server:    c.peerServer,
		IsStandby: func(name topology.NodeName) bool {
			standbys, _ := policy.ListStandbys(c.registry.Nodes())
			return slices.Contains(standbys, name)
		},
		RelayedPrefixes: []string{lock.RecordPrefix, roots.LockDigestKey},
		GetEtcd:         func() *clientv3.Client { return c.lock.Etcd() },
		SelectRelay:     func(failed topology.NodeName) topology.NodeName { return c.lock.SelectMember(failed) },
	})
	if err != nil {
		return err
	}
	c.addComponent("membership", c.registry)
	if err := n.openLock(c); err != nil {
		return err
	}
	return c.registry.Admit(ctx)
}

// openReplicas refreshes the marker of a copied directory only after the
// replicas have durably recorded that it is a copy.
func (n *node) openReplicas(c *components) error {
	if !n.config.HasRole(topology.RoleStorage) {
		return nil
	}
	copyMarker, err := n.openMarker(c)
	if err == nil {
		err = copyMarker.PrepareLogs()
	}
	if err != nil {
		return err
	}
	n.copyMarker.Store(copyMarker)
	c.replicas, err = replica.Open(replica.Options{
		Name:      n.config.Name,
		Logs:      n.getFile().Logs,
		FS:        n.newWALFileSystem(c),
		Directory: n.joinDataPath(walDirectory),
		Settings:  n.getFile().listSettings(),
		WasCopied: copyMarker.WasCopied,
		WallClock: n.options.Now,
		Fail:      n.reportDiskFault,
		Logger:    slog.Default(),

		CheckPeers: func(name ct.ShardName, hasHead bool) error { return n.checkPeers(c, name, hasHead) },
	})
	if err != nil {
		return fmt.Errorf("open write-ahead logs: %w", err)
	}
	if err := copyMarker.Refresh(); err != nil {
		return fmt.Errorf("%w: %w", errDiskFault, err)
	}
	c.tasks["write-ahead log"], c.verificationLists = c.replicas.Run, append(c.verificationLists, c.replicas.Unverified)
	c.tasks["copy marker"] = func(ctx context.Context) error {
		if err := copyMarker.Run(ctx); err != nil {
			return fmt.Errorf("%w: %w", errDiskFault, err)
		}
		return nil
	}
	return nil
}

func (n *node) openWriteSets(c *components) error {
	transport := writeset.Transport{Pool: c.pool, Replicas: c.replicas, Scheduler: c.scheduler}
	records := lock.NewSharedReader(c.lock)
	c.writeSets = writeset.NewClient(writeset.Options{
		Transport: transport, Monitor: c.monitor, Logs: n.getFile().Logs, Lock: records, Nodes: c.registry.Nodes, Zone: n.config.Zone, WriteSetSize: n.config.WriteSetSize,
		IsLockNode:       n.config.HasRole(topology.RoleLock),
		GetRelayedRecord: func(id ct.LogID) []byte { return c.registry.GetRelayedValue(lock.FormatKey(id)) },
	})
	c.shardCheck = n.openShardCheck(c, records)
	if c.replicas != nil {
		c.writeSets.RegisterServer(c.peerServer)
		watcher := writeset.NewRecoveryWatcher(c.writeSets, c.shardCheck.ListStorageNodes)
		watcher.RequestProof = func(ctx context.Context, log *ct.Log) error {
			return c.shardCheck.RequestProof(ctx, log, c.lock.SelectMember(""))
		}
		c.recoveryWatcher = watcher
		c.addComponent("write set recovery", watcher)
		c.verificationLists = append(c.verificationLists, watcher.Unverified)
	}
	if n.config.HasRole(topology.RoleSequencer) {
		c.sequencer = sequencer.NewService(sequencer.Options{
			Name:            n.config.Name,
			Signers:         n.getFile().Signers,
			Settings:        n.getFile().listSettings(),
			Lock:            c.lock.WithHedging(),
			Transport:       transport,
			Monitor:         c.monitor,
			Nodes:           c.registry.ListJoinedNodes,
			WallClock:       n.options.Now,
			EvidenceSources: n.listEvidenceSources(),
			FetchEvidence:   c.fetchEvidence,
			ClaimGeneration: c.claimGeneration,
			GetMirroredSize: c.getMirroredSize,
			OpenRing:        c.openRing,
			ReadMirrorTail:  c.readMirrorTail,
			CheckMirror:     c.checkMirrorWrites,
			NotifyTakeover:  c.notifyTakeover,
			Registerer:      n.metrics,
			Logger:          slog.Default(),

			FetchMirrorEvidence:    n.newMirrorFetcher(c),
			GetMonitoredCheckpoint: c.getMonitoredCheckpoint,
		})
		c.sequencer.Register(c.peerServer)
		c.addComponent("sequencer", c.sequencer)
	}
	return nil
}

func (n *node) openSegments(c *components) (err error) {
	options := storage.Options{
		Monitor:            c.monitor,
		Name:               n.config.Name,
		Logs:               n.getFile().Logs,
		Registry:           c.registry,
		Pool:               c.pool,
		Server:             c.peerServer,
		Etcd:               c.lock.Etcd(),
		WriteSet:           c.writeSets,
		Scheduler:          c.scheduler,
		LockNeverRollsBack: len(n.config.ExternalLock.Endpoints) == 0,
		WriteSetSize:       n.config.WriteSetSize,
		GetReplica:         func(shard ct.ShardName) storage.Replica { return c.replicas.Get(shard) },
		ReadWriteSet: func(ctx context.Context, shard ct.ShardName) ([]topology.NodeName, topology.NodeName, error) {
			description, err := c.writeSets.Describe(ctx, shard)
			return description.WriteSet, description.Sequencer, err
		},
		Fail:       n.reportDiskFault,
		Registerer: n.metrics,
		Logger:     slog.Default(),
	}
	if n.config.HasRole(topology.RoleStorage) || n.hasReadOnlySegments {
		options.Directory, options.IsReadOnly = n.joinDataPath(segmentDirectory), n.hasReadOnlySegments
	}
	if options.Archive, err = n.buildArchiveSettings(c); err != nil {
		return err
	}
	if c.segments, err = storage.Open(options); err != nil {
		return fmt.Errorf("open segments: %w", err)
	}
	c.addComponent("segments", c.segments)
	c.tiles = tiles.NewReader(tiles.Options{Logs: n.getFile().Logs, WriteSet: c.writeSets, Segments: c.segments})
	return nil
}

func (n *node) openIndex(c *components) (err error) {
	options := dedup.Options{
		Monitor:           c.monitor,
		Name:              n.config.Name,
		Zone:              n.config.Zone,
		Logs:              n.getFile().Logs,
		Registry:          c.registry,
		Pool:              c.pool,
		Server:            c.peerServer,
		WriteSet:          c.writeSets,
		Segments:          c.segments,
		Scheduler:         c.scheduler,
		GetRequiredCopies: c.segments.GetRequiredCopies,
		Fail:              n.reportDiskFault,
		Registerer:        n.metrics,
		Logger:            slog.Default(),
	}
	if n.config.HasRole(topology.RoleStorage) {
		options.Directory = n.joinDataPath(dedupDirectory)
	}
	if c.index, err = dedup.New(options); err != nil {
		return fmt.Errorf("open deduplication index: %w", err)
	}
	c.addComponent("deduplication index", c.index)
	return nil
}

func (n *node) openRoots(c *components) (err error) {
	if !n.config.HasRole(topology.RoleSubmit) {
		return nil
	}
	c.roots, err = roots.NewManager(roots.Options{
		Node:               n.config.Name,
		Files:              roots.Files{Roots: n.config.RootsFiles, BlockedKeys: n.config.BlockedKeysFiles},
		ReadRevision:       n.newRevisionReader(),
		ListNodes:          c.registry.Nodes,
		IsRegistered:       c.registry.Synced,
		StatePath:          n.joinDataPath(rootsFile),
		Lock:               c.lock.Etcd(),
		GetRelayedValue:    c.registry.GetRelayedValue,
		Signers:            n.getFile().Signers,
		DefersWrites:       !slices.ContainsFunc(n.config.Seeds, func(seed config.Seed) bool { return seed.Name == n.config.Name }),
		CCADBURL:           n.config.CCADBURL,
		CCADBApplicantsURL: n.config.CCADBApplicantsURL,
		Registerer:         n.metrics,
		Logger:             slog.Default(),
	})
	if err != nil {
		return err
	}
	c.addComponent("roots", c.roots)
	return nil
}

// startPublicServer precedes the reading of the data directory, so that requests wait or get a 503
// meanwhile. After a refused connection, a CT client backs off exponentially.
func (n *node) startPublicServer(c *components) error {
	if !n.config.ServesPublic() {
		return nil
	}
	c.refusals = refusal.NewWriter(n.metrics)
	c.publicServer = public.NewServer(c.refusals)
	c.publicServer.RegisterMetrics(n.metrics)
	c.publicServer.SetPrefixes(public.NewPrefixes(n.config))
	c.publicServer.Clients = admission.Identifier{TrustedProxies: n.config.TrustedProxies}
	if err := n.openPublicTLS(c); err != nil {
		return err
	}
	return n.startListener("listen.public", n.config.Listen.Public, c.publicServer.Serve)
}

func (n *node) openPublicAPI(c *components) error {
	if c.publicServer == nil {
		return nil
	}
	clients := admission.Identifier{TrustedProxies: n.config.TrustedProxies}
	var reads *read.Handler
	if n.config.HasRole(topology.RoleRead) {
		reads = read.NewHandler(read.Options{
			Logs:               n.getFile().Logs,
			Tiles:              c.tiles,
			Clients:            clients,
			Refusals:           c.refusals,
			Registerer:         n.metrics,
			Scheduler:          c.scheduler,
			ClientLimit:        traffic.Limit{RequestsPerSecond: n.config.ClientLimits.ReadsPerSecond, Exempt: n.config.ClientLimits.Exempt},
			BulkBytesPerSecond: n.config.BulkReadBytesPerSecond,
		})
	}
	if n.config.HasRole(topology.RoleSubmit) {
		sequencers := sequencer.NewClient(sequencer.ClientOptions{
			Pool: c.pool, Nodes: c.registry.Nodes, WriteSets: c.writeSets, Local: c.sequencer, Replicas: c.replicas,
		})
		c.tasks["open links"] = func(ctx context.Context) error { return c.keepLinksOpen(ctx, n.config.Name, sequencers) }
		c.submissions = submit.NewHandler(submit.Options{
			GetNodeCount:  sequencers.CountSubmitNodes,
			Shards:        n.getFile().listSubmitShards(),
			Roots:         c.roots.Store(),
			Index:         c.index,
			Sequencer:     sequencers,
			DescribeShard: c.writeSets.Describe,
			GetSettings:   c.writeSets.GetSettings,
			Tiles:         c.tiles,
			Clients:       clients,
			ClientLimit:   traffic.Limit{RequestsPerSecond: n.config.ClientLimits.SubmissionsPerSecond, Exempt: n.config.ClientLimits.Exempt},
			Scheduler:     c.scheduler,
			Refusals:      c.refusals,
			Registerer:    n.metrics,
			ReadKeys:      c.writeSets.ReadKeys,
			FindIssuers:   c.writeSets.FindIssuers,

			GetLatestCheckpoint: c.writeSets.LatestCheckpoint,
		})
	}
	c.publicHandlers = public.Handlers{
		Submit: c.submissions, Read: reads, Routes: n.listDocumentRoutes(c), CheckShard: n.newShardGuard(c),
		Health: public.HealthOptions{ObserveCheck: n.recordHealthCheck, GetWeight: n.newWeightMeter(c).GetWeight},
	}
	return nil
}

func (f *loadedFile) listSubmitShards() (shards []submit.Shard) {
	settings := f.listSettings()
	for _, signer := range f.Signers {
		shards = append(shards, submit.Shard{Signer: signer, Settings: settings[signer.Name]})
	}
	return shards
}
