package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Outcome says what the caller may do with a Result.
type Outcome = machine.Outcome

// Result answers one Submission. Index and Timestamp are set for Committed and Unverified.
type Result struct {
	Outcome   Outcome
	Index     ct.LeafIndex
	Timestamp ct.Timestamp
	// QueueDelay is the time for which the entry waited because of other work: on the link to the sequencer, there
	// beyond the first round that could have taken it, and toward the member that completed the majority. It excludes
	// distance, fsyncs, the lock and takeovers. It is zero if the sequencer's release does not report it.
	QueueDelay time.Duration
}

// The outcomes; see package machine.
const (
	Retry          = machine.Retry
	Committed      = machine.Committed
	Unverified     = machine.Unverified
	StaleWatermark = machine.StaleWatermark
	Overloaded     = machine.Overloaded
	Frozen         = machine.Frozen
	Suspended      = machine.Suspended
	MirrorStale    = machine.MirrorStale
)

const (
	// After answerTimeout without an answer, a node waits for a new sequencer. It renews that wait after
	// successorWaitDuration, and probes an unreachable sequencer once per successorQueryInterval.
	answerTimeout          = 100 * time.Millisecond
	successorWaitDuration  = time.Second
	successorQueryInterval = 100 * time.Millisecond
	probeTimeout           = 2 * time.Second
	probeRetryDelay        = 20 * time.Millisecond
	// A shard whose probes have failed for longer than maxFailoverDuration is in an outage.
	// A new call then waits only for one probe, and at most for outageProbeTimeout.
	maxFailoverDuration = 1500 * time.Millisecond
	outageProbeTimeout  = 250 * time.Millisecond
)

var (
	errTakeover = errors.New("a takeover is in progress")
	errOutage   = fmt.Errorf("no sequencer has answered for over %v", maxFailoverDuration)
)

// probeFailures has the times of a shard's first and last failed probe since it last answered a submission.
type probeFailures struct{ firstTime, lastTime time.Time }

// isCurrent is false once the shard may have recovered unobserved.
func (f probeFailures) isCurrent(now time.Time) bool {
	return now.Sub(f.lastTime) < probeTimeout+outageProbeTimeout
}

// Submission is a validated entry that the index lacks below Watermark.
type Submission struct {
	Leaf      ct.Leaf
	Watermark ct.TreeSize
	Issuers   []ct.Issuer
}

// ClientOptions configures a Client.
type ClientOptions struct {
	Pool  *peer.Pool
	Nodes func() []topology.Node
	// Shards lists the configured shards. Only an operator's commands need it.
	Shards []ct.ShardName
	// WriteSets locates sequencers. Create and Recover do not need it.
	WriteSets *writeset.Client
	// Local is nil on a node without the sequencer role.
	Local *Service
	// Replicas is nil on a node without the storage role.
	Replicas *replica.Set
}

// Client reaches each shard's sequencer. It is safe for concurrent use.
type Client struct {
	options                  ClientOptions
	probes, successorQueries singleflight.Group
	// successorConnections and countRefresh limit the searches of the membership table.
	successorConnections, countRefresh rate.Sometimes
	submitNodeCount                    atomic.Int64

	mutex      sync.Mutex
	sequencers map[ct.ShardName]topology.NodeName
	// answerTimes has the time of each shard's last answered submission.
	answerTimes map[ct.ShardName]time.Time
	failures    map[ct.ShardName]probeFailures
	// acceptsBlocks has the nodes whose last response said so. A node that runs a release with WAL format 2 does not.
	acceptsBlocks map[topology.NodeName]bool
	transitTimes  map[topology.NodeName]*transitTimes
}

// NewClient returns a client that knows no sequencer yet.
func NewClient(options ClientOptions) *Client {
	return &Client{
		options: options, successorConnections: rate.Sometimes{Interval: time.Second}, countRefresh: rate.Sometimes{Interval: time.Second},
		sequencers:  map[ct.ShardName]topology.NodeName{},
		answerTimes: map[ct.ShardName]time.Time{}, failures: map[ct.ShardName]probeFailures{},
		acceptsBlocks: map[topology.NodeName]bool{}, transitTimes: map[topology.NodeName]*transitTimes{},
	}
}

// Submit makes one attempt to log submissions, and returns one result for each.
// It does not retain them. Every error is retryable.
func (c *Client) Submit(ctx context.Context, shard ct.ShardName, submissions []Submission) ([]Result, error) {
	target, err := c.awaitSequencer(ctx, shard)
	if err != nil {
		return nil, err
	}
	if groups := splitSubmissions(submissions); len(groups) > 1 {
		return c.submitGroups(ctx, target, shard, groups)
	}
	return c.submitTo(ctx, target, shard, submissions)
}

