package manual

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// deployWithSpareNode starts four nodes with every role.
func (s *site) deployWithSpareNode() (context.Context, *operator.Connection) {
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4}\n")
	s.deployCluster()
	ctx, cancel := context.WithTimeout(s.t.Context(), scriptTimeout)
	s.t.Cleanup(cancel)
	connection := testutil.Must(operator.Connect(ctx, filepath.Join(s.workstation, "operator")))
	s.t.Cleanup(connection.Close)
	return ctx, connection
}

func TestSimultaneousDrainsKeepEnoughHosts(t *testing.T) {
	s := newSite(t)
	ctx, connection := s.deployWithSpareNode()
	names := []topology.NodeName{"n1", "n2"}
	errs := parallel.Map(len(names), names, func(_ int, name topology.NodeName) error { return connection.DrainNode(ctx, t.Output(), name) })
	require.NoError(t, ctx.Err(), "the drains wait for each other")
	require.True(t, slices.ContainsFunc(errs, func(err error) bool { return err != nil }), "both drains were accepted")
	for i, name := range names {
		if errs[i] != nil {
			require.ErrorContains(t, errs[i], "refusing to drain")
		}
		s.waitUntil(func() error {
			if node := testutil.Must(connection.Table.FindNode(name)); node.Draining != (errs[i] == nil) {
				return fmt.Errorf("node %s has draining %t, expected %t", name, node.Draining, errs[i] == nil)
			}
			return nil
		})
	}
}

// A repeated `node remove` refuses a name that is no member, so no step may follow the tombstone.
func TestRemovalEndsWithTheTombstone(t *testing.T) {
	s := newSite(t)
	ctx, connection := s.deployWithSpareNode()
	s.controlNodes("stop", "n4")
	etcd, catalogKey := connection.Lock.Etcd(), fmt.Sprintf("/segments/%x/n4", connection.Logs[0].ID[:])
	// The lock may be replacing the stopped member, so each call is retried.
	runOperation := func(operation clientv3.Op) (response clientv3.OpResponse) {
		s.waitUntil(func() (err error) {
			response, err = etcd.Do(ctx, operation)
			return err
		})
		return response
	}
	runOperation(clientv3.OpPut(catalogKey, ""))
	s.runScript("tilelog node remove n4")

	tombstone := runOperation(clientv3.OpGet("/nodes/n4")).Get().Kvs[0]
	require.Contains(t, string(tombstone.Value), `"removed":true`)
	// The lock retains the tombstone's revision for at least 10 s.
	require.Empty(t, runOperation(clientv3.OpGet(catalogKey, clientv3.WithRev(tombstone.ModRevision))).Get().Kvs)
}
