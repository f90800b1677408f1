// Package throughput steps the load on a cluster and shows where its time goes. It
// observes nodes only through their admin listeners, and starts processes only on this machine.
package throughput

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/operator/dev"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

// Paths within a prepared directory.
const (
	manifestFile = "cluster.json"
	caDirectory  = "test-ca"
	// CertificateFile holds the public certificate and its key.
	CertificateFile = "public-tls.pem"
)

const (
	// certificateName is that of the one certificate that all nodes serve.
	certificateName = "127.0.0.1"
	publicURL       = "https://" + certificateName
	maxLockCount    = 5
)

// Layout describes a cluster. Without HasDefaultRoles, each node has every role, except that only the first 3 or 5 have the lock role.
type Layout struct {
	ShardCount, WriteSetSize int
	HasTLS                   bool
	// HasDefaultRoles leaves the roles to the init command, which gives log keys to only some nodes of a large cluster.
	HasDefaultRoles bool
	Mirror          Mirror
}

// Machine is the location of one node.
type Machine struct {
	Name, Address, DataDirectory string
	// Zone may be empty.
	Zone string
	// BasePort is the public port. The admin, peer and lock ports follow it.
	BasePort int
	// AdminAddress is the IP address that the admin listener binds.
	AdminAddress string
}

// PlaceNodes returns a node for each element of hosts. The nodes of a repeated host get consecutive
// port ranges, and subdirectories of dataDirectory. zones is nil, or has an element for each of hosts.
func PlaceNodes(hosts, zones []string, basePort int, dataDirectory string) ([]Machine, error) {
	if zones == nil {
		zones = make([]string, len(hosts))
	}
	if len(zones) != len(hosts) {
		return nil, fmt.Errorf("--zones has %d elements, expected one for each of the %d hosts", len(zones), len(hosts))
	}
	machines, nodeCounts := make([]Machine, len(hosts)), map[string]int{}
	for index, host := range hosts {
		machines[index] = Machine{
			Name: fmt.Sprint("n", index), Address: host, Zone: zones[index], AdminAddress: "0.0.0.0",
			BasePort: basePort + portsPerNode*nodeCounts[host], DataDirectory: dataDirectory,
		}
		nodeCounts[host]++
	}
	for index, machine := range machines {
		if nodeCounts[machine.Address] > 1 {
			machines[index].DataDirectory = filepath.Join(dataDirectory, machine.Name)
		}
	}
	return machines, nil
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// Prepare creates directory, and writes to it a test CA, cluster.json, and what binary's init command generates.
// The directory can be copied to any path on each node and client.
func Prepare(ctx context.Context, binary, directory string, layout Layout, machines []Machine) (*dev.Manifest, error) {
	shards, err := dev.HalfYearShards("", layout.ShardCount)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	if err := testca.Create(filepath.Join(directory, caDirectory)); err != nil {
		return nil, err
	}
	evidence, err := layout.Mirror.prepareEvidence(directory)
	if err != nil {
		return nil, err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "version: 1\nurl: %s\nroots_files: [%s/%s]\noutside_evidence: %s\nwrite_set_size: %d\n", publicURL, caDirectory, testca.RootsFile, evidence, layout.WriteSetSize)
	scheme := "http://"
	if layout.HasTLS {
		scheme = "https://"
		fmt.Fprintf(&text, "public_tls: {certificate_file: %s, key_file: %[1]s}\n", CertificateFile)
		if _, err := harness.WriteLoopbackCertificate(filepath.Join(directory, CertificateFile)); err != nil {
			return nil, err
		}
	}
	manifest := &dev.Manifest{TestCADirectory: caDirectory}
	text.WriteString("nodes:\n")
	lockCount := (min(len(machines), maxLockCount) - 1) | 1
	for index, machine := range machines {
		optional := ""
		switch {
		case layout.HasDefaultRoles:
		case index < lockCount:
			optional = ", roles: [submit, sequencer, storage, read, lock]"
		default:
			optional = ", roles: [submit, sequencer, storage, read]"
		}
		if machine.Zone != "" {
			optional += fmt.Sprintf(", zone: %q", machine.Zone)
		}
		fmt.Fprintf(&text, "  - {name: %q, host: %[1]q, address: %q, base_port: %d, data_directory: %q, listen: {admin: %q}%s}\n",
			machine.Name, machine.Address, machine.BasePort, machine.DataDirectory, formatAddress(machine.AdminAddress, machine.BasePort+1), optional)
		manifest.Nodes = append(manifest.Nodes, dev.ManifestNode{
			Name: topology.NodeName(machine.Name), DataDirectory: machine.DataDirectory,
			URL: scheme + formatAddress(machine.Address, machine.BasePort), AdminURL: "http://" + formatAddress(machine.Address, machine.BasePort+1),
		})
	}
	text.WriteString("shards:\n")
	for _, shard := range shards {
		fmt.Fprintf(&text, "  - {name: %s}\n", shard.Name)
		manifest.Shards = append(manifest.Shards, dev.ManifestShard{
			Name: shard.Name, Origin: certificateName + "/" + string(shard.Name), PublicKeyFile: bundle.Directory(".").PublicKeyFile(shard.Name),
			NotAfterStart: shard.NotAfterStart, NotAfterLimit: shard.NotAfterLimit,
		})
	}
	clusterFile := filepath.Join(directory, "cluster.yaml")
	if err := os.WriteFile(clusterFile, []byte(text.String()), 0o600); err != nil {
		return nil, err
	}
	if err := process.Run(ctx, "", binary, "init", clusterFile); err != nil {
		return nil, err
	}
	return manifest, WriteJSON(filepath.Join(directory, manifestFile), manifest)
}

// ListCreationArguments returns the arguments of the tilelog command that creates the shards of a prepared directory.
func ListCreationArguments(directory string, manifest *dev.Manifest) []string {
	arguments := []string{"shard", "create", "--operator", bundle.Directory(directory).OperatorDirectory()}
	for _, shard := range manifest.Shards {
		arguments = append(arguments, string(shard.Name))
	}
	return arguments
}

// WriteJSON writes value to the file at path.
func WriteJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o600)
}

// ReadJSON decodes the file at path into value.
func ReadJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}
