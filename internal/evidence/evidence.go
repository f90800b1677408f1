// Package evidence keeps witnesses and the mirror up to date, and asks them how far a
// shard had come when no running node remembers. Only a cold start, and the first batch
// after a long interruption, wait for it. The commits of a synchronous shard also stop if its tiles lag by a lap of the ring.
package evidence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence/mirror"
	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// publication is a checkpoint, and the head of the sequencer that offers it to the sources.
type publication struct {
	checkpoint ct.Checkpoint
	head       protocol.Head
}

// publishFunc succeeds once a source holds the checkpoint. Calls do not overlap.
type publishFunc func(context.Context, publication) error

// mirrorShard is the part of mirror.Shard that is no publishFunc.
type mirrorShard interface {
	ProbeService(context.Context)
	CheckWrites(context.Context) error
	ReadEvidence(context.Context) (machine.MirrorEvidence, error)
	ReadGenerationRecord(context.Context) (machine.MirrorEvidence, error)
	ClaimGeneration(context.Context, protocol.Generation) error
	RepairIssuers(ctx context.Context, certificates [][]byte) error
	ForgetCheckedIssuers()
	RepairTiles(ctx context.Context, checkpoint ct.Checkpoint, firstTile ct.Tile) (missingCount int, _ error)
	ReadTail(context.Context, ring.State, *protocolpb.ReadTail) (*protocolpb.Chunk, error)
	TakeRegression() bool
	GetMirroredSize() (_ ct.TreeSize, isKnown bool)
	GetCheckpointTimestamp() (_ ct.Timestamp, isUnfilled bool)
	RefreshCheckpointTimestamp(context.Context)
	ForgetState()
	WriteMetadata(ctx context.Context, content []byte) error
}

// The mirror has two publishers, so that a long upload does not delay its generation record.
const (
	mirrorSource     = "mirror"
	generationSource = "generation record"
)

