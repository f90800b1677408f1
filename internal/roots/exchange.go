package roots

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	lockRecordPrefix = "/roots/v1/records/"
	// lockDigestKey holds the digest of the last writer's records. It is only a
	// hint: a node whose own digest differs exchanges records and overwrites it.
	// That also repairs lost updates, so no write needs a comparison.
	lockDigestKey = "/roots/v1/digest"

	// recordsPerTransaction × maxRecordBytes is below etcd's limit of 1.5 MiB.
	recordsPerTransaction = 16
	digestTimeout         = 2 * time.Second
	exchangeTimeout       = 15 * time.Second
)

// exchangeRecords merges the lock's records and publishes those that it lacks.
func (m *Manager) exchangeRecords(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	if isCurrent, err := m.matchesLockDigest(ctx); isCurrent || err != nil {
		return err
	}
	published, err := m.readPublished(ctx)
	if err != nil {
		return err
	}
	m.mergeRecords(published)
	current, digest := m.getRecords()
	var puts []clientv3.Op
	for _, key := range slices.Sorted(maps.Keys(current)) {
		if !bytes.Equal(current[key], published[key]) {
			puts = append(puts, clientv3.OpPut(lockRecordPrefix+key, string(m.authenticator.seal(key, current[key]))))
		}
	}
	for batch := range slices.Chunk(append(puts, clientv3.OpPut(lockDigestKey, digest)), recordsPerTransaction) {
		if _, err := m.options.Lock.Txn(ctx).Then(batch...).Commit(); err != nil {
			return err
		}
	}
	return nil
}

func (m *Manager) matchesLockDigest(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	response, err := m.options.Lock.Get(ctx, lockDigestKey)
	_, digest := m.getRecords()
	return err == nil && len(response.Kvs) == 1 && string(response.Kvs[0].Value) == digest, err
}

func (m *Manager) readPublished(ctx context.Context) (records, error) {
	response, err := m.options.Lock.Get(ctx, lockRecordPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	sealed := map[string][]byte{}
	for _, pair := range response.Kvs {
		sealed[strings.TrimPrefix(string(pair.Key), lockRecordPrefix)] = pair.Value
	}
	published := m.authenticator.openAll(sealed)
	if count := len(sealed) - len(published); count > 0 {
		m.options.Logger.Warn("ignoring root records in the lock that no configured log key authenticates", "count", count)
	}
	return published, nil
}
