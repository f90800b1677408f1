package roots

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// RemoveNode withdraws the roots and blocked keys in the files of another node,
// which has left the cluster. They apply again if that node runs again.
func (m *Manager) RemoveNode(ctx context.Context, node topology.NodeName) error {
	if node == m.options.Node {
		return fmt.Errorf("node %s cannot withdraw its own roots", node)
	}
	if err := m.exchangeRecords(ctx); err != nil {
		return err
	}
	if err := m.withdrawRecord(node); err != nil {
		return err
	}
	return m.exchangeRecords(ctx)
}

func (m *Manager) withdrawRecord(node topology.NodeName) error {
	if current, _ := m.getRecords(); len(current[nodePrefix+string(node)]) <= revisionLength {
		return nil
	}
	return m.proposeChange(func(next records) { next.setNodeItems(node, nil) })
}

// withdrawFormerNodes covers the nodes that will not update their records again. Their
// configuration revision does not, if the files are edited on the hosts.
func (m *Manager) withdrawFormerNodes() error {
	if !m.options.IsRegistered() {
		return nil
	}
	for _, node := range m.options.ListNodes() {
		if node.Name != m.options.Node && isFormerSubmitNode(node) {
			if err := m.withdrawRecord(node.Name); err != nil {
				return fmt.Errorf("withdraw the roots of node %s: %w", node.Name, err)
			}
		}
	}
	return nil
}

func isFormerSubmitNode(node topology.Node) bool {
	return !node.HasRole(topology.RoleSubmit) || node.Draining && node.State == topology.StateDown
}

// awaitsRecords reports whether the lock may be empty only because it has lost its data.
// Every running node refills it within maxDeferralCount+1 polls, but a silent one may have newer files.
func (m *Manager) awaitsRecords(ctx context.Context) bool {
	current, _ := m.getRecords()
	isRefillDue := time.Since(m.firstExchangeTime) <= (maxDeferralCount+2)*m.options.PollInterval
	if isRefillDue && m.usesCCADB() && !m.hasTriedCCADB.Load() && !current.hasPrefix(ccadbPrefix) {
		return true
	}
	for node := range current.listNodeItems() {
		if node != m.options.Node {
			return false
		}
	}
	hasPeer := slices.ContainsFunc(m.options.ListNodes(), func(node topology.Node) bool {
		return node.Name != m.options.Node && !isFormerSubmitNode(node)
	})
	return hasPeer && (isRefillDue || !m.hasUnauthenticatedPeer(ctx))
}

// hasUnauthenticatedPeer reports whether the lock has another node's record that this node cannot
// authenticate. That lock is not empty, and the two nodes have no shard in common.
func (m *Manager) hasUnauthenticatedPeer(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	response, err := m.options.Lock.Get(ctx, lockRecordPrefix+nodePrefix, clientv3.WithPrefix())
	return err == nil && slices.ContainsFunc(response.Kvs, func(pair *mvccpb.KeyValue) bool {
		key := strings.TrimPrefix(string(pair.Key), lockRecordPrefix)
		return key != nodePrefix+string(m.options.Node) && len(m.authenticator.Load().openAll(map[string][]byte{key: pair.Value})) == 0
	})
}
