// Package catalog records in etcd which node holds which segment.
//
// There is one record per log and node, at /segments/<log ID>/<node name>. Only
// that node writes it, from its own disk, so the catalog rebuilds itself after
// etcd was rolled back or wiped. A record is a hint: no decision that could lose
// data rests on it.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const requestTimeout = 2 * time.Second

// ReadView returns all records of a log. Its cost grows with the cluster, so it
// is for the log's coordinator and for operators, not for every node.
func ReadView(ctx context.Context, etcd clientv3.KV, logID ct.LogID, options ...clientv3.OpOption) (View, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	prefix := formatKey(logID, "")
	response, err := etcd.Get(ctx, prefix, append(options, clientv3.WithPrefix())...)
	if err != nil {
		return nil, fmt.Errorf("read segment catalog: %w", err)
	}
	view := make(View, len(response.Kvs))
	for _, record := range response.Kvs {
		inventory, err := parseRecord(record.Value)
		if errors.Is(err, ErrVersion) {
			return nil, fmt.Errorf("catalog record %s: %w", record.Key, err)
		}
		// A malformed record counts as absent until its node rewrites it.
		if err == nil {
			view[topology.NodeName(record.Key[len(prefix):])] = inventory
		}
	}
	return view, nil
}

// DeleteRecord deletes the record of a node that has left the cluster.
func DeleteRecord(ctx context.Context, etcd clientv3.KV, logID ct.LogID, name topology.NodeName) error {
	_, err := etcd.Delete(ctx, formatKey(logID, name))
	return err
}

// DeleteLog deletes all records of a log.
func DeleteLog(ctx context.Context, etcd clientv3.KV, logID ct.LogID) error {
	_, err := etcd.Delete(ctx, formatKey(logID, ""), clientv3.WithPrefix())
	return err
}

func formatKey(logID ct.LogID, name topology.NodeName) string {
	return fmt.Sprintf("/segments/%x/%s", logID[:], name)
}

func parseRecord(value []byte) (Inventory, error) {
	var encoded storagepb.Inventory
	if err := proto.Unmarshal(value, &encoded); err != nil {
		return Inventory{}, err
	}
	return ParseInventory(&encoded)
}
