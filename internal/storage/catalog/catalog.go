// Package catalog records in etcd which node holds which segment.
//
// There is one record per log and node, at /segments/<log ID>/<node name>. Only
// that node writes it, from its own disk, so the catalog rebuilds itself after
// etcd was rolled back or wiped. A record is a hint: no decision that could lose
// data rests on it.
//
// That key holds page 0 of the record, the first 65,536 segments. Page N is at that key
// followed by #N, so the size of a write does not depend on the size of the tree.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	requestTimeout = 2 * time.Second
	// maxReadPages keeps a response within one message.
	maxReadPages = 1000
)

// ReadView returns all records of a log. Its cost grows with the cluster, so it
// is for the log's coordinator and for operators, not for every node.
func ReadView(ctx context.Context, etcd clientv3.KV, logID ct.LogID, options ...clientv3.OpOption) (View, error) {
	prefix, view := formatKey(logID, ""), View{}
	options = append(options, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(maxReadPages))
	for start := prefix; ; {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := etcd.Get(requestContext, start, options...)
		if cancel(); err != nil {
			return nil, fmt.Errorf("read segment catalog: %w", err)
		}
		for _, stored := range response.Kvs {
			if err := view.addPage(stored.Key[len(prefix):], stored.Value); err != nil {
				return nil, fmt.Errorf("catalog record %s: %w", stored.Key, err)
			}
		}
		if !response.More {
			return view, nil
		} else if start == prefix {
			options = append(options, clientv3.WithRev(response.Header.Revision))
		}
		start = string(response.Kvs[len(response.Kvs)-1].Key) + "\x00"
	}
}

// addPage takes the pages in the order of their keys. A record without
// page 0, or with a malformed page, counts as absent until its node rewrites it.
func (v View) addPage(relativeKey, value []byte) error {
	recordKey, page, keyErr := parsePageKey(relativeKey)
	inventory, err := parsePage(value)
	name := topology.NodeName(recordKey)
	switch record, exists := v[name]; {
	case keyErr != nil:
	case errors.Is(err, ErrVersion):
		return err
	case err != nil:
		delete(v, name)
	case page == 0:
		v[name] = inventory
	case exists:
		record.merge(inventory)
	}
	return nil
}

// DeleteRecord deletes the record of a node that has left the cluster.
func DeleteRecord(ctx context.Context, etcd clientv3.KV, logID ct.LogID, name topology.NodeName) error {
	key := formatKey(logID, name)
	_, err := etcd.Delete(ctx, key, clientv3.WithRange(key+afterPageSeparator))
	return err
}

// DeleteLog deletes all records of a log.
func DeleteLog(ctx context.Context, etcd clientv3.KV, logID ct.LogID) error {
	_, err := etcd.Delete(ctx, formatKey(logID, ""), clientv3.WithPrefix())
	return err
}
