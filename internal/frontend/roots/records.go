package roots

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/certificate"
)

const (
	// ccadbPrefix and a fingerprint name the DER of a root that CCADB has listed.
	ccadbPrefix = "ccadb/"
	// certificatePrefix and a fingerprint name DER that node records refer to.
	certificatePrefix = "certificates/"
	// fetchedPrefix and the hash of a URL mark a CCADB report that a node has read. It is published after the report's roots.
	fetchedPrefix = "fetched/"
	// formerPrefix and the hash of a node's roots and blocked keys mark those files as replaced by later ones.
	formerPrefix = "former/"
	// irregularPrefix and such a hash mark files that have replaced a node's others without a higher revision.
	irregularPrefix = "irregular/"
	// nodePrefix and a node name the content of that node's files: a big-endian
	// revision, then items of one kind byte and a SHA-256 hash, then an optional
	// itemConfigurationRevision. Node records sort last, so they are published after their certificates.
	nodePrefix = "nodes/"

	revisionLength = 8
	itemRoot       = 0
	itemBlockedKey = 1
	// itemConfigurationRevision precedes a big-endian number instead of a hash.
	itemConfigurationRevision = 2
	itemLength                = 1 + sha256.Size
	configurationItemLength   = 1 + 8

	maxItemCount   = (maxRecordBytes - revisionLength - configurationItemLength) / itemLength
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

func (r records) hasPrefix(prefix string) bool {
	for key := range r {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

// encodeItems omits repeated items.
func encodeItems(certificates [][]byte, blockedKeys []certificate.KeyHash, revision ConfigurationRevision) (items []byte) {
	isEncoded := map[string]bool{}
	addItem := func(kind byte, hash [sha256.Size]byte) {
		if item := string(append([]byte{kind}, hash[:]...)); !isEncoded[item] {
			items, isEncoded[item] = append(items, item...), true
		}
	}
	for _, der := range certificates {
		addItem(itemRoot, sha256.Sum256(der))
	}
	for _, hash := range blockedKeys {
		addItem(itemBlockedKey, hash)
	}
	if revision > 0 {
		items = binary.BigEndian.AppendUint64(append(items, itemConfigurationRevision), uint64(revision))
	}
	return items
}

// splitItems separates the roots and blocked keys from the configuration revision.
func splitItems(items []byte) (hashItems []byte, revision ConfigurationRevision) {
	length := len(items) - len(items)%itemLength
	if last := items[length:]; len(last) == configurationItemLength && last[0] == itemConfigurationRevision {
		revision = ConfigurationRevision(binary.BigEndian.Uint64(last[1:]))
	}
	return items[:length], revision
}

func (r records) listNodeItems() iter.Seq2[topology.NodeName, []byte] {
	return func(yield func(topology.NodeName, []byte) bool) {
		for key, value := range r {
			if name, isNode := strings.CutPrefix(key, nodePrefix); isNode && !yield(topology.NodeName(name), value[revisionLength:]) {
				return
			}
		}
	}
}

func formatMarkKey(prefix string, hashItems []byte) string {
	return fmt.Sprintf("%s%x", prefix, sha256.Sum256(hashItems))
}

// isUnordered reports whether a higher revision does not show that other files are newer than items: earlier
// releases publish no revision, and a restored operator directory counts on from its backup.
func (r records) isUnordered(items []byte) bool {
	hashItems, revision := splitItems(items)
	return (revision == 0 || r[formatMarkKey(irregularPrefix, hashItems)] != nil) && r[formatMarkKey(formerPrefix, hashItems)] == nil
}

// listNewestItems returns the roots and blocked keys of each node with the highest configuration revision, or with unordered files.
func (r records) listNewestItems() (newest [][]byte, highest ConfigurationRevision) {
	for _, items := range r.listNodeItems() {
		_, revision := splitItems(items)
		highest = max(highest, revision)
	}
	for _, items := range r.listNodeItems() {
		if hashItems, revision := splitItems(items); revision == highest || r.isUnordered(items) {
			newest = append(newest, hashItems)
		}
	}
	return newest, highest
}

// markChange records that a node's files have changed from previous to next. A higher revision
// also replaces the other nodes' files of lower ones, unless the node has only begun to publish its revision.
func (r records) markChange(previous, next []byte) {
	previousItems, previousRevision := splitItems(previous)
	nextItems, nextRevision := splitItems(next)
	if len(previousItems) == 0 || nextRevision == 0 {
		return
	}
	hasNewItems := !bytes.Equal(previousItems, nextItems)
	// The order of the files stays unknown only until their revision passes the highest one.
	_, highest := r.listNewestItems()
	if hasNewItems && (nextRevision <= previousRevision || previousRevision > 0 && nextRevision < highest && r.isUnordered(previous)) {
		r[formatMarkKey(irregularPrefix, nextItems)] = []byte{1}
	}
	if nextRevision < previousRevision {
		return
	}
	former := [][]byte{previousItems}
	if nextRevision > previousRevision && (previousRevision > 0 || hasNewItems) {
		for _, items := range r.listNodeItems() {
			if hashItems, revision := splitItems(items); revision < nextRevision {
				former = append(former, hashItems)
			}
		}
	}
	for _, hashItems := range former {
		if !bytes.Equal(hashItems, nextItems) {
			r[formatMarkKey(formerPrefix, hashItems)] = []byte{1}
		}
	}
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
	for name, otherItems := range r.listNodeItems() {
		if name != node && bytes.Equal(otherItems, items) {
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

// buildSet unites the roots of CCADB with the roots and blocked keys of listNewestItems.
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
		if strings.HasPrefix(key, ccadbPrefix) {
			certificates = append(certificates, value)
		}
	}
	newest, _ := r.listNewestItems()
	for item := range slices.Chunk(slices.Concat(newest...), itemLength) {
		if item[0] == itemBlockedKey {
			blockedKeys = append(blockedKeys, certificate.KeyHash(item[1:]))
		} else if der, found := r[fmt.Sprintf("%s%x", certificatePrefix, item[1:])]; found {
			certificates = append(certificates, der)
		}
	}
	return NewSet(certificates, blockedKeys)
}
