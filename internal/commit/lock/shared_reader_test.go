package lock

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestConcurrentGetsShareOneReadThatStartsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 8
		var readCount atomic.Int64
		started, release := make(chan struct{}, 2), make(chan struct{})
		// The record of each shard but the last has its index and the number of the read.
		reader := &SharedReader{runTransaction: func(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
			number, result := byte(readCount.Add(1)), &etcdserverpb.RangeResponse{}
			for index := range byte(shardCount - 1) {
				result.Kvs = append(result.Kvs, &mvccpb.KeyValue{Key: []byte(FormatKey(ct.LogID{index})), Value: []byte{index, number}})
			}
			started <- struct{}{}
			<-release
			return &etcdserverpb.TxnResponse{Responses: []*etcdserverpb.ResponseOp{{Response: &etcdserverpb.ResponseOp_ResponseRange{ResponseRange: result}}}}, nil
		}}
		var callers sync.WaitGroup
		getAll := func(expectedNumber byte) {
			for index := range byte(shardCount) {
				callers.Go(func() {
					expected := []byte{index, expectedNumber}
					if index == shardCount-1 {
						expected = nil
					}
					record, err := reader.Get(t.Context(), ct.LogID{index})
					assert.NoError(t, err)
					assert.Equal(t, expected, record)
				})
			}
		}
		getAll(1)
		<-started
		getAll(2)
		synctest.Wait()
		close(release)
		callers.Wait()
		require.EqualValues(t, 2, readCount.Load())
	})
}

func TestFailedSharedReadIsNotAnAbsentRecord(t *testing.T) {
	expected := errors.New("the lock has no leader")
	reader := &SharedReader{runTransaction: func(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
		return nil, expected
	}}
	_, err := reader.Get(t.Context(), ct.LogID{1})
	require.ErrorIs(t, err, expected)
}
