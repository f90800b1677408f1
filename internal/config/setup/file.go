// Package setup turns a cluster file, which lists hosts and shards, into a CA, log
// keys and one bundle per node, and checks configuration files without using them.
package setup

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/config/kubernetes"
)

const (
	defaultBasePort      = 8400
	defaultDataDirectory = "/var/lib/tilelog"
)

// clusterFile is described in docs/configuration.md.
type clusterFile struct {
	Version int `json:"version"`
	// URL is the public address of the log, from which the shards' origins derive.
	URL           string `json:"url"`
	config.Shared `json:",inline"`
	Operators     []topology.NodeName   `json:"operators"`
	AgeRecipients []config.AgeRecipient `json:"age_recipients"`
	Nodes         []clusterNode         `json:"nodes"`
	Shards        []clusterShard        `json:"shards"`
	LoadBalancer  loadBalancer          `json:"load_balancer"`
	// Kubernetes is nil unless the nodes are pods.
	Kubernetes *kubernetes.Settings `json:"kubernetes"`
}

type clusterNode struct {
	Name topology.NodeName `json:"name"`
	// Address is the IP address or DNS name at which the other nodes reach this one.
	Address       string              `json:"address"`
	Host          string              `json:"host"`
	Zone          string              `json:"zone"`
	Roles         []topology.Role     `json:"roles"`
	DataDirectory string              `json:"data_directory"`
	AgeRecipient  config.AgeRecipient `json:"age_recipient"`
	// BasePort is the first of four: public, admin, peer and lock.
	BasePort int           `json:"base_port"`
	Listen   config.Listen `json:"listen"`
}

type clusterShard struct {
	config.Shard `json:",inline"`
	// Imported says whether the key has signed elsewhere. It is required with a supplied key.
	Imported *bool `json:"imported"`
	Retired  bool  `json:"retired"`
}

func (s clusterShard) isImported() bool { return s.Imported != nil && *s.Imported }

// LoadPlan reads a cluster file, and reports every mistake with its line and field. It
// writes to output the settings that are correct only in unusual deployments.
func LoadPlan(path string, confirmedShards []string, output io.Writer) (bundle.Plan, error) {
	return new(clusterFile).loadPlan(path, confirmedShards, output)
}

// loadPlan is LoadPlan, and fills f.
func (f *clusterFile) loadPlan(path string, confirmedShards []string, output io.Writer) (bundle.Plan, error) {
	content, err := config.DecodeFile(path, f)
	if err != nil {
		return bundle.Plan{}, err
	}
	plan := bundle.Plan{SourceDirectory: filepath.Dir(path), Operators: f.Operators, AgeRecipients: f.AgeRecipients}
	if err := f.applyKubernetesDefaults().Locate(path, content); err != nil {
		return bundle.Plan{}, err
	}
	if plan.RoleExclusions, err = f.limitDefaultRoles(bundle.Directory(plan.SourceDirectory)); err != nil {
		return bundle.Plan{}, err
	}
	for _, node := range f.Nodes {
		plan.Nodes = append(plan.Nodes, node.buildConfiguration(f.Shared))
	}
	for _, shard := range f.Shards {
		plan.Shards = append(plan.Shards, shard.applyDefaults(f.URL, plan.SourceDirectory))
	}
	if err := f.validate(plan).Locate(path, content); err != nil {
		return bundle.Plan{}, err
	}
	if err := f.checkChanges(plan, confirmedShards).Locate(path, content); err != nil {
		return bundle.Plan{}, err
	}
	if warnings := f.listWarnings(plan).Locate(path, content); warnings != nil {
		fmt.Fprintln(output, warnings)
	}
	shards := plan.Shards
	plan.Shards = nil
	for i, shard := range f.Shards {
		if shard.Retired {
			plan.RetiredShards = append(plan.RetiredShards, shards[i])
		} else {
			plan.Shards = append(plan.Shards, shards[i])
		}
		if shard.isImported() {
			plan.ImportedShards = append(plan.ImportedShards, shard.Name)
		}
	}
	return plan, nil
}

// buildConfiguration uses no default that depends on the other nodes, so that
// adding or deleting one never changes the rest.
func (n clusterNode) buildConfiguration(shared config.Shared) config.Node {
	formatAddress := func(host string, offset int) string {
		return net.JoinHostPort(host, strconv.Itoa(cmp.Or(n.BasePort, defaultBasePort)+offset))
	}
	listenHost := n.Address
	if _, err := netip.ParseAddr(n.Address); err != nil {
		listenHost = "0.0.0.0" // etcd binds only to an IP address.
	}
	node := config.Node{
		Name: n.Name, Host: n.getHost(), Zone: n.Zone, Roles: n.Roles, Shared: shared, AgeRecipient: n.AgeRecipient,
		DataDirectory: cmp.Or(n.DataDirectory, defaultDataDirectory),
		Listen: config.Listen{
			Public: cmp.Or(n.Listen.Public, formatAddress(listenHost, 0)),
			Admin:  cmp.Or(n.Listen.Admin, formatAddress("127.0.0.1", 1)),
			Peer:   cmp.Or(n.Listen.Peer, formatAddress(listenHost, 2)),
			Lock:   cmp.Or(n.Listen.Lock, formatAddress(listenHost, 3)),
		},
		Advertise: config.Advertise{Peer: formatAddress(n.Address, 2), Lock: formatAddress(n.Address, 3)},
	}
	node.ApplyDefaults()
	return node
}

func (s clusterShard) applyDefaults(url, sourceDirectory string) config.Shard {
	shard := s.Shard
	_, prefix, _ := strings.Cut(strings.TrimRight(url, "/"), "://")
	if s.Retired && shard.Origin == "" && config.IsShardName(shard.Name) {
		shard.Origin, _ = bundle.Directory(sourceDirectory).ReadOrigin(shard.Name) // Generate reports an error.
	}
	shard.Origin = cmp.Or(shard.Origin, prefix+"/"+string(shard.Name))
	shard.PrivateKeyFile = config.ResolvePath(sourceDirectory, shard.PrivateKeyFile)
	if start, isHalfYear := config.ParseHalfYear(string(shard.Name)); isHalfYear && shard.NotAfterStart.IsZero() && shard.NotAfterLimit.IsZero() {
		shard.NotAfterStart, shard.NotAfterLimit = start, start.AddDate(0, 6, 0)
	}
	return shard
}
