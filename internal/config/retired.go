package config

import (
	"encoding/base64"
	"time"

	"github.com/goccy/go-yaml"

	"navarretrust.example/tilelog/internal/base/durable"
)

// RetiredShard is what a node still publishes about a shard that it no longer serves.
// It names no file, so that both key files can be deleted.
type RetiredShard struct {
	Shard `json:",inline"`
	// PublicKey is a DER SubjectPublicKeyInfo.
	PublicKey  Base64 `json:"public_key"`
	Retirement `json:",inline"`
}

// Retirement is the content of a RetirementFile.
type Retirement struct {
	RetiredAt time.Time `json:"retired_at"`
	// FinalRootHash is empty for a shard that was never frozen, such as a halted one.
	FinalRootHash Base64 `json:"final_root_hash,omitempty"`
	FinalTreeSize int    `json:"final_tree_size,omitempty"`
}

// Save atomically writes the record to path.
func (r Retirement) Save(path string) error {
	content, err := yaml.Marshal(r)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}

// Base64 is binary data that a YAML file holds as one string.
type Base64 []byte

// MarshalText implements encoding.TextMarshaler.
func (b Base64) MarshalText() ([]byte, error) { return base64.StdEncoding.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Base64) UnmarshalText(text []byte) (err error) {
	*b, err = base64.StdEncoding.AppendDecode(nil, text)
	return err
}
