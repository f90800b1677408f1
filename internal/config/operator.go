package config

import (
	"fmt"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/format/ct"
)

// OperatorFile is the name of an operator directory's configuration.
const OperatorFile = "operator.yaml"

// RetirementFile returns the file with a Retirement, relative to an operator directory, by which
// `tilelog shard retire` tells `tilelog init` that the shard has its tombstone.
func RetirementFile(shard ct.ShardName) string { return "retired/" + string(shard) }

// Operator is what an operator's commands know about a cluster. It names no private log key.
type Operator struct {
	Version      int          `json:"version"`
	Seeds        []Seed       `json:"seeds"`
	ExternalLock ExternalLock `json:"external_lock,omitzero"`
	WriteSetSize int          `json:"write_set_size"`
	Metadata     Metadata     `json:"metadata,omitzero"`
	Shards       []Shard      `json:"shards"`
	// ImportedShards have keys that have signed elsewhere, so they must not be created empty.
	ImportedShards []ct.ShardName `json:"imported_shards,omitempty"`
	// RetiredShards are not in the nodes' configurations.
	RetiredShards []Shard `json:"retired_shards,omitempty"`
}

// LoadOperator reads the OperatorFile in directory, and the identities of its
// Shards followed by those of its RetiredShards.
func LoadOperator(directory string) (*Operator, []*ct.Log, error) {
	operator := new(Operator)
	if _, err := DecodeFile(filepath.Join(directory, OperatorFile), operator); err != nil {
		return nil, nil, err
	}
	if operator.Version != Version || len(operator.Seeds) == 0 || len(operator.Shards) == 0 || operator.WriteSetSize < 1 {
		return nil, nil, fmt.Errorf("%s lacks version, seeds, shards or write_set_size", filepath.Join(directory, OperatorFile))
	}
	for _, path := range listTLSPaths("", &operator.ExternalLock.TLS) {
		*path.Value = ResolvePath(directory, *path.Value)
	}
	var keys Keys
	for _, shard := range slices.Concat(operator.Shards, operator.RetiredShards) {
		shard.PublicKeyFile = filepath.Join(directory, shard.PublicKeyFile)
		if err := keys.AddShard(shard); err != nil {
			return nil, nil, fmt.Errorf("shard %s: %w", shard.Name, err)
		}
	}
	return operator, keys.Logs, nil
}

// Save atomically writes the OperatorFile in directory.
func (o *Operator) Save(directory string) error {
	content, err := Encode(o)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, OperatorFile), content)
}
