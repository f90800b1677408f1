package submit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

// The load model runs each node's real admission.Controller in simulated time, between modeled CAs,
// processors and a commit path. Its costs are measured ones: see journal/admission.md.
const (
	modelTick = time.Millisecond

	handshakeCost = 300 * time.Microsecond
	// refusalCost is part of every attempt.
	refusalCost = 15 * time.Microsecond
	parseCost   = 50 * time.Microsecond
	verifyCost  = 30 * time.Microsecond
	// signCost includes the response, and the node's share of the commit.
	signCost    = 65 * time.Microsecond
	receiptCost = refusalCost + parseCost + verifyCost + signCost
	// networkPercent of a node's time goes to connections before the pipeline gets any.
	networkPercent = 80
	// handshakePercent of it goes to handshakes before that.
	handshakePercent = 5

	// A CA is Boulder: HTTP/1.1, and one retry after Retry-After and a random delay.
	instanceCount      = 100
	maxIdleConnections = 100
	// initialConnectionCount is what a pool holds at the worst day's rate.
	initialConnectionCount = 15
	abandonTimeout         = 2 * time.Second
	retryDelay             = time.Second
	maxRetryJitter         = 250 * time.Millisecond
)

// interval is a part of a run.
type interval struct{ start, end time.Duration }

func (i interval) contains(elapsed time.Duration) bool { return i.start <= elapsed && elapsed < i.end }

// stream is an open-loop source of submissions.
type stream struct {
	interval
	rate     int
	priority admission.Priority
	// nodeCount, unless zero, sends the stream to that many of the first nodes only.
	nodeCount int
}

// commitPath serves entries in order, and then delays each by latency.
type commitPath struct {
	capacity int
	latency  time.Duration
	// outage holds calls, as a takeover does.
	outage interval
	// hidesQueueDelay models a queue that no node measures.
	hidesQueueDelay bool
}

type loadScenario struct {
	duration             time.Duration
	nodeCount, coreCount int
	path                 commitPath
	streams              []stream
	// isPaused, unless nil, reports whether a node gets no processor time.
	isPaused func(node int, elapsed time.Duration) bool
}

type modelSubmission struct {
	priority admission.Priority
	instance int
	// receiptDelay is zero without a receipt.
	sendTime, receiptDelay time.Duration
}

type modelAttempt struct {
	*modelSubmission
	isAnswered bool
	deadline   time.Time
	waiter     *admission.Waiter[*modelAttempt]
}

type modelNode struct {
	controller *admission.Controller[*modelAttempt]
	// budget is negative after work that exceeded a tick.
	budget, handshakeBudget time.Duration
	arrived, committed      []*modelAttempt
	pending                 []*modelAttempt
	idleCount, pendingCount int
	calls                   []modelCall
	lastBatchTime           time.Duration
	// handshakes has the instance of each connection that waits for one.
	handshakes []modelHandshake
	pools      [instanceCount]connectionPool
}

// connectionPool is one instance's, for one node. As in net/http, an attempt that finds no idle
// connection opens one, and takes whichever becomes available first.
type connectionPool struct {
	idleCount int
	waiters   []*modelAttempt
}

type modelHandshake struct {
	instance  int
	startTime time.Duration
}

type modelCall struct {
	attempts []*modelAttempt
	commit   admission.Commit
	endTime  time.Duration
}

type loadModel struct {
	loadScenario
	random       *rand.Rand
	elapsed      time.Duration
	nodes        []*modelNode
	retries      map[time.Duration][]*modelSubmission
	pathIdleTime time.Duration
	loadResult
}

type loadResult struct {
	submissions                  []*modelSubmission
	refusalCount, handshakeCount int
}

func runLoadModel(t *testing.T, scenario loadScenario) (result loadResult) {
	synctest.Test(t, func(*testing.T) {
		m := &loadModel{loadScenario: scenario, random: rand.New(rand.NewPCG(1, 2)), retries: map[time.Duration][]*modelSubmission{}}
		for range m.nodeCount {
			m.nodes = append(m.nodes, &modelNode{
				controller: admission.NewController(func(a *modelAttempt) time.Time { return a.deadline }, maxQueueDelays[:]...),
			})
		}
		for _, node := range m.nodes {
			for i := range node.pools {
				node.pools[i].idleCount = initialConnectionCount
				node.idleCount += initialConnectionCount
			}
		}
		for ; m.elapsed < m.duration+abandonTimeout; m.elapsed += modelTick {
			m.sendSubmissions()
			for i, node := range m.nodes {
				if m.isPaused == nil || !m.isPaused(i, m.elapsed) {
					m.runNode(node)
				}
			}
			time.Sleep(modelTick)
		}
		result = m.loadResult
	})
	return result
}