// Options configures a Service.
type Options struct {
	Name      topology.NodeName
	Sources   config.OutsideEvidence
	Signers   []*ct.Signer
	Tiles     *tiles.Reader
	Scheduler *scheduler.Scheduler
	// GetServedHead selects the shards that this node publishes. Two publishers are safe.
	// The head's epoch, generation and mode are those of a signed head.
	GetServedHead func(ct.ShardName) (head protocol.Head, isSequencer bool)
	// IsMonitored, if not nil, reports whether monitors read a shard from the mirror. IsStandby is required to run with a mirror.
	IsMonitored, IsStandby func(ct.ShardName) bool
	// BuildMetadata returns the shard's metadata.LogPath as of a head whose lifecycle is committed.
	BuildMetadata func(context.Context, ct.ShardName, protocol.Head) ([]byte, error)
	// DescribeShard queries a majority of the write set.
	DescribeShard func(context.Context, ct.ShardName) (writeset.Description, error)
	CallMember    func(context.Context, topology.NodeName, *protocolpb.Request) (*protocolpb.Response, error)
	// HaltShard ends the shard's signing permanently, on every node.
	HaltShard func(shard ct.ShardName, reason string)
	// EndTerm makes this node's sequencer resign, so that a takeover compares the shard with the ring. signed is the source's checkpoint, or zero.
	EndTerm func(shard ct.ShardName, signed ct.TreeHead, reason string)
	// Pool and Nodes reach the nodes that upload tiles. Without them, this node uploads all.
	Pool       *peer.Pool
	Nodes      func() []topology.Node
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Service runs on every node with the sequencer role.
type Service struct {
	options   Options
	metrics   metrics
	witnesses []*witness.Client
	// bucket is nil without a mirror.
	bucket *mirror.Bucket
	shards table.Table[ct.ShardName, *shard]
}

type shard struct {
	signer  *witness.LogSigner
	sources map[string]publishFunc
	// sizeReaders has each witness. mirror is nil without a mirror.
	sizeReaders map[string]func(context.Context) (ct.TreeHead, error)
	mirror      mirrorShard
	isMonitored atomic.Bool
	collector   witness.Collector
	// publishers is nil unless this node publishes the shard.
	publishers atomic.Pointer[[]*publisher]
	takeovers  chan struct{}
	// lastUpload is the mirror's newest complete publication, until waitForUpload takes it.
	lastUpload atomic.Pointer[publication]
	// uploadEpoch is nil before the first upload. All that mirror knows of the tiles was read or written in that epoch.
	uploadEpoch atomic.Pointer[protocol.Epoch]
	// mirroredMetadata is nil unless the mirror is known to have the metadata file.
	mirroredMetadata atomic.Pointer[metadataVersion]

	mutex sync.Mutex
	// known merges every answer so far, so that a halted shard does not resume when
	// the source that is ahead stops answering.
	known ct.TreeHead

	// hasForked is set once a source proves a fork.
	hasForked atomic.Bool
}

// NewService checks the keys and credentials of the sources. It sends no request.
func NewService(options Options) (*Service, error) {
	s := &Service{options: options, metrics: newMetrics(options.Registerer)}
	for _, configured := range options.Sources.Witnesses {
		client, err := witness.NewClient(configured)
		if err != nil {
			return nil, err
		}
		s.witnesses = append(s.witnesses, client)
	}
	if options.Sources.HasMirror() {
		bucket, err := mirror.OpenBucket(options.Sources.Mirror)
		if err != nil {
			return nil, err
		}
		s.bucket, bucket.Scheduler, bucket.NodeName = bucket, options.Scheduler, options.Name
	}
	for _, signer := range options.Signers {
		if err := s.AddShard(signer); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// AddShard adds to Options.Signers.
func (s *Service) AddShard(signer *ct.Signer) error {
	logSigner, err := witness.NewLogSigner(signer)
	if err != nil {
		return err
	}
	state := &shard{
		signer: logSigner, sources: map[string]publishFunc{}, takeovers: make(chan struct{}, 1),
		sizeReaders: map[string]func(context.Context) (ct.TreeHead, error){},
	}
	for _, client := range s.witnesses {
		s.addWitness(state, client)
	}
	if s.bucket != nil {
		s.addMirror(state)
	}
	s.shards.Add(signer.Name, state)
	return nil
}

// RemoveShard returns once the shard is no longer published.
func (s *Service) RemoveShard(name ct.ShardName) {
	s.shards.Remove(name)
	s.metrics.conflict.DeletePartialMatch(prometheus.Labels{"shard": string(name)})
}

func (s *Service) addWitness(state *shard, client *witness.Client) {
	name, target := "witness "+client.Name(), client.OpenShard(state.signer, s.options.Tiles, &state.collector)
	state.sizeReaders[name] = target.ReadHead
	s.addSource(state, name, func(ctx context.Context, p publication) error { return target.Publish(ctx, p.checkpoint) })
}

func (s *Service) addMirror(state *shard) {
	target := s.bucket.OpenShard(state.signer.Signer, s.options.Tiles)
	state.mirror = target
	s.refreshMonitoring(state)
	if s.options.Pool != nil {
		target.SetUploaders(func() []mirror.Uploader { return s.listUploaders(state.signer.Log) })
	}
	s.addSource(state, generationSource, func(ctx context.Context, p publication) error {
		if p.head.Mirror.Mode.NeedsPut() {
			return target.ConfirmGeneration(ctx, p.head.Generation, p.checkpoint)
		}
		return target.RecordCheckpoint(ctx, p.head.Generation, p.checkpoint)
	})
	s.addSource(state, mirrorSource, func(ctx context.Context, p publication) (err error) {
		state.enterUploadEpoch(p.head.Epoch)
		switch {
		case p.head.IsPinned():
			err = target.Upload(ctx, p.checkpoint) // The generation record remains the lost cluster's.
		case p.head.Mirror.Mode.NeedsPut():
			err = target.UploadIfChanged(ctx, p.checkpoint)
		default:
			err = target.Publish(ctx, p.head.Generation, p.checkpoint)
		}
		if err == nil {
			err = s.publishMetadata(ctx, state, p.head)
		}
		if err == nil {
			state.lastUpload.Store(&p)
		}
		return err
	})
}

// GetBucket returns nil without a mirror.
func (s *Service) GetBucket() *mirror.Bucket { return s.bucket }

func (s *Service) addSource(state *shard, name string, publish publishFunc) {
	detector := &conflictDetector{publishToSource: publish, service: s, shard: state, sourceName: name, errorLogs: rate.Sometimes{Interval: warningInterval}}
	state.sources[name] = detector.publish
}

// FetchEvidence waits for every source, or for ctx. The head has the greatest size and
// timestamp that any source has reported to this process, also with an error. The error
// names each source that did not answer.
func (s *Service) FetchEvidence(ctx context.Context, name ct.ShardName) (machine.Evidence, error) {
	state := s.shards.Get(name)
	evidence := machine.Evidence{HasMirror: state.mirror != nil}
	var errs []error
	addAnswer := func(sourceName string, head ct.TreeHead, err error) {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", sourceName, err))
		} else {
			state.known = mergeHeads(state.known, head)
			evidence.SourceHeads = append(evidence.SourceHeads, head)
		}
		evidence.Head = state.known
	}
	var queries sync.WaitGroup
	for sourceName, readSize := range state.sizeReaders {
		queries.Go(func() {
			head, err := readSize(ctx)
			addAnswer(sourceName, head, err)
		})
	}
	if evidence.HasMirror {
		mirrored, err := state.mirror.ReadEvidence(ctx)
		if addAnswer(mirrorSource, mergeHeads(mirrored.Signed, mirrored.Complete), err); err == nil {
			evidence.Mirror = &mirrored
		} else if errors.Is(err, mirror.ErrGenerationUnreadable) {
			evidence.PartialMirror = &mirrored
		}
	}
	queries.Wait()
	err := errors.Join(errs...)
	if err != nil && len(evidence.SourceHeads) > 0 && evidence.HasMirror == (evidence.Mirror != nil) {
		err = fmt.Errorf("%w: %w", machine.ErrPartialEvidence, err)
	}
	return evidence, err
}

// FetchMirrorEvidence implements machine.Environment.FetchMirrorEvidence.
func (s *Service) FetchMirrorEvidence(ctx context.Context, name ct.ShardName) (machine.MirrorEvidence, error) {
	return s.shards.Get(name).mirror.ReadGenerationRecord(ctx)
}

// ClaimGeneration implements machine.Environment.ClaimGeneration.
func (s *Service) ClaimGeneration(ctx context.Context, name ct.ShardName, generation protocol.Generation) error {
	if target := s.shards.Get(name).mirror; target != nil {
		return target.ClaimGeneration(ctx, generation)
	}
	return nil
}

// CheckMirrorWrites returns an error if there is a mirror, and it would refuse the writes of ClaimGeneration.
func (s *Service) CheckMirrorWrites(ctx context.Context, name ct.ShardName) error {
	if state := s.shards.Get(name); state != nil && state.mirror != nil {
		return state.mirror.CheckWrites(ctx)
	}
	return nil
}

func mergeHeads(a, b ct.TreeHead) ct.TreeHead {
	if b.Size > a.Size || b.Size == a.Size && b.Timestamp > a.Timestamp {
		a, b = b, a
	}
	a.Timestamp = max(a.Timestamp, b.Timestamp)
	return a
}
