package shardcheck

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/shardcheck/shardcheckpb"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// sharedProof is the latest proof of one log's absence that this node ran for others.
type sharedProof struct {
	// mutex is held during a proof.
	mutex     sync.Mutex
	startTime time.Time
	err       error
}

// RequestProof has a lock node prove that log is not created. A proof asks every storage node, so one by each
// would connect them all to each other. The error wraps errors.ErrUnsupported if this node must run its own.
// The call after a failure of prover asks another lock node, because prover may be unable to reach the storage nodes.
func (c *Checker) RequestProof(ctx context.Context, log *ct.Log, prover topology.NodeName) error {
	faultCount := c.options.WriteSetSize / 2
	if prover == "" || c.options.Self.HasRole(topology.RoleLock) || !c.hasFaultCount(faultCount) {
		return errors.ErrUnsupported
	}
	if failed, _ := c.failedProvers.LoadAndDelete(log.ID); failed == prover {
		prover = c.selectOtherProver(prover)
	}
	_, err := shardcheckpb.NewShardCheckClient(c.options.Pool.Conn(prover, peer.Commit)).ProveAbsence(ctx, &shardcheckpb.ProveAbsenceRequest{
		Shard: &shardcheckpb.Shard{Name: string(log.Name), LogId: log.ID[:]}, FaultCount: uint32(faultCount),
	})
	switch status.Code(err) {
	case codes.OK:
		return nil
	case codes.Unimplemented:
		return errors.ErrUnsupported
	default:
		c.failedProvers.Store(log.ID, prover)
		return fmt.Errorf("node %s: %s", prover, status.Convert(err).Message())
	}
}

// hasFaultCount reports whether both this node's file and its heads give faultCount. The first sets the
// silent hosts that a proof permits, and the second the hosts that list the storage nodes.
func (c *Checker) hasFaultCount(faultCount int) bool {
	return c.options.WriteSetSize/2 == faultCount && c.options.GetFaultCount() == faultCount
}

// selectOtherProver returns a random running lock node other than failed, or else failed.
func (c *Checker) selectOtherProver(failed topology.NodeName) topology.NodeName {
	others := slices.DeleteFunc(topology.SelectByRole(c.options.Nodes(), topology.RoleLock), func(node topology.Node) bool {
		return node.Name == failed || node.State == topology.StateDown
	})
	if len(others) == 0 {
		return failed
	}
	return others[rand.N(len(others))].Name
}

// ProveAbsence implements the ShardCheck service. Concurrent callers share a proof that starts after their calls.
func (c *Checker) ProveAbsence(ctx context.Context, request *shardcheckpb.ProveAbsenceRequest) (*shardcheckpb.ProveAbsenceResponse, error) {
	callTime, requested := time.Now(), request.GetShard()
	shards := c.shards.List()
	index := slices.IndexFunc(shards, func(s *shard) bool {
		return string(s.log.Name) == requested.GetName() && bytes.Equal(s.log.ID[:], requested.GetLogId())
	})
	if index < 0 || !c.hasFaultCount(int(request.GetFaultCount())) {
		return nil, status.Errorf(codes.Unimplemented, "this node lacks shard %.100q with a fault count of %d", requested.GetName(), request.GetFaultCount())
	}
	proof := &shards[index].proof
	proof.mutex.Lock()
	defer proof.mutex.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if !proof.startTime.After(callTime) {
		ctx := context.WithoutCancel(ctx) // Each step has a timeout.
		proof.startTime = time.Now()
		storageNodes, err := c.ListStorageNodes(ctx)
		if proof.err = err; err == nil {
			proof.err = c.options.ProveAbsence(ctx, shards[index].log, storageNodes)
		}
	}
	return &shardcheckpb.ProveAbsenceResponse{}, proof.err
}
