package submit

import (
	"math"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
)

type jobQueue = admission.Controller[*job]

// jobQueues has a queue for each shard, so that one whose commits hang or lag takes no credit from another,
// and one for the jobs that need no commit. The zero value is empty. See journal/bug-shard-blocks-admission.md.
type jobQueues struct {
	// byShard has the queue of the jobs without a commit under the empty name.
	byShard map[ct.ShardName]*jobQueue
	// rotation is the order in which the queues fill a batch at each priority.
	rotation []*jobQueue
}

func (q *jobQueues) selectQueue(shard ct.ShardName, needsCommit bool) *jobQueue {
	if !needsCommit {
		shard = ""
	}
	if q.byShard == nil {
		q.byShard = map[ct.ShardName]*jobQueue{}
	}
	if q.byShard[shard] == nil {
		q.byShard[shard] = admission.NewController(func(j *job) time.Time { return j.commitDeadline }, maxQueueDelays[:]...)
		q.rotation = append(q.rotation, q.byShard[shard])
	}
	return q.byShard[shard]
}

func (q *jobQueues) sumCounts(getCount func(*jobQueue) int) (sum int) {
	for _, queue := range q.rotation {
		sum += getCount(queue)
	}
	return sum
}

func (q *jobQueues) getLowestLimit() float64 {
	limit := math.Inf(1)
	for _, queue := range q.rotation {
		limit = min(limit, queue.GetLimit())
	}
	return limit
}

// takeBatch starts jobs by priority, whatever their shards. The queue that fills the batch comes last in the next one.
func (q *jobQueues) takeBatch() admission.Batch[*job] {
	batch := admission.Batch[*job]{Started: make([]*job, 0, min(q.sumCounts((*jobQueue).CountStartable), maxBatchLength))}
	for priority := range maxQueueDelays {
		for i, queue := range q.rotation {
			if queue.ExtendBatch(&batch, admission.Priority(priority), maxBatchLength); len(batch.Started) == maxBatchLength {
				copy(q.rotation[i:], q.rotation[i+1:])
				q.rotation[len(q.rotation)-1] = queue
				return batch
			}
		}
	}
	return batch
}
