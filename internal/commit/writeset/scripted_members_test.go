package writeset_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"sync/atomic"
	"testing"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// scriptedMembers is a lock and a write set of three that stay in the state that a test sets.
type scriptedMembers struct {
	*peertest.Cluster
	signer  *ct.Signer
	client  *writeset.Client
	report  atomic.Pointer[protocolpb.Report]
	record  atomic.Pointer[protocol.LockRecord]
	issuers atomic.Pointer[map[topology.NodeName][]byte]
}

type scriptedMember struct {
	protocolpb.UnimplementedReplicaServer
	members *scriptedMembers
	name    topology.NodeName
}

func (m scriptedMember) Call(context.Context, *protocolpb.Request) (*protocolpb.Response, error) {
	return &protocolpb.Response{Reports: []*protocolpb.Report{m.members.report.Load()}, Content: (*m.members.issuers.Load())[m.name]}, nil
}

func newSigner() *ct.Signer {
	return testutil.Must(ct.NewSigner(shard, "log.example/2027h1", testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
}

func startScriptedMembers(t *testing.T, registerServices ...func(*peertest.Peer)) *scriptedMembers {
	members := &scriptedMembers{Cluster: peertest.New(t, 3), signer: newSigner()}
	members.issuers.Store(new(map[topology.NodeName][]byte))
	for _, node := range members.Peers {
		member := scriptedMember{members: members, name: node.Name}
		protocolpb.RegisterReplicaServer(node.Server, member)
		node.Server.RegisterLink(peer.LinkService{Name: "query", ServerRole: topology.RoleStorage}, func(_ []byte, responder peer.Responder) {
			responder.Queue(member.Call(t.Context(), nil))
		})
		for _, register := range registerServices {
			register(node)
		}
	}
	members.Start()
	members.replaceClient()
	return members
}

func (m *scriptedMembers) replaceClient() {
	m.client = writeset.NewClient(writeset.Options{
		Transport: writeset.Transport{Pool: m.Peers[0].Pool}, Logs: []*ct.Log{m.signer.Log}, Lock: m, Nodes: m.Nodes, WriteSetSize: 3,
	})
}

// Get implements writeset.Lock.
func (m *scriptedMembers) Get(context.Context, ct.LogID) ([]byte, error) {
	return m.record.Load().Encoded, nil
}

func (m *scriptedMembers) buildHead(size ct.TreeSize, timestamp ct.Timestamp, lifecycle protocol.Lifecycle) protocol.Head {
	return protocol.Head{
		TreeHead: ct.TreeHead{Size: size, Root: ct.Hash{byte(size)}, Timestamp: timestamp}, Epoch: protocol.Epoch{Counter: 1}, Lifecycle: lifecycle,
		Membership: protocol.Membership{Current: topology.ListNames(m.Nodes())}, Settings: protocol.Settings{WriteSetSize: 3},
	}
}

// setState gives every member the head accepted, and the checkpoint of committed, which the lock holds.
func (m *scriptedMembers) setState(accepted, committed protocol.Head) {
	m.record.Store(new(protocol.NewLockRecord(m.signer, committed.Epoch, committed.Authenticate(m.signer))))
	m.report.Store(&protocolpb.Report{
		Head: accepted.Authenticate(m.signer).Encoded, Recovered: true, Readable: true, CommittedSize: uint64(committed.Size),
		Checkpoint: protocol.EncodeCheckpoint(testutil.Must(m.signer.SignCheckpoint(committed.TreeHead))),
	})
}
