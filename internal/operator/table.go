package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

const (
	refreshInterval = time.Second
	// refreshIntervalPerNode bounds the rate at which the seeds encode a large table.
	refreshIntervalPerNode = 2 * time.Millisecond
	// readTimeout bounds one call that changes nothing.
	readTimeout = 3 * time.Second
	// settleTimeout is how long a recovering seed's answer waits for a ready seed's.
	settleTimeout = 200 * time.Millisecond
)

// noSeedError has one line for each seed.
type noSeedError struct{ seedErrors error }

func (e *noSeedError) Error() string { return "no seed node answers:\n" + e.seedErrors.Error() }

// Table is a copy of the membership table, which it polls from the seeds.
type Table struct {
	pool  *peer.Pool
	seeds []config.Seed

	mutex   sync.Mutex
	nodes   []topology.Node
	changed chan struct{}
}

func newTable(pool *peer.Pool, seeds []config.Seed) *Table {
	for _, seed := range seeds {
		pool.SetAddress(seed.Name, seed.Address)
	}
	return &Table{pool: pool, seeds: seeds, changed: make(chan struct{})}
}

// Nodes returns an immutable snapshot sorted by name, down nodes included.
func (t *Table) Nodes() []topology.Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodes
}

// Changed returns a channel that is closed when Nodes next changes.
func (t *Table) Changed() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.changed
}

// Synced is always true, because Connect fails without a table.
func (t *Table) Synced() bool { return true }

// FindNode returns the named element of Nodes.
func (t *Table) FindNode(name topology.NodeName) (topology.Node, error) {
	if node, found := topology.Find(t.Nodes(), name); found {
		return node, nil
	}
	return topology.Node{}, fmt.Errorf("node %q is not a member of the cluster; `tilelog status` lists the members", name)
}

// Refresh reads the table again.
func (t *Table) Refresh(ctx context.Context) error {
	nodes, err := t.fetchNodes(ctx)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !reflect.DeepEqual(nodes, t.nodes) {
		for _, node := range nodes {
			t.pool.SetAddress(node.Name, node.Address)
		}
		close(t.changed)
		t.nodes, t.changed = nodes, make(chan struct{})
	}
	return nil
}

// fetchNodes prefers a ready seed, because one that has not read the lock has an old table.
func (t *Table) fetchNodes(ctx context.Context) ([]topology.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var mutex sync.Mutex
	var best []topology.Node
	var group sync.WaitGroup
	errs := make([]error, len(t.seeds))
	for i, seed := range t.seeds {
		group.Go(func() {
			document, err := connectNode(t.pool, seed.Name).ListNodes(ctx, &operatorpb.Empty{})
			var nodes []topology.Node
			if nodes, errs[i] = decodeDocument[[]topology.Node](seed.Name, document, err); errs[i] != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.Name == seed.Name && node.State.IsServing() }) {
				best = nodes
				cancel()
			} else if best == nil {
				best = nodes
				time.AfterFunc(settleTimeout, cancel)
			}
		})
	}
	group.Wait()
	if best == nil {
		return nil, &noSeedError{errors.Join(errs...)}
	}
	return best, nil
}

// waitForSeed is Refresh, repeated for as long as a node that was just started may take to listen.
func (t *Table) waitForSeed(ctx context.Context) error {
	for deadline := time.Now().Add(readTimeout); ; {
		if err := t.Refresh(ctx); err == nil || time.Now().After(deadline) || !wait.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

// ProbeSeeds reports whether any of seeds answers the operator with the given credentials.
func ProbeSeeds(ctx context.Context, files pki.Files, seeds []config.Seed) (bool, error) {
	credentials, err := peer.LoadCredentials(files)
	if err != nil {
		return false, err
	}
	pool := peer.NewPool(credentials)
	defer pool.Close()
	return newTable(pool, seeds).Refresh(ctx) == nil, nil
}

func (t *Table) pollSeeds(ctx context.Context) {
	for wait.Sleep(ctx, refreshInterval+time.Duration(len(t.Nodes()))*refreshIntervalPerNode) {
		_ = t.Refresh(ctx) // The previous table stays in use; calls to its nodes report their own errors.
	}
}

func connectNode(pool *peer.Pool, name topology.NodeName) operatorpb.OperatorClient {
	return operatorpb.NewOperatorClient(pool.Conn(name, peer.Commit))
}

func decodeDocument[T any](source topology.NodeName, document *operatorpb.Document, err error) (value T, _ error) {
	if err == nil {
		err = json.Unmarshal(document.GetJson(), &value)
	}
	return value, describeCallError(source, err)
}

// describeCallError names the node and drops gRPC's prefix. It returns nil for nil.
func describeCallError(name topology.NodeName, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("node %s: %s", name, status.Convert(err).Message())
}
