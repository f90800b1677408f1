package roots

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	lockRecordPrefix = "/roots/v1/records/"
	// LockDigestKey holds the digest of the last writer's records. It is only a
	// hint: a node whose own digest differs exchanges records and overwrites it.
	// That also repairs lost updates, so no write needs a comparison.
	LockDigestKey = "/roots/v1/digest"

	// recordsPerTransaction × maxRecordBytes is below etcd's limit of 1.5 MiB.
	recordsPerTransaction = 16
	digestTimeout         = 2 * time.Second
	exchangeTimeout       = 15 * time.Second
	maxDeferralCount      = 5
)

// pollLock is exchangeRecords, except that a node that defers writes publishes with a
// probability that starts at 4^-maxDeferralCount and quadruples with each poll.
func (m *Manager) pollLock(ctx context.Context) error {
	if m.hasExchanged.Load() {
		if m.matchesRecentDigest(ctx) {
			m.deferralCount = 0
			return nil
		}
	}
	puts, err := m.mergePublished(ctx)
	if len(puts) > 0 && m.options.DefersWrites && rand.IntN(1<<(2*(maxDeferralCount-m.deferralCount))) > 0 {
		m.deferralCount++
		return nil
	}
	m.deferralCount = 0
	return errors.Join(err, m.commitPuts(ctx, puts))
}

// exchangeRecords merges the lock's records and publishes those that it lacks.
func (m *Manager) exchangeRecords(ctx context.Context) error {
	puts, err := m.mergePublished(ctx)
	return errors.Join(err, m.commitPuts(ctx, puts))
}

// mergePublished merges the lock's records, and returns the writes that complete them.
func (m *Manager) mergePublished(ctx context.Context) (puts []clientv3.Op, err error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	if isCurrent, err := m.matchesLockDigest(ctx); isCurrent || err != nil {
		return nil, err
	}
	published, err := m.readPublished(ctx)
	if err != nil {
		return nil, err
	}
	m.mergeRecords(published)
	if isCurrent, err := m.matchesLockDigest(ctx); isCurrent || err != nil {
		return nil, err
	}
	current, digest := m.getRecords()
	for _, key := range slices.Sorted(maps.Keys(current)) {
		if !bytes.Equal(current[key], published[key]) {
			puts = append(puts, clientv3.OpPut(lockRecordPrefix+key, string(m.authenticator.Load().seal(key, current[key]))))
		}
	}
	return append(puts, clientv3.OpPut(LockDigestKey, digest)), nil
}

func (m *Manager) commitPuts(ctx context.Context, puts []clientv3.Op) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	for batch := range slices.Chunk(puts, recordsPerTransaction) {
		if _, err := m.options.Lock.Txn(ctx).Then(batch...).Commit(); err != nil {
			return err
		}
	}
	return nil
}

// matchesRecentDigest uses the relayed digest, or else a serializable read. A later poll finds what those miss.
func (m *Manager) matchesRecentDigest(ctx context.Context) bool {
	if relayed := m.options.GetRelayedValue(LockDigestKey); relayed != nil {
		_, digest := m.getRecords()
		return string(relayed) == digest
	}
	isCurrent, _ := m.matchesLockDigest(ctx, clientv3.WithSerializable()) // The exchange reports an error.
	return isCurrent
}

func (m *Manager) matchesLockDigest(ctx context.Context, options ...clientv3.OpOption) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	response, err := m.options.Lock.Get(ctx, LockDigestKey, options...)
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
	published := m.authenticator.Load().openAll(sealed)
	if count := len(sealed) - len(published); count > 0 {
		m.options.Logger.Warn("ignoring root records in the lock that no configured log key authenticates", "count", count)
	}
	return published, nil
}
