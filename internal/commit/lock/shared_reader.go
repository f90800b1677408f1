package lock

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// gatherDelay lets the calls that a node makes for all of its shards join one read.
	gatherDelay       = 5 * time.Millisecond
	sharedReadTimeout = time.Second
)

// SharedReader reads the records of all shards in one transaction, and has at most one in progress.
// So the load of a node on the lock depends neither on its shards nor on its retries.
type SharedReader struct {
	runTransaction func(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error)
	// readMutex is held during a read.
	readMutex sync.Mutex

	mutex sync.Mutex
	// next is the read that callers wait for; it has not started yet.
	next *sharedRead
}

type sharedRead struct {
	done     chan struct{}
	response *etcdserverpb.TxnResponse
	err      error
}

// NewSharedReader returns a reader for the callers that no commit waits for.
func NewSharedReader(client *Client) *SharedReader {
	return &SharedReader{runTransaction: client.runTransaction}
}

// Get returns the shard's record, or nil, from a linearizable read that starts after the call.
func (r *SharedReader) Get(ctx context.Context, id ct.LogID) ([]byte, error) {
	r.mutex.Lock()
	if r.next == nil {
		r.next = &sharedRead{done: make(chan struct{})}
		time.AfterFunc(gatherDelay, r.runNextRead)
	}
	read := r.next
	r.mutex.Unlock()
	select {
	case <-read.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	key := FormatKey(id)
	for _, result := range read.response.GetResponses() {
		for _, pair := range result.GetResponseRange().GetKvs() {
			if string(pair.Key) == key {
				return pair.Value, nil
			}
		}
	}
	return nil, read.err
}

func (r *SharedReader) runNextRead() {
	r.readMutex.Lock()
	defer r.readMutex.Unlock()
	r.mutex.Lock()
	read := r.next
	r.next = nil
	r.mutex.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), sharedReadTimeout)
	defer cancel()
	operations := newRead([]byte(RecordPrefix))
	operations[0].GetRequestRange().RangeEnd = []byte(clientv3.GetPrefixRangeEnd(RecordPrefix))
	read.response, read.err = r.runTransaction(ctx, &etcdserverpb.TxnRequest{Success: operations})
	close(read.done)
}
