package roots

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/frontend/chain/certificate"
)

const (
	// ccadbPrefix and a fingerprint name the DER of a root that CCADB has listed.
	ccadbPrefix = "ccadb/"
	// certificatePrefix and a fingerprint name DER that node records refer to.
	certificatePrefix = "certificates/"
	// nodePrefix and a node name the content of that node's files: a big-endian
	// revision, then items of one kind byte and a SHA-256 hash. Node records sort
	// last, so they are published after their certificates.
	nodePrefix = "nodes/"

	revisionLength = 8
	itemRoot       = 0
	itemBlockedKey = 1

	// maxRecordBytes allows about 1,980 roots and blocked keys in a node's files.
	maxRecordBytes = 64 << 10
	maxTotalBytes  = 16 << 20

	// maxEqualRecords keeps the records from growing with the cluster: a node publishes
	// none while this many others have published the same items.
	maxEqualRecords = 9
)

// records is the state that nodes share. Published keys are never deleted and the greater
// of two values wins, so merging in any order converges and a replay has no effect.
type records map[string][]byte

func (r records) merge(other records) {
	for key, value := range other {
		if bytes.Compare(value, r[key]) > 0 {
			r[key] = value
		}
	}
}

func (r records) addCertificates(prefix string, certificates [][]byte) {
	for _, der := range certificates {
		r[fmt.Sprintf("%s%x", prefix, sha256.Sum256(der))] = der
	}
}

func encodeItems(certificates [][]byte, blockedKeys []certificate.KeyHash) (items []byte) {
	for _, der := range certificates {
		fingerprint := sha256.Sum256(der)
		items = append(append(items, itemRoot), fingerprint[:]...)
	}
	for _, hash := range blockedKeys {
		items = append(append(items, itemBlockedKey), hash[:]...)
	}
	return items
}

// setNodeItems supersedes the node's record unless it already holds items.
func (r records) setNodeItems(node topology.NodeName, items []byte) {
	key := nodePrefix + string(node)
	var revision uint64
	if previous, found := r[key]; found {
		if bytes.Equal(previous[revisionLength:], items) {
			return
		}
		revision = binary.BigEndian.Uint64(previous)
	}
	r[key] = append(binary.BigEndian.AppendUint64(nil, revision+1), items...)
}

// isRedundant reports whether maxEqualRecords nodes other than node hold items.
func (r records) isRedundant(node topology.NodeName, items []byte) bool {
	equalCount := 0
	for key, value := range r {
		if name, isNode := strings.CutPrefix(key, nodePrefix); isNode && name != string(node) && bytes.Equal(value[revisionLength:], items) {
			equalCount++
		}
	}
	return equalCount >= maxEqualRecords
}

func (r records) computeDigest() string {
	hasher := sha256.New()
	for _, key := range slices.Sorted(maps.Keys(r)) {
		hasher.Write(fmt.Appendf(nil, "%q %x\n", key, sha256.Sum256(r[key])))
	}
	return fmt.Sprintf("%x", hasher.Sum(nil))
}

// buildSet returns the union of all roots without the union of all blocked keys.
func (r records) buildSet() (*Set, error) {
	var certificates [][]byte
	var blockedKeys []certificate.KeyHash
	totalBytes := 0
	for key, value := range r {
		if len(value) > maxRecordBytes {
			return nil, fmt.Errorf("root record %s has %d bytes, expected at most %d", key, len(value), maxRecordBytes)
		}
		if totalBytes += len(value); totalBytes > maxTotalBytes {
			return nil, fmt.Errorf("root records exceed %d bytes in total", maxTotalBytes)
		}
		switch {
		case strings.HasPrefix(key, ccadbPrefix):
			certificates = append(certificates, value)
		case strings.HasPrefix(key, nodePrefix):
			for item := range slices.Chunk(value[revisionLength:], 1+sha256.Size) {
				if item[0] == itemBlockedKey {
					blockedKeys = append(blockedKeys, certificate.KeyHash(item[1:]))
				} else if der, found := r[fmt.Sprintf("%s%x", certificatePrefix, item[1:])]; found {
					certificates = append(certificates, der)
				}
			}
		}
	}
	return NewSet(certificates, blockedKeys)
}
