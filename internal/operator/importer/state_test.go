package importer

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// keyHistory is an etcd that can be rolled back by truncating writtenKeys.
type keyHistory struct {
	clientv3.KV
	writtenKeys []string
}

func (h *keyHistory) Txn(context.Context) clientv3.Txn { return &conditionalPut{history: h} }

// conditionalPut succeeds if the key of each condition exists.
type conditionalPut struct {
	clientv3.Txn
	history   *keyHistory
	hasFailed bool
}

func (p *conditionalPut) If(conditions ...clientv3.Cmp) clientv3.Txn {
	for i := range conditions {
		p.hasFailed = p.hasFailed || !slices.Contains(p.history.writtenKeys, string(conditions[i].KeyBytes()))
	}
	return p
}

func (p *conditionalPut) Then(operations ...clientv3.Op) clientv3.Txn {
	if !p.hasFailed {
		p.history.writtenKeys = append(p.history.writtenKeys, string(operations[0].KeyBytes()))
	}
	return p
}

func (p *conditionalPut) Commit() (*clientv3.TxnResponse, error) {
	return &clientv3.TxnResponse{Succeeded: !p.hasFailed}, nil
}

func TestConcurrentImporterHidesNoRollback(t *testing.T) {
	etcd := &keyHistory{}
	first, second := testutil.Must(newState(etcd, "")), testutil.Must(newState(etcd, ""))
	common, rare := sha256.Sum256([]byte("common")), sha256.Sum256([]byte("rare"))
	require.NoError(t, first.putFingerprints(t.Context(), common[:]))
	require.NoError(t, second.putFingerprints(t.Context(), rare[:]))
	require.NoError(t, second.putFingerprints(t.Context(), common[:]))
	etcd.writtenKeys = etcd.writtenKeys[:1]
	require.NoError(t, first.putSegment(t.Context(), 0))
	require.ErrorContains(t, second.putSegment(t.Context(), 1), "the lock has lost the import's state")
}
