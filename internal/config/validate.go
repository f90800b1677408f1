package config

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"

	"navarretrust.example/tilelog/internal/pki"
	"navarretrust.example/tilelog/internal/topology"
)

// A shard name is a URL path element and a directory name.
var shardNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// problem is one invalid field, named by its YAML path.
type problem struct{ field, message string }

type problems []problem

func (p *problems) require(condition bool, field, format string, arguments ...any) {
	if !condition {
		*p = append(*p, problem{field, fmt.Sprintf(format, arguments...)})
	}
}

func (p *problems) requireValue(field, value string) { p.require(value != "", field, "is required") }

func (p *problems) checkName(field string, name topology.NodeName) {
	err := pki.CheckName(name)
	p.require(err == nil, field, "%v", err)
}

func (p *problems) checkRoles(field string, roles []topology.Role) {
	p.require(len(roles) > 0, field, "is empty")
	for _, role := range roles {
		p.require(slices.Contains(AllRoles(), role), field, "unknown role %q, expected one of %v", role, AllRoles())
	}
}

func (p *problems) checkAddress(field, address string) (host string, isValid bool) {
	host, port, splitErr := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	isValid = splitErr == nil && portErr == nil && number != 0
	p.require(isValid, field, "%q is not a host:port with a port from 1 to 65535", address)
	return host, isValid
}

func (p *problems) checkRemoteAddress(field, address string) {
	if host, isValid := p.checkAddress(field, address); isValid {
		p.require(host != "" && !net.ParseIP(host).IsUnspecified(), field, "%q is a wildcard address, which other nodes cannot dial", address)
	}
}

func (p *problems) checkFiles(field string, files pki.Files) {
	p.requireValue(field+".ca_file", files.CAFile)
	p.requireValue(field+".certificate_file", files.CertificateFile)
	p.requireValue(field+".key_file", files.KeyFile)
}

func (n *Node) validate() problems {
	var p problems
	p.require(n.Version == Version, "version", "is %d, expected %d", n.Version, Version)
	p.checkName("name", n.Name)
	p.requireValue("host", n.Host)
	p.checkRoles("roles", n.Roles)
	p.requireValue("data_directory", n.DataDirectory)
	p.checkAddress("listen.admin", n.Listen.Admin)
	if _, isValid := p.checkAddress("listen.peer", n.Listen.Peer); isValid {
		p.checkRemoteAddress("advertise.peer", n.Advertise.Peer)
	}
	if n.ServesPublic() {
		p.checkAddress("listen.public", n.Listen.Public)
	}
	if n.HasRole(topology.RoleLock) {
		if _, isValid := p.checkAddress("listen.lock", n.Listen.Lock); isValid {
			p.checkRemoteAddress("advertise.lock", n.Advertise.Lock)
		}
	}
	p.checkFiles("cluster_tls", n.ClusterTLS)
	p.require(slices.Contains([]int{1, 3, 5}, n.WriteSetSize), "write_set_size", "is %d, expected 1, 3 or 5", n.WriteSetSize)
	p.require(len(n.RootsFiles) > 0 || !n.HasRole(topology.RoleSubmit), "roots_files", "is required by the submit role")
	p.require(n.BulkReadBytesPerSecond >= 0, "bulk_read_bytes_per_second", "is negative")
	n.validateSeeds(&p)
	n.validateShards(&p)
	n.OutsideEvidence.validate(&p)
	return p
}

func (n *Node) validateSeeds(p *problems) {
	var lockNames []topology.NodeName
	seen := map[topology.NodeName]bool{}
	for i, seed := range n.Seeds {
		field := fmt.Sprintf("seeds[%d]", i)
		p.checkName(field+".name", seed.Name)
		p.require(!seen[seed.Name], field+".name", "%q is listed twice", seed.Name)
		seen[seed.Name] = true
		p.checkRemoteAddress(field+".address", seed.Address)
		p.requireValue(field+".host", seed.Host)
		p.checkRoles(field+".roles", seed.Roles)
		if slices.Contains(seed.Roles, topology.RoleLock) {
			lockNames = append(lockNames, seed.Name)
		}
	}
	hasLockRole := n.HasRole(topology.RoleLock)
	if len(n.ExternalLock.Endpoints) > 0 {
		p.require(lockNames == nil && !hasLockRole, "external_lock", "excludes the lock role, on this node and in seeds")
		p.checkFiles("external_lock.tls", n.ExternalLock.TLS)
		return
	}
	p.require(lockNames != nil, "seeds", "must list the nodes with the lock role, unless external_lock is set")
	p.require(!hasLockRole || slices.Contains(lockNames, n.Name), "seeds", "must list this node, %q, with its lock role", n.Name)
}

func (n *Node) validateShards(p *problems) {
	p.require(len(n.Shards) > 0, "shards", "is empty")
	for i, shard := range n.Shards {
		field := fmt.Sprintf("shards[%d]", i)
		p.require(shardNamePattern.MatchString(string(shard.Name)) && shard.Name != "health", field+".name",
			`%q must be 1 to 63 lowercase letters, digits, hyphens or underscores, and not "health"`, shard.Name)
		p.requireValue(field+".origin", shard.Origin)
		p.requireValue(field+".public_key_file", shard.PublicKeyFile)
		p.require((shard.PrivateKeyFile != "") == n.HoldsLogKeys(), field+".private_key_file",
			"is required by the submit and sequencer roles, and forbidden without them")
		p.require(!shard.NotAfterStart.IsZero(), field+".not_after_start", "must be a time such as 2027-01-01T00:00:00Z")
		p.require(shard.NotAfterLimit.After(shard.NotAfterStart), field+".not_after_limit", "must be a time later than not_after_start")
		for _, earlier := range n.Shards[:i] {
			p.require(earlier.Name != shard.Name, field+".name", "%q is listed twice", shard.Name)
			p.require(earlier.Origin != shard.Origin, field+".origin", "%q is also the origin of shard %s", shard.Origin, earlier.Name)
		}
	}
}
