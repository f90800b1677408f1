package manual

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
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
	events := etcd.Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	<-events
	_, err := etcd.Put(ctx, catalogKey, "")
	require.NoError(t, err)
	s.runScript("tilelog node remove n4")

	isCatalogDeleted := false
	for response := range events {
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			isCatalogDeleted = isCatalogDeleted || string(event.Kv.Key) == catalogKey && event.Type == clientv3.EventTypeDelete
			if string(event.Kv.Key) == "/nodes/n4" && strings.Contains(string(event.Kv.Value), `"removed":true`) {
				require.True(t, isCatalogDeleted, "the tombstone precedes the deletion of the catalog record")
				return
			}
		}
	}
	t.Fatal("the watch ended without a tombstone")
}
