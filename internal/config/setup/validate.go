package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/format/ct"
)

// maxLockNodeCount leaves room to replace members of a lock of five.
const maxLockNodeCount = 7

var (
	urlPattern      = regexp.MustCompile(`^https?://[^\s/?#@+]+(/[^\s?#+]*)?$`)
	originPattern   = regexp.MustCompile(`^[^\s/+]+(/[^\s/+]+)*$`)
	hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9.-]*[A-Za-z][A-Za-z0-9.-]*$`)
	// nodeFieldPattern matches the fields of config.Node that come from a clusterNode.
	nodeFieldPattern = regexp.MustCompile(`^(name|roles|data_directory|listen|age_recipient)\b`)
	// derivedFieldPattern matches those whose mistakes are reported for another field.
	derivedFieldPattern = regexp.MustCompile(`^(seeds|advertise|host)\b`)
)

func isRemotePlaintextURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Scheme == "http" && parsed.Hostname() != "localhost" && !net.ParseIP(parsed.Hostname()).IsLoopback()
}

// validate needs a plan with the file's nodes and all of its shards, in order.
func (f *clusterFile) validate(plan bundle.Plan) (p config.Problems) {
	p.Require(f.Version == config.Version, "version", "is %d, expected %d", f.Version, config.Version)
	p.Require(f.Revision == 0, "revision", "is assigned by `tilelog init`; delete the field")
	p.Require(urlPattern.MatchString(f.URL), "url", "%q is not a URL such as https://ct.example.com", f.URL)
	p.Require(!f.OutsideEvidence.IsZero(), "outside_evidence",
		`is required: without witnesses or a mirror, a rollback of every machine cannot be detected; "none" accepts that`)
	p.Require(len(f.OutsideEvidence.Witnesses) == 0 || f.OutsideEvidence.HasMirror() || f.OutsideEvidence.DeclinesMirror(), "outside_evidence",
		`needs a mirror: witnesses cannot stop a copy of the running cluster from forking the log; "mirror: none" accepts that`)
	for i, witness := range f.OutsideEvidence.Witnesses {
		p.Require(!isRemotePlaintextURL(witness.URL), fmt.Sprintf("outside_evidence.witnesses[%d].url", i),
			"must use https, or a loopback address: only TLS authenticates the tree size that a witness reports")
	}
	for i, name := range f.Operators {
		field := fmt.Sprintf("operators[%d]", i)
		p.RequireSuccess(field, pki.CheckName(name))
		p.Require(!slices.Contains(f.Operators[:i], name), field, "%q is listed twice", name)
	}
	f.validateNodes(&p, plan.BuildConfigurations())
	f.validateRedundancy(&p, plan.Nodes)
	f.validateShards(&p, plan.Shards, bundle.Directory(plan.SourceDirectory))
	f.validateEncryption(&p, plan.Nodes)
	f.validateFiles(&p, plan.SourceDirectory)
	f.validateBalancer(&p)
	f.validateKubernetes(&p, plan)
	return p
}

func (f *clusterFile) validateNodes(p *config.Problems, nodes []config.Node) {
	for i, node := range nodes {
		prefix, address := fmt.Sprintf("nodes[%d].", i), f.Nodes[i].Address
		ip, err := netip.ParseAddr(address)
		p.Require(err == nil && !ip.IsUnspecified() || hostNamePattern.MatchString(address), prefix+"address",
			"%q is not an IP address or DNS name without a port", address)
		p.Require(filepath.IsAbs(node.DataDirectory), prefix+"data_directory", "must be an absolute path")
		basePort := cmp.Or(f.Nodes[i].BasePort, defaultBasePort)
		p.Require(basePort > 0 && basePort <= 65532, prefix+"base_port", "is %d, expected 1 to 65532", basePort)
		for j, earlier := range nodes[:i] {
			distance := basePort - cmp.Or(f.Nodes[j].BasePort, defaultBasePort)
			p.Require(earlier.Name != node.Name, prefix+"name", "%q is listed twice", node.Name)
			p.Require(f.Nodes[j].Address != address || max(distance, -distance) >= 4, prefix+"address", "node %s has the same address and ports", earlier.Name)
		}
		node.ApplyDefaults()
		for _, problem := range node.Validate() {
			if nodeFieldPattern.MatchString(problem.Field) {
				problem.Field = prefix + problem.Field
			}
			p.Require(derivedFieldPattern.MatchString(problem.Field), problem.Field, "%s", problem.Message)
		}
	}
}

// validateRedundancy requires that the cluster survives the loss of a host.
func (f *clusterFile) validateRedundancy(p *config.Problems, nodes []config.Node) {
	writeSetSize := cmp.Or(f.WriteSetSize, 3)
	hostCounts := map[topology.Role]int{}
	for _, role := range config.AllRoles() {
		hosts := map[string]bool{}
		for i, node := range nodes {
			if node.HasRole(role) {
				p.Require(role != topology.RoleLock || !hosts[node.Host], fmt.Sprintf("nodes[%d].roles", i), "host %q has another node with the lock role", node.Host)
				hosts[node.Host] = true
			}
		}
		hostCounts[role] = len(hosts)
		if role != topology.RoleLock || len(f.ExternalLock.Endpoints) == 0 {
			requiredCount := topology.GetMinHostCount(role, writeSetSize)
			p.Require(len(hosts) >= requiredCount, "nodes", "%d hosts have the %s role, expected at least %d", len(hosts), role, requiredCount)
		}
	}
	p.Require(hostCounts[topology.RoleLock] <= maxLockNodeCount, "nodes", "%d hosts have the lock role, expected 3 or 5; set roles on the others", hostCounts[topology.RoleLock])
	p.Require(writeSetSize != 1, "write_set_size", "1 tolerates no failure; use `tilelog dev` for development")
	p.Require(f.WriteSetSize != 0 || hostCounts[topology.RoleStorage] < 5, "write_set_size",
		"is required with 5 or more storage hosts: 3 tolerates one failed host, and 5 tolerates two")
}

func (f *clusterFile) validateShards(p *config.Problems, shards []config.Shard, directory bundle.Directory) {
	p.Require(len(shards) == 0 || slices.ContainsFunc(f.Shards, func(shard clusterShard) bool { return !shard.Retired }), "shards", "are all retired")
	owners := map[ct.LogID]ct.ShardName{}
	for i, shard := range shards {
		prefix := fmt.Sprintf("shards[%d].", i)
		p.Require(shard.PublicKeyFile == "", prefix+"public_key_file", "is derived from the private key; delete the field")
		p.Require(f.Shards[i].Origin == "" || originPattern.MatchString(shard.Origin), prefix+"origin", "%q is not a URL without scheme and trailing slash", shard.Origin)
		if len(directory.ListKeyFiles(shard.Name)) == 0 { // An existing shard's origin cannot change.
			p.RequireSuccess(prefix+"origin", config.CheckCosignerName(shard.Origin))
		}
		if shard.PrivateKeyFile == "" {
			continue
		}
		p.Require(f.Shards[i].Imported != nil, prefix+"imported", "is required with private_key_file: true if the key has ever signed, otherwise false")
		key, err := config.ReadPrivateKey(shard.PrivateKeyFile)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w; if an earlier `tilelog init` has copied the key, delete the field", err)
		}
		var log *ct.Log
		if err == nil {
			log, err = ct.NewLog(shard.Name, shard.Origin, &key.PublicKey)
		}
		p.RequireSuccess(prefix+"private_key_file", err)
		if err == nil {
			p.Require(owners[log.ID] == "", prefix+"private_key_file", "is also the key of shard %s", owners[log.ID])
			owners[log.ID] = shard.Name
		}
	}
}

// validateFiles reads the files that bundles receive. An absolute path is one on
// the nodes' hosts, and is checked there.
func (f *clusterFile) validateFiles(p *config.Problems, sourceDirectory string) {
	shared := (&config.Node{Roles: config.AllRoles(), Shared: f.Shared}).SelectShared()
	for _, path := range shared.ListPaths() {
		if filepath.IsAbs(*path.Value) {
			*path.Value = ""
			continue
		}
		p.Require(filepath.IsLocal(*path.Value), path.Field, "must be absolute, or within the directory of the cluster file")
		*path.Value = filepath.Join(sourceDirectory, *path.Value)
	}
	checkSharedFiles(p, shared)
}

// validateEncryption requires that no bundle holds in plain text a key that log-keys/ encrypts.
func (f *clusterFile) validateEncryption(p *config.Problems, nodes []config.Node) {
	for i, recipient := range f.AgeRecipients {
		_, err := recipient.Parse()
		p.RequireSuccess(fmt.Sprintf("age_recipients[%d]", i), err)
	}
	for i, node := range nodes {
		p.Require(len(f.AgeRecipients) == 0 || !node.HoldsLogKeys() || node.AgeRecipient != "", fmt.Sprintf("nodes[%d].age_recipient", i),
			"is required with age_recipients, because the node's bundle would hold unencrypted log keys")
	}
}
