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
			Logs: []*ct.Log{log}, Pool: member.Pool, Server: member.Server, Self: member.Node, Nodes: cluster.Nodes, WriteSetSize: 3,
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

// startProvers returns the checker of a node without the lock role, beside three lock nodes. configure changes each node's options.
func startProvers(t *testing.T, log *ct.Log, configure func(*Options)) (caller *Checker) {
	cluster := peertest.New(t, 3)
	cluster.Add("caller", topology.RoleStorage)
	for _, member := range cluster.Peers {
		options := Options{
			Logs: []*ct.Log{log}, Pool: member.Pool, Server: member.Server, Self: member.Node, Nodes: cluster.Nodes, WriteSetSize: 3,
			GetFaultCount: func() int { return 1 }, IsRegistered: func() bool { return true },
			ProveAbsence: func(context.Context, *ct.Log, []topology.Node) error { return nil },
		}
		configure(&options)
		caller = New(options)
	}
	cluster.Start()
	return caller
}

// The prover's file permits two silent hosts, and the caller's only one. Both have seen a head with a write set of five.
func TestProverWithALargerWriteSetInItsFileProvesNothing(t *testing.T) {
	log := &ct.Log{Name: "uncreated", ID: ct.LogID{1}}
	caller := startProvers(t, log, func(options *Options) {
		options.GetFaultCount = func() int { return 2 }
		if options.Self.HasRole(topology.RoleLock) {
			options.WriteSetSize = 5
		}
	})
	require.ErrorIs(t, caller.RequestProof(t.Context(), log, "n1"), errors.ErrUnsupported)
}

func TestProverThatCannotReachTheStorageNodesIsReplaced(t *testing.T) {
	log := &ct.Log{Name: "uncreated", ID: ct.LogID{1}}
	caller := startProvers(t, log, func(options *Options) {
		if options.Self.Name == "n1" {
			options.ProveAbsence = func(context.Context, *ct.Log, []topology.Node) error { return errors.New("3 nodes do not answer") }
		}
	})
	require.Error(t, caller.RequestProof(t.Context(), log, "n1"))
	require.NoError(t, caller.RequestProof(t.Context(), log, "n1"))
}
