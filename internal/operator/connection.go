// Package operator is an operator's access to a running cluster: the connection
// that an operator directory describes, the procedures that run over it, and the
// service with which nodes answer them.
package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

// Connection holds a client for each part of a cluster. It has no log keys, and
// is safe for concurrent use.
type Connection struct {
	Config *config.Operator
	// AuthorityKeyID identifies the cluster by its CA.
	AuthorityKeyID []byte
	// Logs and RetiredLogs are in the order of Config.Shards and Config.RetiredShards.
	Logs, RetiredLogs []*ct.Log
	Pool              *peer.Pool
	Table             *Table
	// Lock retries until its context ends, so each call needs a deadline.
	Lock      *lock.Client
	WriteSets *writeset.Client
	Sequencer *sequencer.Client
	Segments  *storage.Store
	Index     *dedup.Index

	directory   string
	connectTime time.Time
	stopRefresh context.CancelFunc
}

// Connect loads an operator directory and reads the membership table from a seed.
// It does not need the lock. The table stays current until Close.
func Connect(ctx context.Context, directory string) (_ *Connection, err error) {
	c := &Connection{directory: directory, connectTime: time.Now()}
	if c.Config, c.Logs, err = config.LoadOperator(directory); err != nil {
		return nil, fmt.Errorf("load operator directory: %w", err)
	}
	c.Logs, c.RetiredLogs = slices.Clip(c.Logs[:len(c.Config.Shards)]), c.Logs[len(c.Config.Shards):]
	credentials, err := peer.LoadCredentials(pki.FilesIn(directory))
	if err != nil {
		return nil, fmt.Errorf("load operator directory: %w", err)
	}
	c.Pool, c.AuthorityKeyID = peer.NewPool(credentials), credentials.Certificate().AuthorityKeyId
	c.Table = newTable(c.Pool, c.Config.Seeds)
	refreshCtx, stopRefresh := context.WithCancel(context.WithoutCancel(ctx))
	c.stopRefresh = stopRefresh
	if err = c.Table.waitForSeed(ctx); err == nil {
		err = c.openClients(credentials.Files)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	go c.Table.pollSeeds(refreshCtx)
	return c, nil
}

func (c *Connection) openClients(clusterTLS pki.Files) (err error) {
	if c.Lock, err = c.openLock(clusterTLS); err != nil {
		return err
	}
	c.WriteSets = writeset.NewClient(writeset.Options{Transport: writeset.Transport{Pool: c.Pool}, Logs: c.Logs, Lock: c.Lock, Nodes: c.Table.Nodes, WriteSetSize: c.Config.WriteSetSize})
	c.Sequencer = sequencer.NewClient(sequencer.ClientOptions{Pool: c.Pool, Nodes: c.Table.Nodes, Shards: c.ListShardNames(), WriteSets: c.WriteSets})
	c.Segments, err = storage.Open(storage.Options{
		Logs: c.Logs, Registry: c.Table, Pool: c.Pool, Etcd: c.Lock.Etcd(), WriteSetSize: c.Config.WriteSetSize,
	})
	if err == nil {
		c.Index, err = dedup.New(dedup.Options{Logs: c.Logs, Registry: c.Table, Pool: c.Pool, GetRequiredCopies: c.Segments.GetRequiredCopies})
	}
	return err
}

func (c *Connection) openLock(clusterTLS pki.Files) (*lock.Client, error) {
	external := c.Config.ExternalLock
	if len(external.Endpoints) == 0 {
		return lock.NewEmbeddedClient(c.Pool, c.Table.Nodes, nil, lock.FastRetries), nil
	}
	credentials, err := peer.LoadCredentials(cmp.Or(external.TLS, clusterTLS))
	if err != nil {
		return nil, fmt.Errorf("external_lock.tls: %w", err)
	}
	return lock.NewExternalClient(external.Endpoints, credentials.ClientTLSConfig(""))
}

// Close ends every call in flight.
func (c *Connection) Close() {
	c.stopRefresh()
	c.Pool.Close()
	if c.Lock != nil {
		_ = c.Lock.Etcd().Close() // It reports its own cancellation as an error.
	}
}

// ListShardNames returns the configured shards, in order.
func (c *Connection) ListShardNames() (names []ct.ShardName) {
	for _, log := range c.Logs {
		names = append(names, log.Name)
	}
	return names
}

// FindLog returns the identity of a configured shard.
func (c *Connection) FindLog(shard ct.ShardName) (*ct.Log, error) {
	if index := slices.Index(c.ListShardNames(), shard); index >= 0 {
		return c.Logs[index], nil
	}
	return nil, fmt.Errorf("shard %q is not in %s, which lists %v", shard, config.OperatorFile, c.ListShardNames())
}
