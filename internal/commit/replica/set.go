package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// maxConcurrentReplays bounds the memory of Open: each replay holds one WAL record.
const maxConcurrentReplays = 4

// Options configures a Set.
type Options struct {
	Name topology.NodeName
	Logs []*ct.Log
	// Settings are what this node proposes for each shard.
	Settings map[ct.ShardName]protocol.Settings
	FS       vfs.FS
	// Directory receives one subdirectory per shard.
	Directory string
	// WasCopied says that Directory was restored from a copy. Each WAL retains
	// that fact until its shard recovers.
	WasCopied bool
	WallClock func() time.Time
	// Fail is called on a disk fault, and must lead to a restart of the process.
	Fail   func(error)
	Logger *slog.Logger

	// The remaining fields have defaults. The simulation sets them to be
	// deterministic and to reach segment and file boundaries with few entries.
	BootID         protocol.BootID
	MonotonicClock func() time.Time
	// TileHeight determines the segment size, 4^TileHeight. ReadTile requires the default.
	TileHeight    int
	MaxFileBytes  int64
	MaxChunkBytes int
}

// Set holds a node's replica of every configured shard. A replica is empty until
// the node joins that shard's write set.
type Set struct {
	options    Options
	replicas   map[ct.ShardName]*Replica
	isVerified atomic.Bool
}

// Open replays the WAL of every shard. All replicas start unrecovered.
func Open(options Options) (*Set, error) {
	options.BootID = cmp.Or(options.BootID, protocol.BootID(rand.Uint64()|1))
	options.TileHeight = cmp.Or(options.TileHeight, ct.TileHeight)
	options.MaxFileBytes = cmp.Or(options.MaxFileBytes, 64<<20)
	options.MaxChunkBytes = cmp.Or(options.MaxChunkBytes, 2<<20)
	if options.MonotonicClock == nil {
		options.MonotonicClock = time.Now
	}
	set := &Set{options: options, replicas: map[ct.ShardName]*Replica{}}
	var mutex sync.Mutex
	err := parallel.Visit(context.Background(), maxConcurrentReplays, options.Logs, func(_ context.Context, log *ct.Log) error {
		replica, err := openReplica(&set.options, log, options.WasCopied)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		set.replicas[log.Name] = replica
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, set.Close())
	}
	return set, nil
}

// Name returns the name of the local node.
func (s *Set) Name() topology.NodeName { return s.options.Name }

// Get returns the shard's replica, or nil if the shard is not configured.
func (s *Set) Get(shard ct.ShardName) *Replica { return s.replicas[shard] }

// Close closes the WAL files. Everything acknowledged is already durable.
func (s *Set) Close() (err error) {
	for _, replica := range s.replicas {
		err = errors.Join(err, replica.close())
	}
	return err
}

// Handle executes one request. Protocol refusals are part of the response; an
// error is a malformed request or a disk fault.
func (s *Set) Handle(request *protocolpb.Request) (*protocolpb.Response, error) {
	response := &protocolpb.Response{BootId: uint64(s.options.BootID)}
	switch err := s.dispatchRequest(request, response); {
	case errors.Is(err, errEpoch):
		response.Refusal = protocolpb.Refusal_REFUSAL_EPOCH
	case errors.Is(err, errBootID):
		response.Refusal = protocolpb.Refusal_REFUSAL_BOOT_ID
	case errors.Is(err, errMismatch):
		s.options.Logger.Warn("refused a chunk", "shard", request.Shard, "error", err)
		response.Refusal = protocolpb.Refusal_REFUSAL_MISMATCH
	case errors.Is(err, ErrSealed):
		response.Refusal = protocolpb.Refusal_REFUSAL_SEALED
	case errors.Is(err, ErrUnpublished):
		response.Refusal = protocolpb.Refusal_REFUSAL_UNPUBLISHED
	case err != nil:
		return nil, err
	}
	response.Clock = uint64(ct.NewTimestamp(s.options.WallClock()))
	return response, nil
}

func (s *Set) dispatchRequest(request *protocolpb.Request, response *protocolpb.Response) (err error) {
	acceptsAnyBoot := request.BootId == 0 && request.GetAppend() == nil
	if request.BootId != uint64(s.options.BootID) && !acceptsAnyBoot {
		return errBootID
	}
	if poll := request.GetPoll(); poll != nil {
		response.Reports = s.answerPoll(poll)
		return nil
	}
	replica := s.Get(ct.ShardName(request.Shard))
	if replica == nil && request.GetQuery() != nil {
		response.Reports = []*protocolpb.Report{{}} // The first node to be configured with a shard asks whether it exists.
		return nil
	} else if replica == nil {
		return fmt.Errorf("shard %q is not configured on node %s", request.Shard, s.options.Name)
	}
	addReport := func(encode func(*state, time.Time) *protocolpb.Report) *state {
		current := replica.getState()
		response.Reports = []*protocolpb.Report{encode(&current, s.options.MonotonicClock())}
		return &current
	}
	switch operation := request.Operation.(type) {
	case *protocolpb.Request_Fence:
		response.CopyProgress, err = replica.fence(operation.Fence)
		response.Content = addReport((*state).encodeReport).tail.end.Encode()
	case *protocolpb.Request_Append:
		err = replica.append(operation.Append)
		addReport((*state).encodeProgress)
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
		}
	case *protocolpb.Request_ReadTilePath:
		var tile ct.Tile
		if tile, err = ct.ParseTilePath(operation.ReadTilePath); err == nil {
			response.Content, err = replica.ReadTile(tile)
		}
	case *protocolpb.Request_ReadIssuerFingerprint:
		// The report comes first: the issuers then cover at least its head.
		addReport((*state).encodeProgress)
		var fingerprint ct.Fingerprint
		copy(fingerprint[:], operation.ReadIssuerFingerprint)
		response.Content, err = replica.readIssuer(fingerprint)
	case *protocolpb.Request_ReadKeys:
		start, records := replica.readUnsealedKeys(ct.TreeSize(operation.ReadKeys.Start), int(operation.ReadKeys.Limit), operation.ReadKeys.IncludesUnpublished)
		response.Start, response.Content = uint64(start), protocol.EncodeKeyRecords(records, protocol.KeyFilter(operation.ReadKeys.OmittedPrefixes))
		response.IsFollowing = replica.IsFollowing()
	default:
		err = fmt.Errorf("node %s does not support the requested operation", s.options.Name)
	}
	return err
}