func (m *loadModel) sendSubmissions() {
	for _, source := range m.streams {
		if !source.contains(m.elapsed) {
			continue
		}
		countUntil := func(elapsed time.Duration) int { return int(elapsed * time.Duration(source.rate) / time.Second) }
		for range countUntil(m.elapsed+modelTick) - countUntil(m.elapsed) {
			sent := &modelSubmission{priority: source.priority, instance: m.random.IntN(instanceCount), sendTime: m.elapsed}
			m.submissions = append(m.submissions, sent)
			m.sendAttempt(sent, source.nodeCount)
		}
	}
	for _, retried := range m.retries[m.elapsed] {
		m.sendAttempt(retried, 0)
	}
	delete(m.retries, m.elapsed)
}

func (m *loadModel) sendAttempt(sent *modelSubmission, nodeCount int) {
	if nodeCount == 0 {
		nodeCount = m.nodeCount
	}
	node := m.nodes[m.random.IntN(nodeCount)]
	attempt, pool := &modelAttempt{modelSubmission: sent}, &node.pools[sent.instance]
	if pool.idleCount > 0 {
		pool.idleCount--
		node.idleCount--
		node.arrived = append(node.arrived, attempt)
		return
	}
	pool.waiters = append(pool.waiters, attempt)
	node.handshakes = append(node.handshakes, modelHandshake{sent.instance, m.elapsed})
}

func (m *loadModel) releaseConnection(node *modelNode, instance int) {
	pool := &node.pools[instance]
	for len(pool.waiters) > 0 {
		attempt := pool.waiters[0]
		pool.waiters = pool.waiters[1:]
		if !m.isAbandoned(attempt) {
			node.arrived = append(node.arrived, attempt)
			return
		}
	}
	if pool.idleCount < maxIdleConnections {
		pool.idleCount++
		node.idleCount++
	}
}

func (m *loadModel) isAbandoned(attempt *modelAttempt) bool {
	return m.elapsed-attempt.sendTime > abandonTimeout
}

func (m *loadModel) runNode(node *modelNode) {
	tickBudget := time.Duration(m.coreCount) * modelTick
	node.budget = min(node.budget, 0) + tickBudget
	m.finishCalls(node)
	m.expireAttempts(node)
	node.handshakeBudget = min(node.handshakeBudget, 0) + tickBudget*handshakePercent/100
	node.handshakeBudget -= m.runHandshakes(node, node.handshakeBudget)
	m.receiveAttempts(node, tickBudget*(100-networkPercent)/100)
	for ; node.budget > 0 && len(node.committed) > 0; node.committed = node.committed[1:] {
		node.budget -= signCost
		m.answerAttempt(node, node.committed[0], true)
	}
	m.startBatches(node)
	m.receiveAttempts(node, 0)
	m.runHandshakes(node, node.budget)
}

// runHandshakes starts the newest first, and returns the processor time that it has used.
func (m *loadModel) runHandshakes(node *modelNode, budget time.Duration) (cost time.Duration) {
	for cost < budget && len(node.handshakes) > 0 {
		if m.elapsed-node.handshakes[0].startTime > abandonTimeout {
			cost += refusalCost
			node.handshakes = node.handshakes[1:]
			continue
		}
		newest := node.handshakes[len(node.handshakes)-1]
		node.handshakes = node.handshakes[:len(node.handshakes)-1]
		cost += handshakeCost
		m.handshakeCount++
		m.releaseConnection(node, newest.instance)
	}
	node.budget -= cost
	return cost
}

func (m *loadModel) receiveAttempts(node *modelNode, reserve time.Duration) {
	for ; node.budget > reserve && len(node.arrived) > 0; node.arrived = node.arrived[1:] {
		attempt := node.arrived[0]
		node.budget -= refusalCost
		if m.isAbandoned(attempt) {
			continue
		}
		node.pendingCount++
		use := admission.ConnectionUse{BusyCount: node.pendingCount, OpenCount: node.pendingCount + node.idleCount}
		if len(node.handshakes) > 0 {
			use.HandshakeDelay = m.elapsed - node.handshakes[0].startTime
		}
		// The age of a certificate is unknown until it is parsed.
		if use.CheckBacklog(attempt.priority == priorityPrecertificate) != nil || node.controller.CheckBacklog(min(attempt.priority, priorityCertificate), admission.Client{}) != nil {
			m.answerAttempt(node, attempt, false)
			continue
		}
		node.budget -= parseCost
		attempt.deadline = time.Now().Add(admission.HoldTimeout)
		if node.pendingCount*requestBytes <= memoryBytes/100*memoryLimitPercents[attempt.priority] {
			attempt.waiter, _ = node.controller.Push(attempt, attempt.priority, admission.Client{})
		}
		if attempt.waiter == nil {
			m.answerAttempt(node, attempt, false)
			continue
		}
		node.pending = append(node.pending, attempt)
	}
}

