package node

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/peer"
)

func (n *node) openLock(c *components) error {
	external := n.config.ExternalLock
	if len(external.Endpoints) == 0 {
		return errors.New("this build has no embedded lock; set external_lock")
	}
	credentials, err := peer.LoadCredentials(external.TLS)
	if err != nil {
		return err
	}
	etcd, err := clientv3.New(clientv3.Config{Endpoints: external.Endpoints, TLS: credentials.ClientTLSConfig(""), Logger: zap.NewNop()})
	c.lock = &externalLock{etcd}
	return err
}

type externalLock struct{ etcd *clientv3.Client }

func formatLockKey(id ct.LogID) string { return fmt.Sprintf("/locks/%x", id[:]) }

func (l *externalLock) Etcd() *clientv3.Client { return l.etcd }

func (l *externalLock) Get(ctx context.Context, id ct.LogID) ([]byte, error) {
	response, err := l.etcd.Get(ctx, formatLockKey(id))
	if err != nil || len(response.Kvs) == 0 {
		return nil, err
	}
	return response.Kvs[0].Value, nil
}

func (l *externalLock) CompareAndSwap(ctx context.Context, id ct.LogID, expected, next []byte) ([]byte, error) {
	key := formatLockKey(id)
	condition := clientv3.Compare(clientv3.Value(key), "=", string(expected))
	if len(expected) == 0 {
		condition = clientv3.Compare(clientv3.Version(key), "=", 0)
	}
	response, err := l.etcd.Txn(ctx).If(condition).Then(clientv3.OpPut(key, string(next))).Else(clientv3.OpGet(key)).Commit()
	if err != nil {
		return nil, err
	}
	if response.Succeeded {
		return next, nil
	}
	if pairs := response.Responses[0].GetResponseRange().Kvs; len(pairs) > 0 {
		return pairs[0].Value, nil
	}
	return nil, nil
}
