package member

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// recordWorkerCount records are written at a time, so that they share Raft's round trips.
const recordWorkerCount = 16

// recordSet holds the latest lock record for each key.
//
// It need not know which swaps succeeded. A sequencer proposes only a head that is
// durable on a majority of its write set, and every later takeover adopts such a
// head, so the latest proposal covers every commit and contradicts none. A record
// of a fork is final.
type recordSet map[string][]byte

func (s recordSet) add(key string, value []byte) {
	added, err := protocol.ParseLockRecord(value)
	known, _ := protocol.ParseLockRecord(s[key])
	isLater := added.Head.IsAfter(known.Head) || !known.Head.IsAfter(added.Head) && added.Epoch.Counter > known.Epoch.Counter
	if err == nil && known.ForkReason == "" && (isLater || added.ForkReason != "") {
		s[key] = value
	}
}

// readRecords adds the records proposed in etcd's WAL files, which are
// checksummed. It skips activeDirectory, in which etcd is running. It needs lifecycleMutex.
func (m *Member) readRecords(records recordSet, activeDirectory string) {
	var paths []string
	for _, directory := range m.listOldDirectories(activeDirectory) {
		walDirectory := datadir.ToWALDir(directory)
		// Damage counts as a stale disk.
		names, _ := descriptors.RetryOnShortage(func() ([]string, error) { return fileutil.ReadDir(walDirectory, fileutil.WithExt(".wal")) })
		for _, name := range names {
			paths = append(paths, filepath.Join(walDirectory, name))
		}
	}
	// A cold start waits for these reads.
	for i, file := range parallel.Map(runtime.GOMAXPROCS(0), paths, m.readOldFile) {
		if errors.Is(file.err, io.EOF) {
			m.recordsByFile[paths[i]] = file.records
		} else {
			m.options.Logger.Warn("ignoring the rest of a lock WAL file", "file", paths[i], "error", file.err)
		}
		for key, value := range file.records {
			records.add(key, value)
		}
	}
}

// oldFile has the records of a WAL file up to err, which is io.EOF if the file is intact.
type oldFile struct {
	records recordSet
	err     error
}

func (m *Member) readOldFile(_ int, path string) oldFile {
	if records := m.recordsByFile[path]; records != nil {
		return oldFile{records, io.EOF}
	}
	records := recordSet{}
	return oldFile{records, readWALFile(path, records)}
}

func readWALFile(path string, records recordSet) error {
	file, err := descriptors.RetryOnShortage(func() (*os.File, error) { return os.Open(path) })
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := wal.NewDecoder(fileutil.NewFileReader(file)); ; {
		var record walpb.Record
		var entry raftpb.Entry
		var request etcdserverpb.InternalRaftRequest
		if err := decoder.Decode(&record); err != nil {
			return err
		}
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
		if record.GetType() != wal.EntryType || proto.Unmarshal(record.Data, &entry) != nil ||
			entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.Data, &request) != nil {
			continue
		}
		for _, operation := range listOperations(request.Txn) {
			if put := operation.GetRequestPut(); strings.HasPrefix(string(put.GetKey()), lock.RecordPrefix) {
				records.add(string(put.Key), put.Value)
			}
		}
	}
}

// installRecords writes each of records that is later than the cluster's.
func (i *instance) installRecords(ctx context.Context, records recordSet) error {
	return parallel.Visit(ctx, recordWorkerCount, slices.Collect(maps.Keys(records)), func(ctx context.Context, key string) error {
		value := records[key]
		response, err := i.runTransaction(ctx, lock.NewSwap([]byte(key), nil, value))
		stored := lock.GetReadValue(response)
		latest := recordSet{key: stored}
		latest.add(key, value)
		if stored != nil && !bytes.Equal(latest[key], stored) {
			_, err = i.runTransaction(ctx, lock.NewSwap([]byte(key), stored, value))
		}
		return err
	})
}

// rewriteRecords swaps each record for itself, so that it is in every member's
// recent WAL even if its shard has no sequencer.
func (i *instance) rewriteRecords(ctx context.Context) error {
	i.rewriteTime = time.Now()
	read := &etcdserverpb.RangeRequest{Key: []byte(lock.RecordPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(lock.RecordPrefix))}
	response, err := i.runTransaction(ctx, newTransaction(&etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: read}}))
	if err != nil {
		return err
	}
	return parallel.Visit(ctx, recordWorkerCount, response.Responses[0].GetResponseRange().Kvs, func(ctx context.Context, pair *mvccpb.KeyValue) error {
		_, err := i.runTransaction(ctx, lock.NewSwap(pair.Key, pair.Value, pair.Value))
		return err
	})
}
