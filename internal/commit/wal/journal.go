package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// firstJournalFile exceeds the file numbers of every other log, so that a Position
	// can refer to either.
	firstJournalFile FileNumber = 100_000_000_000
	// A batch's payload is a sequence of records, each framed as
	//
	//	uint8 shard length | uint32 metadata length | uint32 payload length | shard | metadata | payload
	innerFrameLength = 9
	maxQueuedBytes   = 64 << 20
	// callbackBytes estimates what a waiting callback retains.
	callbackBytes = 2 << 10
)

// journalHeader is the first record of each file. It has no payload, and so no record of a shard.
var journalHeader = Record{Metadata: []byte("journal")}

// ErrBacklog refuses work while the disk is behind.
var ErrBacklog = errors.New("the WAL's write queue is full")

// IsJournal reports whether the file belongs to the Journal.
func (n FileNumber) IsJournal() bool { return n >= firstJournalFile }

// JournalOptions configures a Journal.
type JournalOptions struct {
	MaxFileBytes int64
	Clock        func() time.Time
	// StartTask runs a function that waits for the disk.
	StartTask func(func())
	// OnRotation is called after the first write to a new file. No write starts until it returns.
	OnRotation func(FileNumber)
	// Fail receives the first write error. No write follows it.
	Fail func(error)
}

// Journal is a Log that all shards share. It writes the records that were added
// during one fsync as one batch, with one write and one fsync. A batch is a
// single record of the Log, so it is atomic. A Journal is safe for concurrent use.
type Journal struct {
	// Log may be used to read and remove files.
	Log          *Log
	options      JournalOptions
	headerLength int64

	// mutex guards the remaining fields, and is never held during I/O.
	mutex sync.Mutex
	// queue holds the batches whose callbacks have not all returned. The first dueCount are awaited.
	queue                 []*batch
	dueCount, queuedBytes int
	isWriting             bool
	queuedEnd, durableEnd Position
	err                   error
	// writeStartTime is when the disk became free for the first batch. writeDurations are those of the last two.
	writeStartTime time.Time
	writeDurations [2]time.Duration
}

type batch struct {
	start Position
	// content begins with room for the Log's frame.
	content   []byte
	callbacks []func(error)
	// isClosed means that its write has begun.
	isClosed bool
}

// batches keeps the buffers of written batches.
var batches = sync.Pool{New: func() any { return new(batch) }}

// NewJournal returns a journal that can be replayed, and written after Start.
func NewJournal(log *Log, options JournalOptions) *Journal {
	return &Journal{Log: log, options: options}
}

// Replay is like Log.Replay for the shard's records whose position is after start.
// visit also receives the position of each record's batch.
func (j *Journal) Replay(shard ct.ShardName, start Position, visit func(Record, Position) error) (damage, err error) {
	for number := start.File; damage == nil && err == nil && number <= max(start.File, j.Log.end.File); number++ {
		damage, err = j.Log.replayFile(number, func(stored Record) error {
			return scanBatch(stored, shard, func(record Record) error {
				if record.Position.Compare(start) <= 0 {
					return nil
				}
				return visit(record, stored.Position)
			})
		})
	}
	return damage, err
}

func scanBatch(stored Record, shard ct.ShardName, visit func(Record) error) error {
	content := stored.Payload
	for offset := 0; offset < len(content); {
		var frame [innerFrameLength]byte
		copy(frame[:], content[offset:])
		shardStart := offset + innerFrameLength
		metadataStart := shardStart + int(frame[0])
		payloadStart := metadataStart + int(binary.BigEndian.Uint32(frame[1:]))
		if offset = payloadStart + int(binary.BigEndian.Uint32(frame[5:])); offset > len(content) {
			return fmt.Errorf("%w: the batch at %v is malformed", ErrCorrupt, stored.Position)
		}
		if string(content[shardStart:metadataStart]) != string(shard) {
			continue
		}
		if err := visit(Record{content[metadataStart:payloadStart], content[payloadStart:offset], stored.Position.Advance(payloadStart)}); err != nil {
			return err
		}
	}
	return nil
}

// Start begins a new file. Its number exceeds lastReferenced, so that a lost file stays missing.
func (j *Journal) Start(lastReferenced FileNumber) error {
	j.Log.end.File = max(j.Log.end.File, lastReferenced, firstJournalFile)
	_, err := j.Log.StartFile(journalHeader)
	j.queuedEnd, j.durableEnd, j.headerLength = j.Log.end, j.Log.end, j.Log.end.Offset
	return err
}

// GetDurableEnd returns a position up to which all records are durable, and their callbacks have returned.
func (j *Journal) GetDurableEnd() Position {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.durableEnd
}

// GetSyncLatency returns the duration of the last two writes. A Sync that takes longer has waited in a backlog.
func (j *Journal) GetSyncLatency() time.Duration {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.writeDurations[0] + j.writeDurations[1]
}

// CheckCapacity must succeed before a caller queues anything, which bounds the queue.
func (j *Journal) CheckCapacity() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.queuedBytes > maxQueuedBytes {
		return ErrBacklog
	}
	return j.err
}

