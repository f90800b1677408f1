package submit

import (
	"context"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// maxBatchLength fills the verifier's vector lanes, and holds a processor for about a millisecond.
const maxBatchLength = 64

// jobKind selects the stages of the pipeline that a job passes.
type jobKind uint8

const (
	// jobLog verifies the chain, forwards its entry, and signs the receipt if the entry is committed.
	jobLog jobKind = iota
	// jobVerify only verifies the chain.
	jobVerify
	// jobSign only signs the receipt, whose entry must be in a published checkpoint.
	jobSign
)

// job is one pass of a submission through the pipeline. From its batch's start until done
// is closed, the pipeline owns the job and its chain.
type job struct {
	kind     jobKind
	signer   *receiptSigner
	priority admission.Priority
	client   admission.Client
	// clientContext ends when the client has gone.
	clientContext context.Context
	// chain is nil for jobSign.
	chain *chain.Submission
	// watermark is, for jobLog, a tree size below which the log lacks the entry.
	watermark ct.TreeSize
	// commitDeadline is the request's deadline for jobLog, and otherwise zero.
	commitDeadline time.Time

	// queue is set once, and has a credit for the job from its batch's start until its commit ends.
	queue *jobQueue
	done  chan struct{}
	clock phaseClock
	// result is that of jobLog, if err is nil.
	result  sequencer.Result
	receipt receipt
	err     error
}

func (j *job) finish(err error) {
	j.err = err
	close(j.done)
}

// pipeline verifies, forwards and signs the jobs of all shards in batches. A batch is whatever is
// waiting, and starts once it is full or an interval after the previous one, so a lone job starts
// at once. Batches overlap: one that hangs delays no later batch. See journal/request-pipeline.md.
type pipeline struct {
	validator  *chain.Validator
	sequencer  Sequencer
	reputation *admission.Reputation
	processors *processorQueue
	scheduler  *scheduler.Scheduler
	// getNodeCount returns the number of submit nodes.
	getNodeCount func() int

	mutex  sync.Mutex
	queues jobQueues
	// timer starts the next batch. isBatchDue holds from its reset until that batch has left the
	// queue, and so whenever a job can start.
	timer         *time.Timer
	isBatchDue    bool
	lastBatchTime time.Time
}

func newPipeline(validator *chain.Validator, sequencer Sequencer, reputation *admission.Reputation, getNodeCount func() int) *pipeline {
	p := &pipeline{
		validator: validator, sequencer: sequencer, reputation: reputation, getNodeCount: getNodeCount,
		processors: newProcessorQueue(),
	}
	p.timer = time.AfterFunc(time.Hour, p.runBatch)
	p.timer.Stop()
	return p
}

// checkBacklog returns the refusal that runJob would return without waiting.
func (p *pipeline) checkBacklog(shard ct.ShardName, priority admission.Priority, client admission.Client) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queues.selectQueue(shard, priority != priorityDuplicate).CheckBacklog(priority, client)
}

func (p *pipeline) countWaitingJobs() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queues.sumCounts((*jobQueue).CountWaiters)
}

func (p *pipeline) getInFlightLimit() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queues.getLowestLimit()
}

// runJob returns the error of the job. If ctx ends first, the pipeline may still own the job: isAbandoned is then true.
func (p *pipeline) runJob(ctx context.Context, pending *job) (isAbandoned bool, _ error) {
	pending.done = make(chan struct{})
	waiter, err := p.enqueueJob(pending)
	if err != nil {
		return false, err
	}
	select {
	case <-pending.done:
		return false, pending.err
	case <-ctx.Done():
		if p.removeJob(pending.queue, waiter) {
			return false, admission.ErrQueueDelay
		}
		return true, refusal.SequencerUnavailable.Wrap(ctx.Err())
	}
}

func (p *pipeline) enqueueJob(pending *job) (*admission.Waiter[*job], error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending.queue = p.queues.selectQueue(pending.signer.shard, pending.kind != jobSign)
	waiter, err := pending.queue.Push(pending, pending.priority, pending.client)
	if err != nil {
		return nil, err
	}
	p.scheduleBatch()
	return waiter, nil
}

// removeJob reports false if a batch has taken the job.
func (p *pipeline) removeJob(queue *jobQueue, waiter *admission.Waiter[*job]) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return queue.Remove(waiter)
}

// scheduleBatch requires the mutex, and follows every change that can let a job start.
func (p *pipeline) scheduleBatch() {
	startableCount := p.queues.sumCounts((*jobQueue).CountStartable)
	isFull := startableCount >= maxBatchLength
	// A timer that has already fired needs no reset.
	if startableCount == 0 || p.isBatchDue && (!isFull || !p.timer.Stop()) {
		return
	}
	p.isBatchDue = true
	delay := policy.ComputeForwardInterval(p.getNodeCount()) - time.Since(p.lastBatchTime)
	if delay <= 0 || isFull {
		go p.runBatch()
		return
	}
	p.timer.Reset(delay)
}

// takeBatch removes the next batch from the queue.
func (p *pipeline) takeBatch() admission.Batch[*job] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch := p.queues.takeBatch()
	p.lastBatchTime = time.Now()
	p.isBatchDue = false
	p.scheduleBatch()
	return batch
}

// releaseCredits ends the started jobs that are not forwarded.
func (p *pipeline) releaseCredits(started, forwarded []*job) {
	if len(started) == len(forwarded) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, current := range started {
		if !slices.Contains(forwarded, current) {
			current.queue.ReleaseCredits(1)
		}
	}
	p.scheduleBatch()
}

func (p *pipeline) finishCommit(queue *jobQueue, commit admission.Commit) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue.FinishCommit(commit)
	p.scheduleBatch()
}