// submitGroups sends one request per group. It fails only if all do, and the others' results are Retry.
func (c *Client) submitGroups(ctx context.Context, target topology.NodeName, shard ct.ShardName, groups [][]Submission) ([]Result, error) {
	errs := make([]error, len(groups))
	results := parallel.Map(len(groups), groups, func(i int, group []Submission) (results []Result) {
		if results, errs[i] = c.submitTo(ctx, target, shard, group); errs[i] != nil {
			return slices.Repeat([]Result{{Outcome: Retry}}, len(group))
		}
		return results
	})
	if !slices.Contains(errs, nil) {
		return nil, errs[0]
	}
	return slices.Concat(results...), nil
}

// IsInOutage reports whether shard has lacked a sequencer for longer than a failover
// takes, so the caller should not wait for one. A later Submit may succeed.
func (c *Client) IsInOutage(shard ct.ShardName) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	failures := c.failures[shard]
	return c.sequencers[shard] == "" && failures.isCurrent(time.Now()) && failures.lastTime.Sub(failures.firstTime) > maxFailoverDuration
}

// awaitSequencer returns the known sequencer, or waits until one answers an empty
// request. All callers share those probes, so an outage causes no retransmissions.
func (c *Client) awaitSequencer(ctx context.Context, shard ct.ShardName) (topology.NodeName, error) {
	var probeErr error
	// A call that began before the outage keeps waiting: a slow takeover may still end in time for it.
	isInOutage := c.IsInOutage(shard)
	for !errors.Is(probeErr, writeset.ErrNotCreated) {
		c.mutex.Lock()
		target := c.sequencers[shard]
		c.mutex.Unlock()
		if target != "" {
			return target, nil
		}
		var timeout <-chan time.Time
		if isInOutage {
			if probeErr != nil {
				return "", fmt.Errorf("%w: %w", errOutage, probeErr)
			}
			timeout = time.After(outageProbeTimeout)
		}
		select {
		case <-timeout:
			return "", errOutage
		case probe := <-c.probes.DoChan(string(shard), func() (any, error) { return nil, c.probeSequencer(shard) }):
			probeErr = probe.Err
		case <-ctx.Done():
			return "", cmp.Or(probeErr, ctx.Err())
		}
	}
	return "", probeErr
}

func (c *Client) probeSequencer(shard ct.ShardName) error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	startTime := time.Now()
	target, err := c.selectProbeTarget(ctx, shard)
	if err == nil {
		_, err = c.submitTo(ctx, target, shard, nil)
	}
	if err != nil {
		c.recordProbeFailure(shard, startTime)
		c.pauseProbes(shard, target, err)
		return err
	}
	c.replaceSequencer(shard, "", target)
	return nil
}

// pauseProbes returns early if another node takes over from target.
func (c *Client) pauseProbes(shard ct.ShardName, target topology.NodeName, probeErr error) {
	if target == "" || errors.Is(probeErr, errTakeover) {
		time.Sleep(probeRetryDelay)
		return
	}
	_ = c.querySuccessor(shard, target, successorQueryInterval)
}

func (c *Client) recordProbeFailure(shard ct.ShardName, startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	failures := probeFailures{firstTime: time.Now(), lastTime: time.Now()}
	if previous := c.failures[shard]; previous.isCurrent(startTime) {
		failures.firstTime = previous.firstTime
	}
	c.failures[shard] = failures
}

func (c *Client) submitTo(ctx context.Context, target topology.NodeName, shard ct.ShardName, submissions []Submission) ([]Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(answerTimeout, func() {
		c.waitForSuccessor(ctx, shard, target)
		cancel()
	}).Stop()

	c.mutex.Lock()
	acceptsBlocks := c.acceptsBlocks[target]
	c.mutex.Unlock()
	request, err := encodeSubmissions(shard, submissions, acceptsBlocks)
	if err != nil {
		return nil, err
	}
	sendTime := time.Now()
	response, err := c.sendSubmissions(ctx, target, request)
	if response.GetNeedsIssuers() {
		request.Issuers = listIssuers(submissions)
		sendTime = time.Now()
		response, err = c.sendSubmissions(ctx, target, request)
	}
	if response.GetAcceptsBlocks() != acceptsBlocks {
		c.mutex.Lock()
		c.acceptsBlocks[target] = response.GetAcceptsBlocks()
		c.mutex.Unlock()
	}
	if err != nil || response.Sequencer != nil {
		c.replaceSequencer(shard, target, topology.NodeName(response.GetSequencer()))
		return nil, fmt.Errorf("sequencer %s: %w", target, cmp.Or(err, errTakeover))
	}
	if count := len(submissions); len(response.Outcomes) != count || len(response.Indexes) != count || len(response.Timestamps) != count {
		return nil, fmt.Errorf("sequencer %s returned %d results for %d submissions", target, len(response.Outcomes), count)
	}
	c.mutex.Lock()
	c.answerTimes[shard] = time.Now()
	if len(submissions) > 0 { // A takeover that halts answers probes briefly.
		delete(c.failures, shard)
	}
	c.mutex.Unlock()
	results, queueDelay := make([]Result, len(submissions)), c.measureQueueDelay(target, sendTime, response)
	for i := range results {
		results[i] = Result{
			Outcome: Outcome(response.Outcomes[i]), Index: ct.LeafIndex(response.Indexes[i]), Timestamp: ct.Timestamp(response.Timestamps[i]),
			QueueDelay: queueDelay,
		}
	}
	return results, nil
}

