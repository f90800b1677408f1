// Package admin serves a node's read-only administrative endpoints:
// the status page, status.json, Prometheus metrics and profiles.
package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

const maxStatusBytes = 16 << 20

// Status is the cluster as one node sees it.
type Status struct {
	// Name, BootID, PID and Waiting describe the answering node.
	Name   topology.NodeName `json:"name"`
	BootID string            `json:"boot_id"`
	PID    int               `json:"pid"`
	// LockLeader is true on the node whose embedded etcd member is the leader.
	LockLeader bool `json:"lock_leader"`
	// Waiting is empty exactly when the node is serving. It is ready if Unverified is empty too.
	Waiting    []string        `json:"waiting"`
	Unverified []string        `json:"unverified,omitempty"`
	Nodes      []topology.Node `json:"nodes"`
	Shards     []ShardStatus   `json:"shards"`
}

// ShardStatus is what a majority of a shard's write set reports.
type ShardStatus struct {
	Name      ct.ShardName        `json:"name"`
	Sequencer topology.NodeName   `json:"sequencer"`
	TreeSize  ct.TreeSize         `json:"tree_size"`
	Timestamp ct.Timestamp        `json:"timestamp"`
	WriteSet  []topology.NodeName `json:"write_set"`
	Epoch     uint64              `json:"epoch"`
	Frozen    bool                `json:"frozen,omitempty"`
	Suspended bool                `json:"suspended,omitempty"`
	// MirrorMode is the mode in force. A shard without a mirror is asynchronous.
	MirrorMode protocol.MirrorMode `json:"mirror_mode"`
	NotCreated bool                `json:"not_created,omitempty"`
	// Error says why no majority answered. TreeSize and Timestamp are then the
	// newest that this node has seen.
	Error string `json:"error,omitempty"`
	// TakeoverError says why this node cannot take the shard over, if it has tried or the shard has forked.
	TakeoverError string `json:"takeover_error,omitempty"`
	// TakeoverReason is the code of TakeoverError, if it has one.
	TakeoverReason verdict.Reason `json:"takeover_reason,omitempty"`
	// MirrorStatus is zero unless this node is the sequencer. An Overview has it on every node.
	operatorpb.MirrorStatus
}

// Problems lists what keeps the cluster from being fully healthy.
func (s Status) Problems() []string {
	var problems []string
	for _, reason := range s.Waiting {
		problems = append(problems, fmt.Sprintf("node %s is waiting for %s", s.Name, reason))
	}
	for _, subject := range s.Unverified {
		problems = append(problems, fmt.Sprintf("node %s has not verified %s", s.Name, subject))
	}
	for _, node := range s.Nodes {
		if node.State != topology.StateReady && node.Name != s.Name {
			problems = append(problems, fmt.Sprintf("node %s is %s", node.Name, node.State))
		}
	}
	for _, shard := range s.Shards {
		if shard.Error != "" {
			problems = append(problems, fmt.Sprintf("shard %s: %s", shard.Name, shard.Error))
		} else if shard.Sequencer == "" {
			problems = append(problems, fmt.Sprintf("shard %s has no sequencer", shard.Name))
		}
	}
	return problems
}

// FetchStatus reads status.json from the admin listener at adminURL.
func FetchStatus(ctx context.Context, adminURL string) (Status, error) {
	url := strings.TrimSuffix(adminURL, "/") + "/status.json"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return Status{}, err
	}
	response, err := httpclient.Default.Do(request)
	if err != nil {
		return Status{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Status{}, fmt.Errorf("GET %s: status %s", url, response.Status)
	}
	var status Status
	if err := json.NewDecoder(io.LimitReader(response.Body, maxStatusBytes)).Decode(&status); err != nil {
		return Status{}, fmt.Errorf("GET %s: %w", url, err)
	}
	return status, nil
}
