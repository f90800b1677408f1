package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const pollInterval = 25 * time.Millisecond

// Status is the part of status.json that the harness uses.
type Status struct {
	Shards []ShardStatus `json:"shards"`
	Nodes  []NodeStatus  `json:"nodes"`
	// BootID is empty until the answering node has opened its data directory.
	BootID string `json:"boot_id"`
	// IsLockLeader concerns the answering node.
	IsLockLeader bool `json:"lock_leader"`
	// Text is the whole document.
	Text string `json:"-"`
}

// ShardStatus is one node's view of a shard.
type ShardStatus struct {
	Name       string   `json:"name"`
	Sequencer  string   `json:"sequencer"`
	Epoch      uint64   `json:"epoch"`
	TreeSize   int64    `json:"tree_size"`
	WriteSet   []string `json:"write_set"`
	MirrorMode string   `json:"mirror_mode"`
}

// NodeStatus is one node's view of a node.
type NodeStatus struct {
	Name  string `json:"name"`
	State string `json:"state"`
}

// GetState returns the state of node, or "" if it is not listed.
func (status Status) GetState(node *Node) string {
	for _, entry := range status.Nodes {
		if entry.Name == node.Name {
			return entry.State
		}
	}
	return ""
}

// ReadStatus fetches the node's status.json.
func (node *Node) ReadStatus(ctx context.Context) (Status, error) {
	body, err := node.cluster.FetchBody(ctx, node.AdminURL+"/status.json")
	if err != nil {
		return Status{}, err
	}
	status := Status{Text: string(body)}
	if err := json.Unmarshal(body, &status); err != nil {
		return Status{}, err
	}
	if len(status.Shards) == 0 {
		return Status{}, fmt.Errorf("status.json lists no shards: %s", body)
	}
	return status, nil
}

// WaitUntil polls check until it succeeds, for at most RecoveryTimeout, and
// returns its last error.
func WaitUntil(ctx context.Context, check func() error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, check() },
		backoff.WithBackOff(backoff.NewConstantBackOff(pollInterval)), backoff.WithMaxElapsedTime(RecoveryTimeout))
	return err
}

// waitForEach waits until check has passed for each node. It fails at once if a node has exited.
func waitForEach(ctx context.Context, nodes []*Node, check func(*Node) error) error {
	return WaitUntil(ctx, func() error {
		for ; len(nodes) > 0; nodes = nodes[1:] {
			if index := slices.IndexFunc(nodes, func(node *Node) bool { return !node.Process().IsAlive() }); index >= 0 {
				return backoff.Permanent(fmt.Errorf("%s exited unexpectedly; see %s", nodes[index], nodes[index].LogFile))
			}
			if err := check(nodes[0]); err != nil {
				return fmt.Errorf("%s, after %v: %w", nodes[0], RecoveryTimeout, err)
			}
		}
		return nil
	})
}

// WaitForStatus waits until the status of each node has satisfied predicate,
// which expectation describes.
func WaitForStatus(ctx context.Context, nodes []*Node, expectation string, predicate func(Status) bool) error {
	return waitForEach(ctx, nodes, func(node *Node) error {
		status, err := node.ReadStatus(ctx)
		if err == nil && !predicate(status) {
			return fmt.Errorf("expected %s, got status %s", expectation, status.Text)
		}
		return err
	})
}

// WaitUntilReady waits until each of the nodes reports all of them as ready.
func WaitUntilReady(ctx context.Context, nodes ...*Node) error {
	return WaitForStatus(ctx, nodes, fmt.Sprintf("%v to be ready", nodes), func(status Status) bool {
		return !slices.ContainsFunc(nodes, func(node *Node) bool { return status.GetState(node) != "ready" })
	})
}

// FindSequencer waits until the nodes agree that one of them is the sequencer.
func FindSequencer(ctx context.Context, nodes ...*Node) (*Node, error) {
	var sequencer *Node
	err := WaitUntil(ctx, func() error {
		var names []string
		for _, node := range nodes {
			status, err := node.ReadStatus(ctx)
			if err != nil {
				return err
			}
			names = append(names, status.Shards[0].Sequencer)
		}
		index := slices.IndexFunc(nodes, func(node *Node) bool { return node.Name == names[0] })
		if index < 0 || slices.Min(names) != slices.Max(names) {
			return fmt.Errorf("nodes %v report sequencers %q, expected agreement on one of them", nodes, names)
		}
		sequencer = nodes[index]
		return nil
	})
	return sequencer, err
}

// FindLockLeader waits until exactly one of the nodes reports that it leads the embedded etcd.
func FindLockLeader(ctx context.Context, nodes ...*Node) (*Node, error) {
	var leader *Node
	err := WaitUntil(ctx, func() error {
		leaders := slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool {
			status, err := node.ReadStatus(ctx)
			return err != nil || !status.IsLockLeader
		})
		if len(leaders) != 1 {
			return fmt.Errorf("the lock leaders among %v are %v, expected one", nodes, leaders)
		}
		leader = leaders[0]
		return nil
	})
	return leader, err
}
