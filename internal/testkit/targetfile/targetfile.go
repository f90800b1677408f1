// Package targetfile reads the files that describe a load.Target. It is separate from package load, which imports none of the log's code.
package targetfile

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/pemfile"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// ReadCluster reads the cluster.json that `tilelog dev` writes. A relative path in it starts at its directory.
func ReadCluster(path string) (load.Target, error) {
	content, err := config.ReadTextFile(path)
	if err != nil {
		return load.Target{}, err
	}
	var cluster struct {
		Nodes []struct {
			Name string `json:"name"`
			URL  string `json:"url"`
		} `json:"nodes"`
		Shards []struct {
			Name          string    `json:"name"`
			Origin        string    `json:"origin"`
			PublicKeyFile string    `json:"public_key_file"`
			NotAfterStart time.Time `json:"not_after_start"`
			NotAfterLimit time.Time `json:"not_after_limit"`
		} `json:"shards"`
		CADirectory string `json:"test_ca_directory"`
	}
	if err := json.Unmarshal(content, &cluster); err != nil {
		return load.Target{}, fmt.Errorf("parse %s: %w", path, err)
	}
	resolvePath := func(listed string) string {
		if listed == "" || filepath.IsAbs(listed) {
			return listed
		}
		return filepath.Join(filepath.Dir(path), listed)
	}
	target := load.Target{CADirectory: resolvePath(cluster.CADirectory)}
	for _, shard := range cluster.Shards {
		log := history.Log{Name: shard.Name, Origin: shard.Origin, NotAfterStart: shard.NotAfterStart, NotAfterLimit: shard.NotAfterLimit}
		if log.PublicKey, err = ReadPublicKey(resolvePath(shard.PublicKeyFile)); err != nil {
			return load.Target{}, fmt.Errorf("shard %q in %s: %w", shard.Name, path, err)
		}
		for _, node := range cluster.Nodes {
			prefix := strings.TrimSuffix(node.URL, "/") + "/" + shard.Name + "/"
			log.Endpoints = append(log.Endpoints, history.Endpoint{Name: node.Name, SubmissionPrefix: prefix, MonitoringPrefix: prefix})
		}
		target.Logs = append(target.Logs, log)
	}
	return target, nil
}

// ReadPublicKey returns the DER of the only PEM block in the file at path, which must be a public key.
func ReadPublicKey(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	blocks, err := pemfile.Decode(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(blocks) != 1 || blocks[0].Label != "PUBLIC KEY" {
		return nil, fmt.Errorf("%s: expected exactly one PEM block, of type PUBLIC KEY", path)
	}
	return blocks[0].DER, nil
}
