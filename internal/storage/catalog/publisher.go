package catalog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// Disk is the source of a node's records.
type Disk interface {
	// GetInventory returns the current inventory of a log.
	GetInventory(ct.LogID) Inventory
	// MarkMissingAsLost marks the segments of previous that are not held as lost.
	MarkMissingAsLost(logID ct.LogID, previous Inventory)
}

// Publisher keeps one node's records equal to its inventories.
type Publisher struct {
	etcd   clientv3.KV
	name   topology.NodeName
	logIDs []ct.LogID
	disk   Disk

	// mutex serializes Publish.
	mutex sync.Mutex
	// isLoaded is set once the records of the previous boot were given to disk.
	isLoaded bool
	// published is what the last successful Publish left in etcd; nil before it.
	published atomic.Pointer[map[ct.LogID]Inventory]
}

// NewPublisher returns the publisher of node name. It performs no I/O.
func NewPublisher(etcd clientv3.KV, name topology.NodeName, logIDs []ct.LogID, disk Disk) *Publisher {
	return &Publisher{etcd: etcd, name: name, logIDs: logIDs, disk: disk}
}

// HasPublished reports whether Publish has succeeded. Until then the node does
// not know what it lost.
func (p *Publisher) HasPublished() bool { return p.published.Load() != nil }

// IsCataloged reports whether the node's record lists segment id as held.
func (p *Publisher) IsCataloged(id segment.ID) bool {
	published := p.published.Load()
	if published == nil {
		return false
	}
	inventory, found := (*published)[id.Log]
	return found && inventory.Held.Contains(uint32(id.Index))
}

// Publish reads the node's records and rewrites those that differ from the
// disk. The first call passes the records to Disk.MarkMissingAsLost before it overwrites
// them, so a loss stays on record across any number of restarts.
func (p *Publisher) Publish(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	p.mutex.Lock()
	defer p.mutex.Unlock()

	reads := make([]clientv3.Op, len(p.logIDs))
	for i, logID := range p.logIDs {
		reads[i] = clientv3.OpGet(formatKey(logID, p.name))
	}
	response, err := p.etcd.Txn(ctx).Then(reads...).Commit()
	if err != nil {
		return fmt.Errorf("read segment catalog: %w", err)
	}

	// The conditions keep a delayed transaction from overwriting a later one.
	var conditions []clientv3.Cmp
	var writes []clientv3.Op
	inventories := make(map[ct.LogID]Inventory, len(p.logIDs))
	for i, logID := range p.logIDs {
		key, recorded, revision := formatKey(logID, p.name), NewInventory(), int64(0)
		isMalformed := false
		for _, record := range response.Responses[i].GetResponseRange().Kvs {
			revision = record.ModRevision
			if recorded, err = parseRecord(record.Value); errors.Is(err, ErrVersion) {
				return fmt.Errorf("catalog record %s: %w", key, err)
			}
			isMalformed = err != nil
		}
		if !p.isLoaded && !isMalformed {
			p.disk.MarkMissingAsLost(logID, recorded)
		}
		inventories[logID] = p.disk.GetInventory(logID)
		// An empty record is written too, because a missing one may have been lost.
		if revision == 0 || isMalformed || !recorded.Equal(inventories[logID]) {
			value, err := proto.Marshal(inventories[logID].Encode())
			if err != nil {
				return err
			}
			conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(key), "=", revision))
			writes = append(writes, clientv3.OpPut(key, string(value)))
		}
	}
	p.isLoaded = true

	if len(writes) > 0 {
		response, err := p.etcd.Txn(ctx).If(conditions...).Then(writes...).Commit()
		if err != nil {
			return fmt.Errorf("write segment catalog: %w", err)
		}
		if !response.Succeeded {
			return fmt.Errorf("catalog records of node %s changed concurrently", p.name)
		}
	}
	p.published.Store(&inventories)
	return nil
}
