package cluster

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// valueCache is a lock node's copy of the keys under Options.RelayedPrefixes.
type valueCache struct {
	// mutex is held during a read of the lock.
	mutex      sync.Mutex
	expiryTime time.Time
	// values is replaced, never modified.
	values map[string][]byte
}

// readValues reads the lock at most twice per probe interval, however many nodes poll.
// After an error it returns the previous values, so that a slow lock does not get every node's own reads.
func (r *Registry) readValues(ctx context.Context) map[string][]byte {
	cached, lifetime := &r.valueCache, r.getProbeInterval()/2
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if time.Now().Before(cached.expiryTime) || len(r.options.RelayedPrefixes) == 0 {
		return cached.values
	}
	var reads []clientv3.Op
	for _, prefix := range r.options.RelayedPrefixes {
		reads = append(reads, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	}
	// With a shorter timeout than readSequence's, a slow lock would leave the values outdated while the table is current.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.getProbeInterval())
	defer cancel()
	if response, err := r.options.GetEtcd().Txn(ctx).Then(reads...).Commit(); err == nil {
		cached.values = map[string][]byte{}
		for _, result := range response.Responses {
			for _, pair := range result.GetResponseRange().GetKvs() {
				cached.values[string(pair.Key)] = pair.Value
			}
		}
	}
	cached.expiryTime = time.Now().Add(lifetime)
	return cached.values
}

// GetRelayedValue returns, without I/O, the value of a key under Options.RelayedPrefixes. It is nil if the
// key is absent or this node follows no relay. The value may predate this boot, so it proves nothing.
func (r *Registry) GetRelayedValue(key string) []byte {
	if values := r.relayedValues.Load(); values != nil {
		return (*values)[key]
	}
	return nil
}
