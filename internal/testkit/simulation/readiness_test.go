package simulation

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// watchReadiness makes the calls of writeset.RecoveryWatcher until p.isReady.
func (p *process) watchReadiness() {
	if p.isReady {
		return
	}
	p.After(250*time.Millisecond, p.watchReadiness)
	p.readLockRecord(func(record protocol.LockRecord) {
		switch membership := record.Head.Membership; {
		case !record.Head.IsCreated():
			p.confirmAbsence(record)
		case slices.Contains(membership.Members(), p.name):
			p.isReady = p.isReady || membership.Next == nil && p.getReplica().IsFollowing()
		default:
			p.runCheckpointRead(p.confirmOutside)
		}
	})
}

func (p *process) readLockRecord(callback func(protocol.LockRecord)) {
	p.GetRecord(getSigner().ID, time.Second, func(encoded []byte, err error) {
		if err == nil {
			callback(testutil.Must(protocol.ParseLockRecord(encoded)))
		}
	})
}

func (p *process) confirmOutside(read protocol.CheckpointRead) {
	p.readLockRecord(func(record protocol.LockRecord) {
		p.flushJournal()
		if record.ProvesOutside(p.name, read.Head, read.Verified.TreeHead) && p.getReplica().StoreCommittedHead(record.Head) == nil {
			p.isReady = true
		}
	})
}

func (p *process) confirmAbsence(record protocol.LockRecord) {
	var reports protocol.Reports
	nodes := p.world.nodes
	pendingCount := len(nodes)
	for _, node := range nodes {
		query := &protocolpb.Request{Shard: string(shardName), Operation: &protocolpb.Request_Query{Query: &protocolpb.Query{}}}
		p.CallMember(node.Name, query, time.Second, func(response *protocolpb.Response, _ error) {
			if report, err := protocol.ParseReport(node.Name, response, 0); err == nil {
				reports = append(reports, report)
			}
			if pendingCount--; pendingCount == 0 && record.ProvesAbsence(reports, nodes, p.world.writeSetSize) {
				p.isReady = true
			}
		})
	}
}
