package replica

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Options configures a Set.
type Options struct {
	Name topology.NodeName
	Logs []*ct.Log
	// Settings are what this node proposes for each shard, until ProposeSettings.
	Settings map[ct.ShardName]protocol.Settings
	FS       vfs.FS
	// Directory receives JournalDirectory and one subdirectory per shard.
	Directory string
	// WasCopied says that Directory was restored from a copy. Each WAL retains
	// that fact until its shard recovers.
	WasCopied bool
	WallClock func() time.Time
	// Fail is called on a disk fault, and must lead to a restart of the process.
	Fail   func(error)
	Logger *slog.Logger
	// CheckPeers returns nil if the shard needs nothing from this disk. hasHead says that the
	// readable files show its creation. Without CheckPeers, Open replaces no unreadable file.
	CheckPeers func(name ct.ShardName, hasHead bool) error

	// The remaining fields have defaults. The simulation sets them to be
	// deterministic and to reach segment and file boundaries with few entries.
	BootID         protocol.BootID
	MonotonicClock func() time.Time
	// StartTask runs the journal's write for HandleRound.
	StartTask func(func())
	// TileHeight determines the segment size, 4^TileHeight. ReadTile requires the default.
	TileHeight    int
	MaxFileBytes  int64
	MaxChunkBytes int
	// MaxPullBytes bounds what one pull adds to the journal's queue.
	MaxPullBytes int
}

// Set holds a node's replica of every configured shard. A replica is empty until
// the node joins that shard's write set.
type Set struct {
	options Options
	// replicas changes only under snapshotMutex, once Open has returned.
	replicas table.Table[ct.ShardName, *Replica]
	// storedShards has each shard that is not configured, but has a head or a promise on this disk.
	storedShards table.Table[ct.ShardName, bool]
	proposals    atomic.Pointer[map[ct.ShardName]protocol.Settings]
	journal      *wal.Journal
	isVerified   atomic.Bool
	// discardCount is the number of times that Open has discarded damaged records.
	discardCount atomic.Uint64
	// promiseChanges announces a new promised epoch of any shard.
	promiseChanges wait.Broadcast

	suspensionMutex sync.Mutex
	suspensions     protocol.SuspensionDetector

	compactionRequests chan struct{}
	// snapshotFile is the journal file that the snapshots of all shards have reached.
	snapshotFile atomic.Uint64
	// snapshotMutex serializes snapshots, and guards snapshotErr, after which none is written.
	snapshotMutex sync.Mutex
	snapshotErr   error
	// hasSparseFiles says that the last compaction left journal files to empty. snapshotMutex guards it.
	hasSparseFiles bool
}

// Name returns the name of the local node.
func (s *Set) Name() topology.NodeName { return s.options.Name }

// Get returns the shard's replica, or nil if the shard was never configured in this boot.
// A removed replica is unrecovered, and accepts no write.
func (s *Set) Get(shard ct.ShardName) *Replica { return s.replicas.Get(shard) }

// dispatchRequest leaves the report of a fence or append to finishRound.
func (s *Set) dispatchRequest(request *protocolpb.Request, response *protocolpb.Response) (err error) {
	acceptsAnyBoot := request.BootId == 0 && request.GetAppend() == nil
	if request.BootId != uint64(s.options.BootID) && !acceptsAnyBoot {
		return errBootID
	}
	if poll := request.GetPoll(); poll != nil {
		response.Reports, response.AcceptsBlocks = s.answerPoll(poll), true
		return nil
	}
	replica := s.replicas.Find(ct.ShardName(request.Shard))
	if replica == nil && !s.storedShards.Find(ct.ShardName(request.Shard)) && request.GetQuery() != nil {
		response.Reports = []*protocolpb.Report{{}} // The first node to be configured with a shard asks whether it exists.
		return nil
	} else if replica == nil {
		return fmt.Errorf("shard %q is not configured on node %s", request.Shard, s.options.Name)
	}
	addReport := func(encode func(*state, time.Time) *protocolpb.Report) {
		current := replica.getState()
		response.Reports = []*protocolpb.Report{encode(&current, s.options.MonotonicClock())}
	}
	switch operation := request.Operation.(type) {
	case *protocolpb.Request_Fence:
		response.CopyProgress, err = replica.fence(operation.Fence)
	case *protocolpb.Request_Append:
		err = replica.append(operation.Append)
	case *protocolpb.Request_StoreRestriction:
		err = replica.storeRestriction(operation.StoreRestriction)
	case *protocolpb.Request_ReadTail:
		response.Chunk, err = replica.readTail(operation.ReadTail)
	case *protocolpb.Request_Publish:
		replica.publish(protocol.ParseCheckpoint(operation.Publish))
	case *protocolpb.Request_Query:
		addReport((*state).encodeReport)
	case *protocolpb.Request_WriteBackNote:
		var checkpoint ct.Checkpoint
		if checkpoint, err = replica.log.VerifyCheckpoint(operation.WriteBackNote); err == nil {
			replica.publish(checkpoint)
			addReport((*state).encodeProgress)
		}
	case *protocolpb.Request_ReadIssuerFingerprint:
		// The report comes first: the issuers then cover at least its head.
		addReport((*state).encodeProgress)
		var fingerprint ct.Fingerprint
		copy(fingerprint[:], operation.ReadIssuerFingerprint)
		response.Content, err = replica.readIssuer(fingerprint)
	case *protocolpb.Request_ReadSealed:
		response.Content, response.Start, err = replica.readSealed(operation.ReadSealed.TilePath)
	case *protocolpb.Request_ReadKeys:
		response.Content, response.Start = replica.encodeKeys(operation.ReadKeys)
		response.IsFollowing = replica.IsFollowing()
	default:
		err = fmt.Errorf("node %s does not support the requested operation", s.options.Name)
	}
	return err
}
