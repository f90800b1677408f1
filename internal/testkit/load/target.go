package load

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/testkit/history"
)

// Target is the system under test.
type Target struct {
	// Logs all have the same number of endpoints; equal indexes are the same node.
	Logs []history.Log
	// CADirectory holds a test CA whose roots the logs accept.
	CADirectory string
}

// ReadCluster reads the cluster.json that `tilelog dev` writes. A relative path in it starts at its directory.
func ReadCluster(path string) (Target, error) {
	content, err := ReadTextFile(path)
	if err != nil {
		return Target{}, err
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
		return Target{}, fmt.Errorf("parse %s: %w", path, err)
	}
	resolvePath := func(listed string) string {
		if listed == "" || filepath.IsAbs(listed) {
			return listed
		}
		return filepath.Join(filepath.Dir(path), listed)
	}
	target := Target{CADirectory: resolvePath(cluster.CADirectory)}
	for _, shard := range cluster.Shards {
		log := history.Log{Name: shard.Name, Origin: shard.Origin, NotAfterStart: shard.NotAfterStart, NotAfterLimit: shard.NotAfterLimit}
		if log.PublicKey, err = ReadPublicKey(resolvePath(shard.PublicKeyFile)); err != nil {
			return Target{}, fmt.Errorf("shard %q in %s: %w", shard.Name, path, err)
		}
		for _, node := range cluster.Nodes {
			prefix := strings.TrimSuffix(node.URL, "/") + "/" + shard.Name + "/"
			log.Endpoints = append(log.Endpoints, history.Endpoint{Name: node.Name, SubmissionPrefix: prefix, MonitoringPrefix: prefix})
		}
		target.Logs = append(target.Logs, log)
	}
	return target, nil
}

// ReadPublicKey returns the DER of the PEM public key in the file at path.
func ReadPublicKey(path string) ([]byte, error) {
	content, err := ReadTextFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != "PUBLIC KEY" || bytes.Count(content, []byte("-----BEGIN")) != 1 {
		return nil, fmt.Errorf("%s: expected exactly one PEM block, of type PUBLIC KEY", path)
	}
	return block.Bytes, nil
}

// ReadTextFile reads a file without its byte order mark.
func ReadTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return bytes.TrimPrefix(content, []byte("\ufeff")), err
}