// Add queues a copy of record, without I/O, and passes the position of its payload to
// locate. done follows once a Sync has written it. All callbacks run in the order in
// which they were queued, and must not block.
func (j *Journal) Add(shard ct.ShardName, record Record, locate func(Position), done func(error)) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	length := innerFrameLength + len(shard) + len(record.Metadata) + len(record.Payload)
	b := j.reserveBatch(length)
	b.content = binary.BigEndian.AppendUint32(append(b.content, byte(len(shard))), uint32(len(record.Metadata)))
	b.content = binary.BigEndian.AppendUint32(b.content, uint32(len(record.Payload)))
	b.content = append(append(append(b.content, shard...), record.Metadata...), record.Payload...)
	b.callbacks = append(b.callbacks, done)
	j.queuedEnd, j.queuedBytes = b.start.Advance(len(b.content)), j.queuedBytes+length+callbackBytes
	locate(j.queuedEnd.Advance(-len(record.Payload)))
}

// reserveBatch returns the last batch, which has room for length more bytes or is empty.
func (j *Journal) reserveBatch(length int) *batch {
	start := j.queuedEnd
	if start.Offset >= j.options.MaxFileBytes {
		start = Position{start.File + 1, j.headerLength}
	} else if count := len(j.queue); count > 0 && !j.queue[count-1].isClosed && len(j.queue[count-1].content)+length <= maxAppendBytes {
		return j.queue[count-1]
	}
	b := batches.Get().(*batch)
	*b = batch{start: start, content: append(b.content[:0], make([]byte, frameLength)...)}
	j.queue = append(j.queue, b)
	return b
}

// AddCallback is like Add without a record. If nothing is queued, it calls done itself.
func (j *Journal) AddCallback(done func(error)) { j.queueCallback(done, false) }

// Sync calls done once all that was added is durable. It does not wait for the disk.
func (j *Journal) Sync(done func(error)) {
	if j.queueCallback(done, true) {
		j.options.StartTask(j.writeDueBatches)
	}
}

// SyncAndWait returns once all that was added is durable. Without concurrent calls it starts no task.
func (j *Journal) SyncAndWait() error {
	result := make(chan error, 1)
	if j.queueCallback(func(err error) { result <- err }, true) {
		j.writeDueBatches()
	}
	return <-result
}

// queueCallback reports whether the caller must run writeDueBatches.
func (j *Journal) queueCallback(done func(error), isDue bool) (isWriter bool) {
	j.mutex.Lock()
	if err := j.err; len(j.queue) == 0 {
		j.mutex.Unlock()
		done(err)
		return false
	}
	defer j.mutex.Unlock()
	last := j.queue[len(j.queue)-1]
	last.callbacks, j.queuedBytes = append(last.callbacks, done), j.queuedBytes+callbackBytes
	if isDue {
		j.dueCount, isWriter, j.isWriting = len(j.queue), !j.isWriting, true
	}
	if isWriter {
		j.writeStartTime = j.options.Clock()
	}
	return isWriter
}

// writeDueBatches writes the batches that are due at its start, and leaves later ones to a new task.
func (j *Journal) writeDueBatches() {
	j.mutex.Lock()
	count := j.dueCount
	j.mutex.Unlock()
	for range count {
		j.writeFirstBatch()
	}
	j.mutex.Lock()
	hasMore := j.dueCount > 0
	j.isWriting = hasMore
	j.mutex.Unlock()
	if hasMore {
		j.options.StartTask(j.writeDueBatches)
	}
}

func (j *Journal) writeFirstBatch() {
	j.mutex.Lock()
	b, err := j.queue[0], j.err
	b.isClosed = true
	j.mutex.Unlock()
	startsFile := b.start.File != j.Log.end.File
	if err == nil {
		if startsFile {
			_, err = j.Log.StartFile(journalHeader)
		}
		if completeFrame(b.content, 0); err == nil {
			err = j.Log.writeBytes(b.content)
		}
		if err != nil {
			j.options.Fail(err)
		}
	}
	j.recordWriteDuration()
	for callbacks := j.takeCallbacks(b, err); callbacks != nil; callbacks = j.takeCallbacks(b, err) {
		for _, done := range callbacks {
			done(err)
		}
	}
	if startsFile && err == nil {
		j.options.OnRotation(b.start.File)
	}
	batches.Put(b)
	j.mutex.Lock()
	j.writeStartTime = j.options.Clock()
	j.mutex.Unlock()
}

func (j *Journal) recordWriteDuration() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.writeDurations = [2]time.Duration{j.writeDurations[1], j.options.Clock().Sub(j.writeStartTime)}
}

// takeCallbacks returns the remaining callbacks of the written batch b. If there is none, it dequeues b.
func (j *Journal) takeCallbacks(b *batch, err error) (callbacks []func(error)) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	callbacks, b.callbacks, j.err = b.callbacks, nil, cmp.Or(j.err, err)
	if j.queuedBytes -= len(callbacks) * callbackBytes; callbacks != nil {
		return callbacks
	}
	j.queue[0] = nil
	j.queue, j.dueCount, j.queuedBytes = j.queue[1:], j.dueCount-1, j.queuedBytes-(len(b.content)-frameLength)
	if err == nil {
		j.durableEnd = b.start.Advance(len(b.content))
	}
	return nil
}

// Stop fails the queued and all later writes, and waits for the one in progress.
func (j *Journal) Stop() {
	j.mutex.Lock()
	j.err = errors.New("WAL is closed")
	j.mutex.Unlock()
	_ = j.SyncAndWait() // The callbacks receive the error.
}