func (c *Client) sendSubmissions(ctx context.Context, target topology.NodeName, request *sequencerpb.SubmitRequest) (*sequencerpb.SubmitResponse, error) {
	if c.isLocal(target) {
		return c.options.Local.submitLocally(ctx, request)
	}
	response := &sequencerpb.SubmitResponse{}
	// Until the member follows, the sequencer may address its previous boot.
	if c.options.Replicas != nil && c.options.Replicas.Get(ct.ShardName(request.Shard)).IsFollowing() {
		request.Member = string(c.options.Replicas.Name())
	}
	if err := c.options.Pool.Link(target, SubmitLink).InvokeAfterYield(ctx, request, response); err != nil {
		return nil, err
	}
	if response.Publication != nil {
		return response, c.publishCheckpoint(response.Publication)
	}
	return response, nil
}

// CountSubmitNodes returns a count that is at most a second old.
func (c *Client) CountSubmitNodes() int {
	c.countRefresh.Do(func() {
		c.submitNodeCount.Store(int64(len(topology.SelectByRole(c.options.Nodes(), topology.RoleSubmit))))
	})
	return int(c.submitNodeCount.Load())
}

// publishCheckpoint completes the majority that holds the checkpoint, with this node's member.
func (c *Client) publishCheckpoint(publication *protocolpb.Request) error {
	if c.options.Replicas == nil || publication.GetPublish() == nil {
		return errors.New("the response has an unexpected publication")
	}
	response, err := c.options.Replicas.Handle(publication)
	if refusal := response.GetRefusal(); refusal != protocolpb.Refusal_REFUSAL_NONE {
		return fmt.Errorf("the local member answered %s to a publication", refusal)
	}
	return err
}

// selectProbeTarget queries the write set only in an outage, when all members that this node knows may have been replaced.
func (c *Client) selectProbeTarget(ctx context.Context, shard ct.ShardName) (topology.NodeName, error) {
	if c.IsInOutage(shard) {
		return c.locateSequencer(ctx, shard)
	}
	return c.options.WriteSets.WaitForSequencer(ctx, shard, "")
}

func (c *Client) locateSequencer(ctx context.Context, shard ct.ShardName) (topology.NodeName, error) {
	description, err := c.options.WriteSets.Describe(ctx, shard)
	if description.Sequencer == "" {
		return "", errors.Join(fmt.Errorf("shard %s has no known sequencer", shard), err)
	}
	return description.Sequencer, nil
}

func (c *Client) replaceSequencer(shard ct.ShardName, expected, next topology.NodeName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sequencers[shard] == expected {
		c.sequencers[shard] = next
	}
}

// waitForSuccessor returns once another node has taken over from target, which
// may be frozen or cut off and never answer, or once ctx ends.
func (c *Client) waitForSuccessor(ctx context.Context, shard ct.ShardName, target topology.NodeName) {
	for ctx.Err() == nil {
		// A sequencer that is only slow must not be slowed further by queries.
		if remaining := time.Until(c.getAnswerTime(shard, target).Add(answerTimeout)); remaining > 0 {
			time.Sleep(remaining)
			continue
		}
		// Hundreds of calls are pending during an outage. Queries of their own would starve the takeover.
		_, err, _ := c.successorQueries.Do(string(shard)+"/"+string(target), func() (any, error) { return nil, c.querySuccessor(shard, target, successorWaitDuration) })
		if err == nil {
			return
		}
	}
}

// querySuccessor replaces target by its successor, unless timeout passes. A failure takes at least successorQueryInterval.
func (c *Client) querySuccessor(shard ct.ShardName, target topology.NodeName, timeout time.Duration) error {
	c.successorConnections.Do(func() { c.connectToSuccessor(target) })
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	current, err := c.options.WriteSets.WaitForSequencer(ctx, shard, target)
	if err != nil {
		time.Sleep(successorQueryInterval - time.Since(startTime))
		return err
	}
	c.replaceSequencer(shard, target, current)
	return nil
}

// OpenLink connects to the first standby, which is normally the sequencer. It does not block.
func (c *Client) OpenLink() { c.connectToSuccessor("") }

// connectToSuccessor opens the link to the standby that would normally take over from target.
func (c *Client) connectToSuccessor(target topology.NodeName) {
	standbys, _ := policy.ListStandbys(c.options.Nodes())
	if index := slices.IndexFunc(standbys, func(name topology.NodeName) bool { return name != target }); index >= 0 && !c.isLocal(standbys[index]) {
		c.options.Pool.Link(standbys[index], SubmitLink).Connect()
	}
}

func (c *Client) isLocal(target topology.NodeName) bool {
	return c.options.Local != nil && c.options.Local.options.Name == target
}

// getAnswerTime returns the zero time unless target is still the known sequencer.
func (c *Client) getAnswerTime(shard ct.ShardName, target topology.NodeName) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sequencers[shard] != target {
		return time.Time{}
	}
	return c.answerTimes[shard]
}
