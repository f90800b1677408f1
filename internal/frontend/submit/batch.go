package submit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// maxForwardBytes is below the sequencer's limit for one call.
const maxForwardBytes = 2 << 20

// runBatch takes the waiting jobs through their stages, and finishes each.
func (p *pipeline) runBatch() {
	// Jobs stay in the queue, where they are ordered and shed, until a processor is free.
	slot := p.processors.acquireSlot(stageVerify)
	batch := p.takeBatch()
	for _, expired := range batch.Expired {
		expired.finish(admission.ErrQueueDelay)
	}
	jobs := batch.Started
	isUrgent := len(jobs) > 0 && jobs[0].priority <= priorityPrecertificate
	endPhaseOfJobs(jobs, phaseBatchWait)
	unverified, unsigned := splitJobs(slices.Clone(jobs))
	verified := p.verifyJobs(unverified)
	p.releaseCredits(jobs, verified)
	for i, duplicate := range unsigned {
		duplicate.signer.signReceipts(unsigned[i : i+1])
	}
	groups := groupForForwarding(verified)
	if len(groups) == 0 {
		slot.release(isUrgent)
		return
	}
	for _, group := range groups[1:] {
		go p.forwardJobs(group)
	}
	slot.release(isUrgent)
	p.forwardJobs(groups[0])
}

// splitJobs finishes the jobs whose clients have gone, which CAs do routinely. It reuses jobs for unverified.
func splitJobs(jobs []*job) (unverified, unsigned []*job) {
	unverified = jobs[:0]
	for _, current := range jobs {
		switch {
		case current.clientContext.Err() != nil:
			current.finish(errClientGone)
		case current.kind == jobSign:
			unsigned = append(unsigned, current)
		default:
			unverified = append(unverified, current)
		}
	}
	return unverified, unsigned
}

// verifyJobs returns the jobs to forward, and finishes the others. It reuses jobs.
func (p *pipeline) verifyJobs(jobs []*job) (verified []*job) {
	chains := make([]*chain.Submission, len(jobs))
	for i, current := range jobs {
		chains[i] = current.chain
	}
	errs := p.validator.VerifyBatch(chains)
	endPhaseOfJobs(jobs, phaseVerify)
	verified = jobs[:0]
	for i, current := range jobs {
		p.reputation.RecordRequest(current.client, errs[i] == nil)
		if errs[i] != nil || current.kind == jobVerify {
			current.finish(errs[i])
		} else {
			verified = append(verified, current)
		}
	}
	return verified
}

// forwardGroup is the part of a batch for one call to the sequencer. submissions[i] belongs to jobs[i].
type forwardGroup struct {
	jobs        []*job
	submissions []sequencer.Submission
	byteCount   int
}

// groupForForwarding divides verified jobs by shard and by maxForwardBytes.
func groupForForwarding(jobs []*job) (groups []forwardGroup) {
	for i, current := range jobs {
		leaf, issuers := current.chain.GetVerifiedEntry()
		byteCount := len(leaf.Bytes())
		for _, issuer := range issuers {
			byteCount += len(issuer.DER)
		}
		index := slices.IndexFunc(groups, func(group forwardGroup) bool {
			return group.jobs[0].signer == current.signer && group.byteCount+byteCount <= maxForwardBytes
		})
		if index < 0 {
			index = len(groups)
			// The first group is usually the largest, and each further one smaller.
			capacity := max(1, (len(jobs)-i)>>index)
			groups = append(groups, forwardGroup{jobs: make([]*job, 0, capacity), submissions: make([]sequencer.Submission, 0, capacity)})
		}
		group := &groups[index]
		group.jobs = append(group.jobs, current)
		group.submissions = append(group.submissions, sequencer.Submission{Leaf: leaf, Watermark: current.watermark, Issuers: issuers})
		group.byteCount += byteCount
	}
	return groups
}

// forwardJobs submits the entries, signs the receipts of the committed ones, and finishes every job.
func (p *pipeline) forwardJobs(group forwardGroup) {
	startTime := time.Now()
	results, err := p.submitGroup(group)
	commit := admission.Commit{EntryCount: len(group.jobs), Latency: time.Since(startTime), HasFailed: err != nil}
	if err == nil {
		commit.QueueDelay = results[0].QueueDelay
		commit.IsRefused = slices.ContainsFunc(results, func(result sequencer.Result) bool { return result.Outcome == sequencer.Overloaded })
		p.reportQueueDelay(group.jobs, commit.QueueDelay)
	}
	p.finishCommit(group.jobs[0].queue, commit)
	endPhaseOfJobs(group.jobs, phaseCommit)
	committed := group.jobs[:0]
	for i, current := range group.jobs {
		if err != nil {
			current.finish(refusal.SequencerUnavailable.Wrap(err))
			continue
		}
		current.result = results[i]
		if current.result.Outcome != sequencer.Committed {
			current.finish(nil)
			continue
		}
		current.receipt.leaf = group.submissions[i].Leaf
		current.receipt.leaf.Assign(current.result.Index, current.result.Timestamp)
		committed = append(committed, current)
	}
	if len(committed) > 0 {
		defer p.processors.acquireSlot(stageSign).release(true)
		endPhaseOfJobs(committed, phaseSignWait)
		committed[0].signer.signReceipts(committed)
	}
}

// reportQueueDelay leaves out the interval between batches, and the jobs that may yield to other work.
func (p *pipeline) reportQueueDelay(jobs []*job, commitDelay time.Duration) {
	var localDelay time.Duration
	for _, current := range jobs {
		if current.priority <= priorityCertificate {
			localDelay = max(localDelay, current.clock.durations[phaseBatchWait])
		}
	}
	p.scheduler.RecordQueueDelay(max(0, localDelay-policy.ComputeForwardInterval(p.getNodeCount())) + commitDelay)
}

func (p *pipeline) submitGroup(group forwardGroup) ([]sequencer.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), admission.HoldTimeout)
	defer cancel()
	results, err := p.sequencer.Submit(ctx, group.jobs[0].signer.shard, group.submissions)
	if err == nil && len(results) != len(group.submissions) {
		err = fmt.Errorf("received %d results for %d submissions", len(results), len(group.submissions))
	}
	return results, err
}
