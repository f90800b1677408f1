package metadata

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	schemaPrefix = "https://googlechrome.github.io/CertificateTransparency/"
	// decommissionedUse is the intended use of a log that is permanently shut down.
	decommissionedUse = "decommissioned"
	// maxMergeDelaySeconds is the browsers' limit. The actual delay is zero.
	maxMergeDelaySeconds = 60
)

// Builder derives the files from the configuration and the shards' content, so that
// all nodes serve the same.
type Builder struct {
	Settings config.Metadata
	Shards   []config.Shard
	// Logs is in the order of Shards.
	Logs          []*ct.Log
	RetiredShards []config.RetiredShard
	// ReadEntry returns a serialized entry.
	ReadEntry func(context.Context, ct.ShardName, ct.LeafIndex) ([]byte, error)
	// ReadState takes an element of Shards.
	ReadState func(context.Context, config.Shard) ShardState
}

// ShardState is what a node knows of a shard's replicated state.
type ShardState struct {
	// Shard has the replicated settings instead of the file's, if they are known.
	Shard config.Shard
	// Head is the newest committed head that is known, or zero.
	Head     ct.TreeHead
	IsFrozen bool
	// StatusTimestamp is when the shard became active, or else frozen. It is zero if the node's heads do not record that.
	StatusTimestamp ct.Timestamp
	// IsNotCreated means that a zero Head is proven, as opposed to unknown.
	IsNotCreated bool
}

func (b Builder) getOperatorName() string {
	host, _, _ := strings.Cut(b.Shards[0].Origin, "/")
	return cmp.Or(b.Settings.OperatorName, host)
}

func encodeFile[File Log | OperatorList](file File) ([]byte, error) {
	content, err := json.MarshalIndent(file, "", "  ")
	return append(content, '\n'), err
}

// BuildOperatorList returns the content of OperatorListPath.
func (b Builder) BuildOperatorList(context.Context) ([]byte, error) {
	list := OperatorList{Schema: schemaPrefix + "operator_list_schema_v1.json", OperatorName: b.getOperatorName()}
	shards := slices.Clone(b.Shards)
	for _, retired := range b.RetiredShards {
		shards = append(shards, retired.Shard)
	}
	for _, shard := range shards {
		list.Logs, list.ShardNames = append(list.Logs, shard.FormatSubmissionURL()+LogPath), append(list.ShardNames, string(shard.Name))
	}
	return encodeFile(list)
}

// describeShard returns the fields that do not depend on the shard's status.
func (b Builder) describeShard(shard config.Shard, key []byte) Log {
	id := sha256.Sum256(key)
	log := Log{
		Schema:               schemaPrefix + "log_schema_v2.json",
		ID:                   id[:],
		Key:                  key,
		FriendlyName:         cmp.Or(shard.FriendlyName, fmt.Sprintf("%s %s", b.getOperatorName(), shard.Name)),
		Specification:        StaticAPI,
		MaxMergeDelaySeconds: maxMergeDelaySeconds,
		IntendedUse:          cmp.Or(b.Settings.IntendedUse, config.ProductionUse),
		IsTLSOnly:            shard.RequireServerAuth,
		Interval:             Interval{shard.NotAfterStart.UTC(), shard.NotAfterLimit.UTC()},
		Submission:           Endpoint{shard.FormatSubmissionURL()},
		Monitoring:           Endpoint{b.Settings.FormatMonitoringURL(shard)},
		Software:             Software{"tilelog"},
		ShardName:            string(shard.Name),
	}
	log.Description, log.MaxMergeDelay = log.FriendlyName, log.MaxMergeDelaySeconds
	log.SubmissionURL, log.MonitoringURL = log.Submission.URL, log.Monitoring.URL
	return log
}

// BuildLog returns the content of a shard's LogPath.
func (b Builder) BuildLog(ctx context.Context, shardIndex int) ([]byte, error) {
	return b.BuildLogInState(ctx, shardIndex, b.ReadState(ctx, b.Shards[shardIndex]))
}

// BuildLogInState is BuildLog without ReadState. It fails if the status is unknown, because the schema requires one.
func (b Builder) BuildLogInState(ctx context.Context, shardIndex int, state ShardState) ([]byte, error) {
	key, err := x509.MarshalPKIXPublicKey(b.Logs[shardIndex].PublicKey)
	if err != nil {
		return nil, err
	}
	log := b.describeShard(state.Shard, key)
	switch hasHead := state.Head != (ct.TreeHead{}); {
	case hasHead && state.IsFrozen:
		log.Status, log.StatusTime = ReadOnly, b.readStatusTime(ctx, state)
		log.FinalTreeHead = &TreeHead{Root: state.Head.Root[:], Size: uint64(state.Head.Size)}
	case hasHead:
		log.Status, log.StatusTime = Active, b.readStatusTime(ctx, state)
	case state.IsNotCreated:
		// The status has never changed, and all nodes must state the same time.
		log.Status, log.StatusTime, log.IsNotCreated = Inactive, time.Unix(0, 0).UTC(), true
	default:
		return nil, fmt.Errorf("the status of shard %s is unknown until the node reaches its write set or the lock", state.Shard.Name)
	}
	if log.Status != ReadOnly && !state.Shard.FreezeAt.IsZero() {
		log.PlannedChanges = []PlannedChange{{ReadOnly, state.Shard.FreezeAt.UTC()}}
	}
	return encodeFile(log)
}

// BuildRetiredLog returns the content of a retired shard's LogPath.
func (b Builder) BuildRetiredLog(shard config.RetiredShard) ([]byte, error) {
	log := b.describeShard(shard.Shard, shard.PublicKey)
	log.IntendedUse, log.Status, log.StatusTime = decommissionedUse, Inactive, shard.RetiredAt.UTC()
	if len(shard.FinalRootHash) > 0 {
		log.FinalTreeHead = &TreeHead{Root: shard.FinalRootHash, Size: uint64(shard.FinalTreeSize)}
	}
	return encodeFile(log)
}

// readStatusTime estimates a missing StatusTimestamp by the time of an active shard's first entry, or of
// a frozen shard's last. Without that entry, it is the date of the checkpoint.
func (b Builder) readStatusTime(ctx context.Context, state ShardState) time.Time {
	if state.StatusTimestamp != 0 {
		return state.StatusTimestamp.Time().UTC()
	}
	if state.Head.Size > 0 {
		var index ct.LeafIndex
		if state.IsFrozen {
			index = ct.LeafIndex(state.Head.Size - 1)
		}
		content, readErr := b.ReadEntry(ctx, state.Shard.Name, index)
		if leaf, _, err := ct.CutLeaf(content); readErr == nil && err == nil {
			return leaf.Timestamp().Time().UTC()
		}
	}
	return state.Head.Timestamp.Time().UTC().Truncate(24 * time.Hour)
}
