package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/cluster/clusterpb"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

const (
	formatVersion = 1

	tablePrefix = "/nodes/"
	// sequenceKey gets a random value with every change, which lets a follower
	// detect missed events with a one-key read. It is not a valid node name.
	sequenceKey = tablePrefix + "~sequence"
)

// ErrUnknownNode means that the membership table has no node of the given name.
var ErrUnknownNode = errors.New("unknown node")

var errNewerFormat = errors.New("unsupported membership format")

// record is a node's row as stored in the lock.
type record struct {
	Version int `json:"version"`
	topology.Node
	BootID BootID `json:"boot_id,omitempty"`
	// Suspected is set by a peer that gets no answer, and cleared by the node itself.
	Suspected bool `json:"suspected,omitempty"`
	// DownSince is when a peer set the state to down, by its clock.
	DownSince time.Time `json:"down_since,omitzero"`
	// Removed marks a tombstone, which hides a node that seed lists still name.
	Removed bool `json:"removed,omitempty"`
	// RemovalCount is how often the name has been removed. It orders the records that caches restore.
	RemovalCount int `json:"removal_count,omitempty"`
	// DrainCount is how often an operator has set or cleared Draining.
	DrainCount int `json:"drain_count,omitempty"`

	revision int64 // the key's ModRevision; 0 if the key is absent
}

// mergeDecisions adds to stored the removal or drain that r has, if a restore of the lock has lost it.
func (r record) mergeDecisions(stored record) (merged record, isChanged bool) {
	switch {
	case r.Removed && stored.RemovalCount < r.RemovalCount,
		// A node has the count of a tombstone only after it has joined again.
		!r.Removed && stored.Removed && r.DrainCount > 0 && r.RemovalCount >= max(stored.RemovalCount, 1):
		r.revision = stored.revision
		return r, true
	case !stored.Removed && cmp.Or(stored.RemovalCount-r.RemovalCount, stored.DrainCount-r.DrainCount) < 0:
		stored.Draining, stored.DrainCount, stored.RemovalCount = r.Draining, r.DrainCount, r.RemovalCount
		return stored, true
	default:
		return stored, false
	}
}

// decodeVersioned decodes a JSON object that has a "version" field.
func decodeVersioned[T any](source string, content []byte) (decoded T, err error) {
	var header struct {
		Version int `json:"version"`
	}
	if json.Unmarshal(content, &header) == nil && header.Version > formatVersion {
		return decoded, fmt.Errorf("%w: %s has version %d, newer than %d", errNewerFormat, source, header.Version, formatVersion)
	}
	if err := json.Unmarshal(content, &decoded); err != nil {
		return decoded, fmt.Errorf("decode %s: %w", source, err)
	}
	return decoded, nil
}

func convertPair(pair *mvccpb.KeyValue) *clusterpb.StoredRecord {
	return &clusterpb.StoredRecord{Key: pair.Key, Value: pair.Value, Revision: pair.ModRevision}
}

func decodeRecord(key string, value []byte) (decoded record, err error) {
	// Every node decodes every record, so the usual case takes one pass.
	if json.Unmarshal(value, &decoded) != nil || decoded.Version > formatVersion {
		decoded, err = decodeVersioned[record](key, value)
	}
	if err == nil && (key != tablePrefix+string(decoded.Name) || pki.CheckName(decoded.Name) != nil) {
		return record{}, fmt.Errorf("record %.100q has the invalid node name %.100q", key, decoded.Name)
	}
	return decoded, err
}

// readRecord substitutes the last known record for an invalid one, so that no value in the lock stops a node
// or hides the other records. The substitute has no boot ID, so its node overwrites it, or becomes down.
func (r *Registry) readRecord(stored *clusterpb.StoredRecord) (result record, isKnown bool) {
	result, err := decodeRecord(string(stored.Key), stored.Value)
	if err != nil {
		r.options.Logger.Warn("ignoring an invalid membership record", "error", err)
		result = r.getRow(topology.NodeName(strings.TrimPrefix(string(stored.Key), tablePrefix))).record
		result.BootID = ""
	}
	result.revision = stored.Revision
	return result, result.Name != ""
}

// swapRecord stores next unless its key has changed since next.revision.
func (r *Registry) swapRecord(ctx context.Context, next record) (isSwapped bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	next.Version = formatVersion
	value, err := json.Marshal(next)
	if err != nil {
		return false, err
	}
	key := tablePrefix + string(next.Name)
	response, err := r.options.GetEtcd().Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(key), "=", next.revision)).
		Then(clientv3.OpPut(key, string(value)), clientv3.OpPut(sequenceKey, rand.Text()[:12])).
		Commit()
	return err == nil && response.Succeeded, err
}

// updateRecord applies change to the current record of a node, retrying on conflicts.
func (r *Registry) updateRecord(ctx context.Context, name topology.NodeName, change func(*record) error) error {
	for {
		response, err := r.options.GetEtcd().Get(ctx, tablePrefix+string(name))
		if err != nil {
			return err
		}
		// A seed that never registered is in the snapshot but has no record.
		node, exists := r.FindNode(name)
		current := record{Node: node}
		if len(response.Kvs) > 0 {
			current, exists = r.readRecord(convertPair(response.Kvs[0]))
			current, _ = r.getRow(name).mergeDecisions(current)
			exists = exists && !current.Removed
		}
		if !exists {
			return fmt.Errorf("%w %q", ErrUnknownNode, name)
		}
		if err := change(&current); err != nil {
			return err
		}
		if isSwapped, err := r.swapRecord(ctx, current); isSwapped || err != nil {
			return err
		}
	}
}

// SetDraining stores a node's draining flag, which outlasts its restarts. It also ends a down node's reboot allowance.
func (r *Registry) SetDraining(ctx context.Context, name topology.NodeName, isDraining bool) error {
	return r.updateRecord(ctx, name, func(current *record) error {
		current.Draining, current.DrainCount = isDraining, max(current.DrainCount, r.getRow(name).DrainCount)+1
		current.DownSince = time.Time{}
		return nil
	})
}
