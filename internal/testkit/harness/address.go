package harness

import (
	"errors"
	"fmt"

	"navarretrust.example/tilelog/internal/config"
)

// GetConfigFile returns the path of a tilelog node's configuration.
func (node *Node) GetConfigFile() string { return node.Command[len(node.Command)-1] }

// assignMachine gives the node its own data directory and addresses.
func (node *Node) assignMachine(configuration *config.Node) error {
	addresses, err := node.cluster.reserveAddresses(2)
	if err != nil {
		return err
	}
	configuration.Listen.Public, configuration.Listen.Admin = addresses[0], addresses[1]
	configuration.DataDirectory = node.getPath("-data")
	node.URL, node.AdminURL, node.DataDirectory = "http://"+addresses[0], "http://"+addresses[1], configuration.DataDirectory
	return node.assignPeerAddresses(configuration)
}

func (node *Node) assignPeerAddresses(configuration *config.Node) (err error) {
	if err := node.cluster.network.CloseProxies(node.getHostName()); err != nil {
		return err
	}
	if configuration.Listen.Peer, configuration.Advertise.Peer, err = node.addProxiedListener(); err != nil {
		return err
	}
	configuration.Listen.Lock, configuration.Advertise.Lock, err = node.addProxiedListener()
	return err
}

// ChangeAddress gives a stopped node new peer and lock addresses; its URLs stay.
// The seeds in all configuration files follow, but running nodes do not read them.
func (node *Node) ChangeAddress() error {
	moved, err := config.Load(node.GetConfigFile())
	if err != nil {
		return err
	}
	if err := errors.Join(node.assignPeerAddresses(moved), moved.Save(node.GetConfigFile())); err != nil {
		return err
	}
	return node.cluster.EditConfigurations(func(configuration *config.Node) {
		for index, seed := range configuration.Seeds {
			if seed.Name == moved.Name {
				configuration.Seeds[index] = moved.AsSeed()
			}
		}
	})
}

// EditConfigurations rewrites each node's configuration, which takes effect at its next start.
func (cluster *Cluster) EditConfigurations(edit func(*config.Node)) error {
	for _, node := range cluster.Nodes {
		configuration, err := config.Load(node.GetConfigFile())
		if err != nil {
			return err
		}
		edit(configuration)
		if err := configuration.Save(node.GetConfigFile()); err != nil {
			return err
		}
	}
	return nil
}

// Clone returns a stopped machine with the node's name and keys, a copy of its
// data, and new addresses.
func (node *Node) Clone() (*Node, error) {
	configuration, err := config.Load(node.GetConfigFile())
	if err != nil {
		return nil, err
	}
	clone := node.cluster.addHost(&Node{Name: node.Name}, fmt.Sprintf("%s-clone%d", node.Name, len(node.cluster.hosts)))
	clone.Command = []string{node.Command[0], "serve", "--config", clone.getPath(".yaml")}
	if err := errors.Join(clone.assignMachine(configuration), configuration.Save(clone.GetConfigFile())); err != nil {
		return nil, err
	}
	snapshot, err := node.TakeSnapshot()
	if err != nil {
		return nil, err
	}
	return clone, errors.Join(snapshot.CopyTo(clone.DataDirectory), snapshot.Delete())
}
