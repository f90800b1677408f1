package harness

import (
	"fmt"

	"navarretrust.example/tilelog/internal/testkit/harness/network"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
)

func (cluster *Cluster) reserveAddresses(count int) ([]string, error) {
	first, err := cluster.ports.Reserve(count)
	if err != nil {
		return nil, err
	}
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = ports.FormatAddress(first + index)
	}
	return addresses, nil
}

// addProxiedListener returns a new address for the node to listen on, and the
// address of its proxy for the node to advertise.
func (node *Node) addProxiedListener() (listen, advertise string, err error) {
	addresses, err := node.cluster.reserveAddresses(2)
	if err != nil {
		return "", "", err
	}
	listen, advertise = addresses[0], addresses[1]
	return listen, advertise, node.cluster.network.StartProxy(node.getHostName(), advertise, listen)
}

func (node *Node) getHostName() network.HostName { return network.HostName(node.label) }

func listHostNames(nodes []*Node) []network.HostName {
	var names []network.HostName
	for _, node := range nodes {
		names = append(names, node.getHostName())
	}
	return names
}

// ListOtherHosts returns every other machine, clones and etcd members included.
func (cluster *Cluster) ListOtherHosts(nodes ...*Node) []*Node {
	return excludeNodes(cluster.hosts, nodes)
}

// SetLinks sets the link from each source to each destination. Clients are
// unaffected, and so is a Dev cluster, which has no proxies.
func (cluster *Cluster) SetLinks(sources, destinations []*Node, link network.Link) {
	// This fails only if the proxy process has exited, after which no test can continue.
	if err := cluster.network.SetLinks(listHostNames(sources), listHostNames(destinations), link); err != nil {
		panic(fmt.Errorf("set the links from %v to %v: %w", sources, destinations, err))
	}
}

// Partition silently drops all traffic between two sets of machines.
func (cluster *Cluster) Partition(left, right []*Node) {
	cluster.SetLinks(left, right, network.Link{BlockPackets: true})
	cluster.SetLinks(right, left, network.Link{BlockPackets: true})
}

// Reconnect reverses Partition.
func (cluster *Cluster) Reconnect(left, right []*Node) {
	cluster.SetLinks(left, right, network.Link{})
	cluster.SetLinks(right, left, network.Link{})
}

// IsolateNodes partitions the nodes, as one side, from every other machine.
func (cluster *Cluster) IsolateNodes(nodes ...*Node) {
	cluster.Partition(nodes, cluster.ListOtherHosts(nodes...))
}

// HealNetwork makes every link healthy.
func (cluster *Cluster) HealNetwork() {
	cluster.SetLinks(cluster.hosts, cluster.hosts, network.Link{})
}
