package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/clusterpb"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

const (
	// In a cluster above maxBroadcastSize, only lock nodes and seeds get announcements.
	maxBroadcastSize = 16
	announceTimeout  = cloneProbeTimeout + time.Second
)

// Admit returns an error that wraps ErrClone if this node is already running
// elsewhere. Call it before listening on the peer port and before starting any
// component, so that a clone never acts under its original's name. It needs
// neither the lock nor any peer to be up.
func (r *Registry) Admit(ctx context.Context) error {
	self := r.options.Self
	if err := r.checkNoOtherBoot(ctx, self.Name, self.Address, r.bootID); err != nil {
		return err
	}
	if isAnswered, err := r.announceStart(ctx); isAnswered {
		return err
	}
	if previous := r.getRow(self.Name).Address; previous != self.Address {
		return r.checkNoOtherBoot(ctx, self.Name, previous, r.bootID)
	}
	return nil
}

// announceStart returns the first answer, so one frozen peer does not block a restart.
func (r *Registry) announceStart(ctx context.Context) (isAnswered bool, cloneErr error) {
	recipients, delay := r.ListRecipients(), 2*r.getProbeInterval()
	rand.Shuffle(len(recipients), reflect.Swapper(recipients))
	if r.mayBeOneOfMany() {
		r.preferRelay(recipients)
	}
	calls := map[topology.NodeName]func() error{}
	for _, name := range recipients {
		calls[name] = sync.OnceValue(func() error { return r.announceTo(ctx, name) })
		if !r.mayBeOneOfMany() {
			delay = 0
			go calls[name]() //nolint:errcheck // The hedged read gets the same result.
		}
	}
	cloneErr, err := hedge.Read(ctx, recipients, delay, func(_ context.Context, name topology.NodeName) (cloneErr, err error) {
		if err = calls[name](); status.Code(err) == codes.AlreadyExists {
			return toCloneError(err), nil
		}
		return nil, err
	})
	return err == nil, cloneErr
}

// preferRelay moves this node's relay to the front of names, so that one connection serves all calls to the lock nodes.
func (r *Registry) preferRelay(names []topology.NodeName) {
	if index := slices.Index(names, r.options.SelectRelay("")); index > 0 {
		names[0], names[index] = names[index], names[0]
	}
}

// mayBeOneOfMany is true for an ordinary node of a cluster that is large, or whose size it does not know.
// Thousands of those must not each call every lock node while the lock is starting.
func (r *Registry) mayBeOneOfMany() bool {
	nodes := r.Nodes()
	return !r.isSeedOrLockNode(r.options.Self) && (len(nodes) > maxBroadcastSize || !r.Synced() && len(nodes) <= len(r.options.Seeds)+1)
}

// toCloneError returns nil unless err is a refusal by Announce.
func toCloneError(err error) error {
	if status.Code(err) != codes.AlreadyExists {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrClone, status.Convert(err).Message())
}

// keepAnnounced repeats the announcement while the lock cannot tell the peers
// where this node is.
func (r *Registry) keepAnnounced(ctx context.Context) error {
	// Rounds overlap, so that a frozen recipient delays no other.
	group, ctx := errgroup.WithContext(ctx)
	delay, maxDelay := retryInterval, 2*r.getProbeInterval()
	if !r.isSeedOrLockNode(r.options.Self) { // There may be thousands, and no lock waits for them.
		delay, maxDelay = 2*r.getProbeInterval(), 6*r.getProbeInterval()
	}
	for ; wait.Sleep(ctx, delay-rand.N(delay/2)); delay = min(2*delay, maxDelay) {
		if r.Synced() && r.isFollowing.Load() || r.isQueued.Load() {
			continue
		}
		recipients := r.ListRecipients()
		if r.mayBeOneOfMany() && len(recipients) > 0 {
			rand.Shuffle(len(recipients), reflect.Swapper(recipients))
			r.preferRelay(recipients)
			recipients = recipients[:1]
		}
		for _, name := range recipients {
			group.Go(func() error {
				// Once registered, a node yields only to the lock's record.
				if err := r.announceTo(ctx, name); !r.Synced() {
					return toCloneError(err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (r *Registry) isSeedOrLockNode(node topology.Node) bool {
	return node.HasRole(topology.RoleLock) || slices.ContainsFunc(r.options.Seeds, func(seed topology.Node) bool { return seed.Name == node.Name })
}

// ListRecipients returns the other nodes, or in a large cluster only the seeds and lock nodes among them.
func (r *Registry) ListRecipients() []topology.NodeName {
	nodes := r.Nodes()
	var names []topology.NodeName
	for _, node := range nodes {
		if node.Name != r.options.Self.Name && (len(nodes) <= maxBroadcastSize || r.isSeedOrLockNode(node)) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (r *Registry) announceTo(ctx context.Context, recipient topology.NodeName) error {
	callContext, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	request := &clusterpb.AnnounceRequest{BootId: string(r.bootID), Address: r.options.Self.Address}
	response, err := clusterpb.NewMembershipClient(r.options.Pool.Conn(recipient, peer.Commit)).Announce(callContext, request)
	for name, address := range response.GetLockAddresses() {
		known := r.getRow(topology.NodeName(name))
		if known.Name != "" && known.Name != r.options.Self.Name && known.Address != address && !r.isFollowing.Load() {
			go r.adoptAddress(ctx, known.Name, address)
		}
	}
	return err
}

// adoptAddress takes a lock node's address from a third party, whose knowledge
// may be the staler one, only if the node answers there.
func (r *Registry) adoptAddress(ctx context.Context, name topology.NodeName, address string) {
	if bootID := r.readBootID(ctx, name, address); bootID != "" {
		r.acceptAnnouncement(name, bootID, address)
	}
}
