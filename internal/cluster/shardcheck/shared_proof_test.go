package shardcheck

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestRequestedProofStartsAfterTheCallAndNeedsTheSameConfiguration(t *testing.T) {
	log, cluster := &ct.Log{Name: "uncreated", ID: ct.LogID{1}}, peertest.New(t, 2)
	cluster.Add("caller", topology.RoleStorage)
	var isCreated atomic.Bool
	started, release := make(chan struct{}, 10), make(chan struct{})
	var checkers []*Checker
	for _, member := range cluster.Peers {
		checkers = append(checkers, New(Options{
			Logs: []*ct.Log{log}, Pool: member.Pool, Server: member.Server, Self: member.Node, Nodes: cluster.Nodes,
			GetFaultCount: func() int { return 1 }, IsRegistered: func() bool { return true },
			ProveAbsence: func(context.Context, *ct.Log, []topology.Node) (err error) {
				if isCreated.Load() {
					err = errors.New("the lock has a record of it")
				}
				started <- struct{}{}
				<-release
				return err
			},
		}))
	}
	cluster.Start()
	caller, prover := checkers[2], cluster.Peers[0].Name
	early, late := make(chan error), make(chan error)
	go func() { early <- caller.RequestProof(t.Context(), log, prover) }()
	<-started
	isCreated.Store(true)
	go func() { late <- caller.RequestProof(t.Context(), log, prover) }()
	close(release)
	require.NoError(t, <-early)
	require.ErrorContains(t, <-late, "the lock has a record of it")

	require.ErrorIs(t, caller.RequestProof(t.Context(), &ct.Log{Name: log.Name, ID: ct.LogID{2}}, prover), errors.ErrUnsupported)
	require.ErrorIs(t, caller.RequestProof(t.Context(), log, ""), errors.ErrUnsupported, "the lock is external")
	caller.options.GetFaultCount = func() int { return 2 }
	require.ErrorIs(t, caller.RequestProof(t.Context(), log, prover), errors.ErrUnsupported)
}
