package config

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/goccy/go-yaml"
)

// RestartDigest identifies all that a node reads only when it starts, and its shards.
type RestartDigest string

// reloadedFieldPattern matches the files that a running node reads again, and the private
// keys, whose public keys identify them however they are encrypted.
var reloadedFieldPattern = regexp.MustCompile(`^(roots_files|blocked_keys_files)\[|\.(certificate_file|key_file|private_key_file|credentials_file)$`)

// ComputeRestartDigest gives the same result for a bundle and for its installed copy.
// It omits files with absolute paths, which only the host has.
func ComputeRestartDigest(configFile string) (RestartDigest, error) {
	return computeDigest(configFile, true)
}

func computeDigest(configFile string, includesShards bool) (RestartDigest, error) {
	var node Node
	content, err := DecodeFile(configFile, &node)
	if err != nil {
		return "", err
	}
	// The fields of the file are hashed, not those of Node, which differ between releases.
	var fields map[string]json.RawMessage
	if content, err = yaml.YAMLToJSON(content); err == nil {
		err = json.Unmarshal(content, &fields)
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w", configFile, err)
	}
	// A running node has the membership table instead of seeds.
	delete(fields, "seeds")
	delete(fields, "revision")
	if !includesShards {
		delete(fields, "shards")
		delete(fields, "retired_shards")
		node.Shards = nil
	}
	hash := sha256.New()
	if err := json.NewEncoder(hash).Encode(fields); err != nil {
		return "", err
	}
	for _, path := range node.ListPaths() {
		if filepath.IsAbs(*path.Value) || reloadedFieldPattern.MatchString(path.Field) {
			continue
		}
		// A missing file is hashed as empty. Its user reports it, if the node's roles have one.
		content, _ := os.ReadFile(filepath.Join(filepath.Dir(configFile), *path.Value))
		fmt.Fprintf(hash, "%x", sha256.Sum256(content))
	}
	return RestartDigest(fmt.Sprintf("%x", hash.Sum(nil))), nil
}
