package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// sourcesNodeCount is the number of sequencer nodes that are asked, because one node's file or connection may be at fault.
const sourcesNodeCount = 3

// sourcesTimeout allows for a read of every key of the ring.
const sourcesTimeout = 8 * time.Second

// RecoveryState is what the disks, the lock and the outside sources hold of a shard. The operator has
// no log key, so the heads are not authenticated.
type RecoveryState struct {
	Log     *ct.Log
	reports protocol.Reports
	record  protocol.LockRecord
	lockErr error
	sources operatorpb.SourcesDescription
	// sourcesErr is set if no sequencer node has described its sources.
	sourcesErr error
	// takeoverReasons say why the standbys do not resume the shard by themselves.
	takeoverReasons []verdict.Reason
}

// ReadRecoveryStates changes nothing.
func (c *Connection) ReadRecoveryStates(ctx context.Context, logs []*ct.Log) []RecoveryState {
	fetchObservations := sync.OnceValue(func() map[topology.NodeName]operatorpb.Observations { return c.fetchObservations(ctx) })
	return parallel.Map(maxConcurrentCalls, logs, func(_ int, log *ct.Log) RecoveryState {
		state := RecoveryState{Log: log}
		var group sync.WaitGroup
		group.Go(func() { state.sources, state.sourcesErr = c.describeSources(ctx, log) })
		group.Go(func() { state.record, state.lockErr = c.ReadLockRecord(ctx, log) })
		group.Go(func() { state.reports = c.queryStorageNodes(ctx, log) })
		for _, observations := range fetchObservations() {
			for _, shard := range observations.Shards {
				if shard.Name == log.Name {
					state.takeoverReasons = append(state.takeoverReasons, shard.TakeoverReason)
				}
			}
		}
		group.Wait()
		return state
	})
}

// describeSources returns the most complete answer.
func (c *Connection) describeSources(ctx context.Context, log *ct.Log) (operatorpb.SourcesDescription, error) {
	ctx, cancel := context.WithTimeout(ctx, sourcesTimeout)
	defer cancel()
	nodes := slices.DeleteFunc(slices.Clone(c.Table.Nodes()), func(node topology.Node) bool {
		return !node.HasRole(topology.RoleSequencer) || node.State == topology.StateDown
	})
	if len(nodes) == 0 {
		return operatorpb.SourcesDescription{}, fmt.Errorf("no running node has the %s role", topology.RoleSequencer)
	}
	type answer struct {
		operatorpb.SourcesDescription
		err error
	}
	answers := parallel.Map(sourcesNodeCount, nodes[:min(len(nodes), sourcesNodeCount)], func(_ int, node topology.Node) answer {
		document, err := connectNode(c.Pool, node.Name).DescribeSources(ctx, &operatorpb.SourcesRequest{Shard: string(log.Name)})
		description, err := decodeDocument[operatorpb.SourcesDescription](node.Name, document, err)
		return answer{description, err}
	})
	getRank := func(a answer) int {
		isAnswered := a.Error == "" && a.RingError == ""
		return slices.Index([]bool{a.Evidence.Mirror != nil && isAnswered, a.Evidence.Mirror != nil, a.Evidence.HasMirror, a.err == nil, true}, true)
	}
	best := slices.MinFunc(answers, func(a, b answer) int { return cmp.Compare(getRank(a), getRank(b)) })
	return best.SourcesDescription, best.err
}

// String has one line for the lock, for each member and for each kind of source.
func (s RecoveryState) String() string {
	var lines problemList
	lines.addIf(s.lockErr != nil, "%v", s.lockErr)
	lines.addIf(s.lockErr == nil && !s.record.Exists(), "the lock has no record")
	lines.addIf(s.record.Exists(), "the lock has %d entries from epoch %d: %s", s.record.Head.Size, s.record.Head.Epoch.Counter, describeHead(s.record.Head))
	return fmt.Sprintf("Evidence for shard %s:%s", s.Log.Name, formatList(slices.Concat(lines, s.describeDisks(), s.describeOutside())))
}

func describeTree(head ct.TreeHead) string {
	return fmt.Sprintf("root %x, written %s", head.Root[:8], formatTime(convertTimestamp(head.Timestamp), time.RFC3339))
}

func describeHead(head protocol.Head) string {
	return fmt.Sprintf("%s, write set %s, mirror mode %v", describeTree(head.TreeHead), joinNames(head.Membership.Members()), head.Mirror.Mode)
}

func (s RecoveryState) describeDisks() (lines problemList) {
	members := s.reports.FindLatestHead(s.record.Head).Membership.Members()
	for _, report := range s.reports {
		if report.Head.Exists() {
			members = members.Union(protocol.WriteSet{report.Member})
		}
	}
	lines.addIf(len(members) == 0, "none of the %d storage nodes that answer has the shard", len(s.reports))
	for _, member := range members {
		line := s.reports.DescribeMember(member)
		if head := s.reports.Get(member).Head; head.Exists() {
			line += ": " + describeHead(head)
		}
		if head := s.reports.Get(member).CommittedHead; head.Exists() {
			line += fmt.Sprintf("; it knows that %s committed %d entries", joinNames(head.Membership.Members()), head.Size)
		}
		lines = append(lines, line)
	}
	return lines
}

func (s RecoveryState) describeOutside() (lines problemList) {
	if s.sourcesErr != nil {
		return problemList{fmt.Sprintf("the state of the mirror and the witnesses is unknown: %v", s.sourcesErr)}
	}
	evidence := s.sources.Evidence
	lines.addIf(!evidence.HasMirror, "no mirror is configured")
	if mirror := evidence.Mirror; mirror != nil {
		complete, signed := mirror.Complete, mirror.Signed
		lines.addIf(complete.Timestamp == 0, "the mirror has no checkpoint")
		lines.addIf(complete.Timestamp != 0, "the mirror has the tiles of %d entries: %s", complete.Size, describeTree(complete))
		lines.addIf(signed.Timestamp != 0, "the mirror records %d entries in generation %v: %s", signed.Size, mirror.Generation, describeTree(signed))
	}
	if ring := s.sources.Ring; ring.GetHead().Exists() {
		head := ring.GetHead()
		lines = append(lines, fmt.Sprintf("the mirror's ring has %d entries from epoch %d: %s", head.Size, head.Epoch.Counter, describeHead(head)))
		lines.addIf(!ring.IsComplete, "the bucket is incomplete: its tiles lack entries that the ring omits")
		lines.addIf(ring.RestoreEvidence != "", "the bucket appears to have been restored: %s", ring.RestoreEvidence)
	}
	for _, head := range evidence.SourceHeads {
		lines.addIf(head.Root == ct.Hash{} && head.Size > 0, "a witness knows of %d entries", head.Size)
	}
	lines.addIf(s.sources.Error != "", "a source does not answer: %s", s.sources.Error)
	lines.addIf(s.sources.RingError != "", "the mirror's ring cannot be read: %s", s.sources.RingError)
	return lines
}
