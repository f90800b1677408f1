package config

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
)

// ErrNeedsRestart reports a valid file that a running node cannot load.
var ErrNeedsRestart = errors.New("the node must be restarted to load its file")

// ReloadState decides whether a running node can load another file. The node and `apply` both use it.
type ReloadState struct {
	// BootDigest is a RestartDigest without the shards. Earlier releases report none.
	BootDigest RestartDigest   `json:"boot_digest"`
	Revision   Revision        `json:"revision,omitempty"`
	Shards     []ShardIdentity `json:"shards"`
	// FormerShards have left the file during this boot, or have a WAL on the node. Those have only a name.
	FormerShards []ShardIdentity `json:"former_shards,omitempty"`
}

// ShardIdentity is what cannot change during a boot.
type ShardIdentity struct {
	Name   ct.ShardName `json:"name"`
	Origin string       `json:"origin,omitempty"`
	// LogID is in base64.
	LogID string `json:"log_id,omitempty"`
}

// NewShardIdentity returns the identity of log.
func NewShardIdentity(log *ct.Log) ShardIdentity {
	return ShardIdentity{Name: log.Name, Origin: log.Origin, LogID: base64.StdEncoding.EncodeToString(log.ID[:])}
}

// ComputeBootDigest returns the value of ReloadState.BootDigest for a bundle or its installed copy.
func ComputeBootDigest(configFile string) (RestartDigest, error) {
	return computeDigest(configFile, false)
}

// CheckSuccessor returns nil if a node in state s can load the file of next, and otherwise wraps ErrNeedsRestart.
// A name and a key each belong to one shard for a whole boot, and a removed shard does not return in it.
func (s ReloadState) CheckSuccessor(next ReloadState) error {
	switch {
	case next.BootDigest != s.BootDigest:
		return fmt.Errorf("%w: more than its shards has changed", ErrNeedsRestart)
	case next.Revision < s.Revision:
		return fmt.Errorf("%w: its revision %d is below the running revision %d", ErrNeedsRestart, next.Revision, s.Revision)
	}
	for _, shard := range next.Shards {
		sharesNameOrKey := func(other ShardIdentity) bool { return other.Name == shard.Name || other.LogID == shard.LogID }
		switch {
		case slices.Contains(s.Shards, shard):
		case slices.ContainsFunc(s.Shards, sharesNameOrKey):
			return fmt.Errorf("%w: shard %s has the name or the key of a running shard, but another key, name or origin", ErrNeedsRestart, shard.Name)
		case slices.ContainsFunc(s.FormerShards, sharesNameOrKey):
			return fmt.Errorf("%w: shard %s has the name or the key of a shard that the node has had before", ErrNeedsRestart, shard.Name)
		}
	}
	return nil
}
