package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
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

// maxWrittenPages keeps a transaction within etcd's default limits of 128 operations and 1.5 MiB.
const maxWrittenPages = 64

// record has the pages that exist in etcd.
type record map[pageIndex]storedPage

type storedPage struct {
	// inventory is zero if the value is malformed.
	inventory Inventory
	revision  int64
}

type pageWrite struct {
	logID     ct.LogID
	page      pageIndex
	inventory Inventory
}

// Publisher keeps one node's records equal to its inventories.
type Publisher struct {
	etcd clientv3.KV
	name topology.NodeName
	disk Disk

	// mutex serializes Publish, and guards logIDs and records.
	mutex  sync.Mutex
	logIDs []ct.LogID
	// records has the pages that this node last read or wrote. It has a log once its records of the previous boot were given to disk.
	records map[ct.LogID]record
	// published is what the last successful Publish left in etcd; nil before it.
	published atomic.Pointer[map[ct.LogID]Inventory]
}

// NewPublisher returns the publisher of node name. It performs no I/O.
func NewPublisher(etcd clientv3.KV, name topology.NodeName, logIDs []ct.LogID, disk Disk) *Publisher {
	return &Publisher{etcd: etcd, name: name, logIDs: logIDs, disk: disk, records: map[ct.LogID]record{}}
}

// AddLog makes the next Publish treat the log as the first one treats all. The disk must have the log.
func (p *Publisher) AddLog(logID ct.LogID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.logIDs = append(slices.Clip(p.logIDs), logID)
}

// RemoveLog leaves the log's records as they are. It must precede the log's removal from the disk.
func (p *Publisher) RemoveLog(logID ct.LogID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.logIDs = slices.DeleteFunc(slices.Clone(p.logIDs), func(other ct.LogID) bool { return other == logID })
	delete(p.records, logID)
}

// HasPublished reports whether Publish has succeeded for the log. Until then the node does
// not know what it lost.
func (p *Publisher) HasPublished(logID ct.LogID) bool {
	published := p.published.Load()
	return published != nil && (*published)[logID] != Inventory{}
}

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

	// Values are read only at the start, and after somebody else has changed a key.
	isCurrent := false
	if len(p.records) == len(p.logIDs) {
		stored, err := p.readPages(ctx, clientv3.WithKeysOnly())
		if err != nil {
			return err
		}
		isCurrent = slices.EqualFunc(p.logIDs, stored, func(logID ct.LogID, pages []*mvccpb.KeyValue) bool { return p.records[logID].hasRevisions(pages) })
	}
	if !isCurrent {
		if err := p.loadRecords(ctx); err != nil {
			return err
		}
	}
	var writes []pageWrite
	inventories := make(map[ct.LogID]Inventory, len(p.logIDs))
	for _, logID := range p.logIDs {
		inventories[logID] = p.disk.GetInventory(logID)
		writes = append(writes, p.listWrites(logID, inventories[logID])...)
	}
	for batch := range slices.Chunk(writes, maxWrittenPages) {
		if err := p.writePages(ctx, batch); err != nil {
			return err
		}
	}
	p.published.Store(&inventories)
	return nil
}

// readPages returns the node's pages of each log.
func (p *Publisher) readPages(ctx context.Context, options ...clientv3.OpOption) ([][]*mvccpb.KeyValue, error) {
	reads := make([]clientv3.Op, len(p.logIDs))
	for i, logID := range p.logIDs {
		key := formatKey(logID, p.name)
		reads[i] = clientv3.OpGet(key, append(options, clientv3.WithRange(key+afterPageSeparator))...)
	}
	response, err := p.etcd.Txn(ctx).Then(reads...).Commit()
	if err != nil {
		return nil, fmt.Errorf("read segment catalog: %w", err)
	}
	stored := make([][]*mvccpb.KeyValue, len(reads))
	for i := range stored {
		stored[i] = response.Responses[i].GetResponseRange().Kvs
	}
	return stored, nil
}

func (r record) hasRevisions(pages []*mvccpb.KeyValue) bool {
	return len(r) == len(pages) && !slices.ContainsFunc(pages, func(stored *mvccpb.KeyValue) bool {
		_, page, err := parsePageKey(stored.Key)
		return err != nil || r[page].revision != stored.ModRevision
	})
}

func (p *Publisher) loadRecords(ctx context.Context) error {
	stored, err := p.readPages(ctx)
	if err != nil {
		return err
	}
	for i, logID := range p.logIDs {
		pages, recorded := record{}, NewInventory()
		for _, pair := range stored[i] {
			_, page, keyErr := parsePageKey(pair.Key)
			switch inventory, err := parsePage(pair.Value); {
			case keyErr != nil:
			case errors.Is(err, ErrVersion):
				return fmt.Errorf("catalog record %s: %w", pair.Key, err)
			case err != nil:
				pages[page] = storedPage{revision: pair.ModRevision}
			default:
				pages[page] = storedPage{inventory, pair.ModRevision}
				recorded.merge(inventory)
			}
		}
		if p.records[logID] == nil {
			p.disk.MarkMissingAsLost(logID, recorded)
		}
		p.records[logID] = pages
	}
	return nil
}

// listWrites returns the pages that differ from inventory. Page 0 comes last, because it makes a record exist.
// In a record of an earlier release, it also has the segments of the other pages.
func (p *Publisher) listWrites(logID ct.LogID, inventory Inventory) (writes []pageWrite) {
	lastPage := inventory.getLastPage()
	for page := range p.records[logID] {
		lastPage = max(lastPage, page)
	}
	for page := range lastPage + 1 {
		expected := inventory.selectPage(page)
		// An empty page 0 is written too, because a missing record may have been lost.
		isCurrent := page > 0 && expected.Held.IsEmpty() && expected.Lost.IsEmpty()
		if stored, exists := p.records[logID][page]; exists {
			isCurrent = stored.inventory != Inventory{} && stored.inventory.Equal(expected)
		}
		if !isCurrent {
			writes = append(writes, pageWrite{logID, page, expected})
		}
	}
	slices.Reverse(writes)
	return writes
}

func (p *Publisher) writePages(ctx context.Context, writes []pageWrite) error {
	// The conditions keep a delayed transaction from overwriting a later one.
	var conditions []clientv3.Cmp
	var puts []clientv3.Op
	for _, write := range writes {
		value, err := proto.Marshal(write.inventory.Encode())
		if err != nil {
			return err
		}
		key := formatPageKey(formatKey(write.logID, p.name), write.page)
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(key), "=", p.records[write.logID][write.page].revision))
		puts = append(puts, clientv3.OpPut(key, string(value)))
	}
	response, err := p.etcd.Txn(ctx).If(conditions...).Then(puts...).Commit()
	if err != nil {
		return fmt.Errorf("write segment catalog: %w", err)
	}
	if !response.Succeeded {
		return fmt.Errorf("catalog records of node %s changed concurrently", p.name)
	}
	for _, write := range writes {
		p.records[write.logID][write.page] = storedPage{write.inventory, response.Header.Revision}
	}
	return nil
}
