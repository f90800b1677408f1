package harness

import (
	"navarretrust.example/tilelog/internal/harness/network"
	"navarretrust.example/tilelog/internal/harness/ports"
)

// OwnsSocket implements network.Host.
func (node *Node) OwnsSocket(inode uint32) bool { return node.Process().OwnsSocket(inode) }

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
	proxy, err := node.cluster.network.StartProxy(node, advertise, listen)
	if err != nil {
		return "", "", err
	}
	node.proxies = append(node.proxies, proxy)
	return listen, advertise, nil
}

func (node *Node) closeProxies() {
	for _, proxy := range node.proxies {
		proxy.Close()
	}
	node.proxies = nil
}

// ListOtherHosts returns every other machine, clones and etcd members included.
func (cluster *Cluster) ListOtherHosts(nodes ...*Node) []*Node {
	return excludeNodes(cluster.hosts, nodes)
}

// SetLinks sets the link from each source to each destination. Clients are
// unaffected, and so is a Dev cluster, which has no proxies.
func (cluster *Cluster) SetLinks(sources, destinations []*Node, link network.Link) {
	for _, source := range sources {
		for _, destination := range destinations {
			cluster.network.SetLink(source, destination, link)
		}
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
