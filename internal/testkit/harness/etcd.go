package harness

import (
	"fmt"
	"strings"
)

const etcdMemberCount = 3

// addEtcdMembers defines an external etcd cluster. Each member is a machine of
// its own, and its URL is the client endpoint.
func (cluster *Cluster) addEtcdMembers() error {
	var peers []string
	for index := range etcdMemberCount {
		name := fmt.Sprintf("etcd%d", index+1)
		member := cluster.addHost(&Node{Name: name}, name)
		clientListen, clientAdvertise, err := member.addProxiedListener()
		if err != nil {
			return err
		}
		peerListen, peerAdvertise, err := member.addProxiedListener()
		if err != nil {
			return err
		}
		member.URL, member.DataDirectory = "http://"+clientAdvertise, member.getPath("-data")
		member.Command = []string{
			cluster.binaries[Etcd], "--name", name, "--data-dir", member.DataDirectory, "--log-level", "error",
			"--listen-client-urls", "http://" + clientListen, "--advertise-client-urls", member.URL,
			"--listen-peer-urls", "http://" + peerListen, "--initial-advertise-peer-urls", "http://" + peerAdvertise,
		}
		peers = append(peers, name+"=http://"+peerAdvertise)
		cluster.EtcdMembers = append(cluster.EtcdMembers, member)
	}
	for _, member := range cluster.EtcdMembers {
		member.Command = append(member.Command, "--initial-cluster", strings.Join(peers, ","))
	}
	return nil
}
