package node

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/base/durable"
)

// ownerFile holds the clusterIdentity of the data directory's last boot.
const ownerFile = "owner.json"

// clusterIdentity recognizes a cluster across changes of either its CA or its shards.
type clusterIdentity struct {
	AuthorityKeyID string   `json:"authority_key_id"`
	LogIDs         []string `json:"log_ids"`
}

func (n *node) getClusterIdentity() clusterIdentity {
	identity := clusterIdentity{AuthorityKeyID: hex.EncodeToString(n.credentials.Certificate().AuthorityKeyId)}
	for _, log := range n.keys.Logs {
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
