package node

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ownerFile holds the clusterIdentity of the data directory's last boot.
const ownerFile = "owner.json"

// clusterIdentity recognizes a cluster across changes of either its CA or its shards.
type clusterIdentity struct {
	AuthorityKeyID string   `json:"authority_key_id"`
	LogIDs         []string `json:"log_ids"`
}

func (n *node) getClusterIdentity(file *loadedFile) clusterIdentity {
	identity := clusterIdentity{AuthorityKeyID: hex.EncodeToString(n.credentials.Certificate().AuthorityKeyId)}
	for _, log := range file.Logs {
		identity.LogIDs = append(identity.LogIDs, hex.EncodeToString(log.ID[:]))
	}
	return identity
}

// checkDirectoryOwner refuses a directory that shares neither the CA nor a log with own, and
// otherwise records own in it. Without a readable record, only the write-ahead logs check their log IDs.
func checkDirectoryOwner(directory string, own clusterIdentity) error {
	path := filepath.Join(directory, ownerFile)
	var stored clusterIdentity
	if content, err := os.ReadFile(path); err == nil && json.Unmarshal(content, &stored) == nil && stored.AuthorityKeyID != own.AuthorityKeyID &&
		!slices.ContainsFunc(stored.LogIDs, func(logID string) bool { return slices.Contains(own.LogIDs, logID) }) {
		return fmt.Errorf("data directory %s is another cluster's: it has another cluster CA, and its WAL belongs to log IDs %v, none of which is configured",
			directory, stored.LogIDs)
	}
	content, err := json.Marshal(own)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}

// checkShardDirectories covers a storage node's directory without an ownerFile, such as an earlier
// release's: every boot has created a write-ahead log for each shard of its configuration.
func (n *node) checkShardDirectories() error {
	if _, err := os.Stat(n.joinDataPath(ownerFile)); err == nil || !n.config.HasRole(topology.RoleStorage) {
		return nil
	}
	known := n.config.ShardNames()
	for _, shard := range n.config.RetiredShards {
		known = append(known, shard.Name)
	}
	var stored []ct.ShardName
	entries, _ := os.ReadDir(n.joinDataPath(walDirectory)) // The replicas report an error.
	for _, entry := range entries {
		if name := ct.ShardName(entry.Name()); entry.IsDir() && config.IsShardName(name) {
			stored = append(stored, name)
		}
	}
	if len(stored) > 0 && !slices.ContainsFunc(stored, func(name ct.ShardName) bool { return slices.Contains(known, name) }) {
		return fmt.Errorf("data directory %s is another cluster's: its WAL belongs to the shards %v, none of which is configured", n.config.DataDirectory, stored)
	}
	return nil
}