func (m *loadModel) expireAttempts(node *modelNode) {
	for now := time.Now(); len(node.pending) > 0 && !now.Before(node.pending[0].deadline); node.pending = node.pending[1:] {
		node.controller.Remove(node.pending[0].waiter)
		m.answerAttempt(node, node.pending[0], false)
	}
}

func (m *loadModel) startBatches(node *modelNode) {
	const forwardInterval = 4 * time.Millisecond
	for node.budget > 0 {
		count := node.controller.CountStartable()
		if count == 0 || count < maxBatchLength && m.elapsed-node.lastBatchTime < forwardInterval {
			return
		}
		batch := node.controller.TakeBatch(maxBatchLength)
		node.lastBatchTime = m.elapsed
		node.budget -= time.Duration(len(batch.Started)) * verifyCost
		for _, expired := range batch.Expired {
			m.answerAttempt(node, expired, false)
		}
		if len(batch.Started) > 0 {
			node.calls = append(node.calls, m.startCall(batch.Started))
		}
	}
}

// startCall commits entries even after their call has timed out.
func (m *loadModel) startCall(attempts []*modelAttempt) modelCall {
	arrivalTime := m.elapsed
	if m.path.outage.contains(arrivalTime) {
		arrivalTime = m.path.outage.end
	}
	commit := admission.Commit{EntryCount: len(attempts), Latency: admission.HoldTimeout}
	if arrivalTime-m.elapsed >= admission.HoldTimeout {
		return modelCall{attempts, commit, m.elapsed + commit.Latency}
	}
	queueDelay := max(0, m.pathIdleTime-arrivalTime)
	m.pathIdleTime = arrivalTime + queueDelay + time.Duration(len(attempts))*time.Second/time.Duration(m.path.capacity)
	commit.Latency = min(m.pathIdleTime+m.path.latency-m.elapsed, admission.HoldTimeout)
	if commit.Latency < admission.HoldTimeout && !m.path.hidesQueueDelay {
		commit.QueueDelay = queueDelay
	}
	return modelCall{attempts, commit, m.elapsed + commit.Latency}
}

func (m *loadModel) finishCalls(node *modelNode) {
	for ; len(node.calls) > 0 && node.calls[0].endTime <= m.elapsed; node.calls = node.calls[1:] {
		call := node.calls[0]
		call.commit.Latency += m.elapsed - call.endTime // The node has been paused.
		call.commit.HasFailed = call.commit.Latency >= admission.HoldTimeout
		node.controller.FinishCommit(call.commit)
		if !call.commit.HasFailed {
			node.committed = append(node.committed, call.attempts...)
		}
	}
}

func (m *loadModel) answerAttempt(node *modelNode, attempt *modelAttempt, hasReceipt bool) {
	if attempt.isAnswered {
		return
	}
	attempt.isAnswered = true
	node.pendingCount--
	if m.isAbandoned(attempt) {
		return
	}
	m.releaseConnection(node, attempt.instance)
	if hasReceipt {
		attempt.receiptDelay = m.elapsed + modelTick - attempt.sendTime
		return
	}
	m.refusalCount++
	retryTime := m.elapsed + retryDelay + time.Duration(m.random.Int64N(int64(maxRetryJitter))).Truncate(modelTick)
	if retryTime-attempt.sendTime < abandonTimeout {
		m.retries[retryTime] = append(m.retries[retryTime], attempt.modelSubmission)
	}
}

// loadSummary describes the submissions that were sent in an interval.
type loadSummary struct {
	receiptRate int
	servedShare float64
	lostSeconds float64
	// p99 counts a submission without a receipt as abandonTimeout.
	p99 time.Duration
}

// summarize covers all priorities if none is given.
func (r loadResult) summarize(period interval, priorities ...admission.Priority) loadSummary {
	var delays []time.Duration
	receiptCount := 0
	for _, sent := range r.submissions {
		switch {
		case !period.contains(sent.sendTime) || priorities != nil && !slices.Contains(priorities, sent.priority):
		case sent.receiptDelay == 0:
			delays = append(delays, abandonTimeout)
		default:
			delays = append(delays, sent.receiptDelay)
			receiptCount++
		}
	}
	slices.Sort(delays)
	seconds, servedShare := (period.end - period.start).Seconds(), float64(receiptCount)/float64(len(delays))
	return loadSummary{
		receiptRate: int(float64(receiptCount) / seconds), servedShare: servedShare,
		lostSeconds: (1 - servedShare) * seconds, p99: delays[len(delays)*99/100],
	}
}
