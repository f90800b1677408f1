package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/cluster/clusterpb"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// cloneProbeTimeout is how long a node's old address may accept a connection
// without answering before the node counts as moved. An address that refuses or
// drops connections fails the probe within a second.
const cloneProbeTimeout = defaultDownAfter

// downProbeTimeout replaces cloneProbeTimeout for a node that the lock records as
// down, which has been silent for that long already.
const downProbeTimeout = 2 * time.Second

// ErrClone means that another live process has this node's name.
var ErrClone = errors.New("refused as a clone")

func (r *Registry) probePeer(ctx context.Context, name topology.NodeName) (*clusterpb.ProbeResponse, error) {
	return clusterpb.NewMembershipClient(r.options.Pool.Conn(name, peer.Commit)).Probe(ctx, &clusterpb.ProbeRequest{})
}

// ProbeState asks a node for its current state, bypassing the table. A node that
// does not answer before ctx ends is down.
func (r *Registry) ProbeState(ctx context.Context, name topology.NodeName) topology.State {
	response, err := r.probePeer(ctx, name)
	if err != nil {
		return topology.StateDown
	}
	return topology.State(response.GetState())
}

// checkNoOtherBoot returns an error that wraps ErrClone if the named node answers
// at address with a boot ID other than bootID.
func (r *Registry) checkNoOtherBoot(ctx context.Context, name topology.NodeName, address string, bootID BootID) error {
	if other := r.readBootID(ctx, name, address); other != "" && other != bootID {
		return fmt.Errorf("%w: node %s is already running at %s", ErrClone, name, address)
	}
	return nil
}

// readBootID returns "" unless the named node answers at address.
func (r *Registry) readBootID(ctx context.Context, name topology.NodeName, address string) BootID {
	if address == "" {
		return ""
	}
	connection, err := r.options.Pool.Dial(name, address)
	if err != nil {
		return ""
	}
	defer connection.Close()
	timeout := cloneProbeTimeout
	if known := r.getRow(name); known.State == topology.StateDown && known.Address == address && known.revision != 0 && r.isFollowing.Load() {
		timeout = downProbeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, _ := clusterpb.NewMembershipClient(connection).Probe(ctx, &clusterpb.ProbeRequest{})
	return BootID(response.GetBootId())
}
