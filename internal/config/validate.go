package config

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

var domainPattern = regexp.MustCompile(`^[a-z0-9-]+(\.[a-z0-9-]+)+$`)

// lockEndpointPattern matches the forms that etcd's client can dial.
var lockEndpointPattern = regexp.MustCompile(`^(unixs?:.+|https?://[^\s,/][^\s,]*|[^\s,/]+)$`)

// A shard name is a URL path element and a directory name.
var shardNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// IsShardName reports whether a shard may have name.
func IsShardName(name ct.ShardName) bool {
	return shardNamePattern.MatchString(string(name)) && name != "health"
}

func (p *Problems) requireValue(field, value string) { p.Require(value != "", field, "is required") }

const prefixMessage = "must be an IP address, or a CIDR prefix such as 192.0.2.128/28"

func requireElements[Element any](p *Problems, field string, elements []Element, isValid func(Element) bool, message string) {
	for i, element := range elements {
		p.Require(isValid(element), fmt.Sprintf("%s[%d]", field, i), "%s", message)
	}
}

func (p *Problems) checkName(field string, name topology.NodeName) {
	p.RequireSuccess(field, pki.CheckName(name))
}

func (p *Problems) checkRoles(field string, roles []topology.Role) {
	p.Require(len(roles) > 0, field, "is empty")
	for _, role := range roles {
		p.Require(slices.Contains(AllRoles(), role), field, "unknown role %q, expected one of %v", role, AllRoles())
	}
}

func (p *Problems) checkAddress(field, address string) (host string, isValid bool) {
	host, port, splitErr := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	isValid = splitErr == nil && portErr == nil && number != 0
	p.Require(isValid, field, "%q is not a host:port with a port from 1 to 65535", address)
	return host, isValid
}

func (p *Problems) checkRemoteAddress(field, address string) {
	if host, isValid := p.checkAddress(field, address); isValid {
		p.Require(host != "" && !net.ParseIP(host).IsUnspecified(), field, "%q is a wildcard address, which other nodes cannot dial", address)
	}
}

func (p *Problems) checkFiles(field string, files pki.Files) {
	p.requireValue(field+".ca_file", files.CAFile)
	p.requireValue(field+".certificate_file", files.CertificateFile)
	p.requireValue(field+".key_file", files.KeyFile)
}

// Validate checks the fields of a node with defaults applied. It reads no file.
func (n *Node) Validate() Problems {
	var p Problems
	p.Require(n.Version == Version, "version", "is %d, expected %d", n.Version, Version)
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
	p.Require(slices.Contains([]int{1, 3, 5}, n.WriteSetSize), "write_set_size", "is %d, expected 1, 3 or 5", n.WriteSetSize)
	p.Require(len(n.RootsFiles) > 0 || !n.HasRole(topology.RoleSubmit), "roots_files", "is required by the submit role")
	p.Require(n.BulkReadBytesPerSecond >= 0, "bulk_read_bytes_per_second", "is negative")
	p.Require(n.CCADBURL == "" || strings.HasPrefix(n.CCADBURL, "https://") || !n.HasRole(topology.RoleSubmit), "ccadb_url", "must be an https URL")
	p.Require(n.CCADBApplicantsURL == "" || strings.HasPrefix(n.CCADBApplicantsURL, "https://"), "ccadb_applicants_url", "must be an https URL")
	requireElements(&p, "trusted_proxies", n.TrustedProxies, netip.Prefix.IsValid, prefixMessage)
	requireElements(&p, "client_limits.exempt", n.ClientLimits.Exempt, netip.Prefix.IsValid, prefixMessage)
	isSet := func(path string) bool { return path != "" }
	requireElements(&p, "roots_files", n.RootsFiles, isSet, "is required")
	requireElements(&p, "blocked_keys_files", n.BlockedKeysFiles, isSet, "is required")
	requireElements(&p, "external_lock.endpoints", n.ExternalLock.Endpoints, lockEndpointPattern.MatchString, "must be one URL, such as https://192.0.2.9:2379")
	n.PublicTLS.validate(&p)
	n.validateSeeds(&p)
	n.validateShards(&p)
	n.validatePrefixes(&p)
	if n.AgeRecipient != "" {
		_, err := n.AgeRecipient.Parse()
		p.RequireSuccess("age_recipient", err)
	}
	n.OutsideEvidence.validate(&p)
	n.validateOldDataTiles(&p)
	n.Metadata.validate(&p)
	return p
}

func (t PublicTLS) validate(p *Problems) {
	hasFiles := t.CertificateFile != "" || t.KeyFile != ""
	if hasFiles {
		p.requireValue("public_tls.certificate_file", t.CertificateFile)
		p.requireValue("public_tls.key_file", t.KeyFile)
	}
	if !t.ACME.IsZero() {
		p.Require(!hasFiles, "public_tls.acme", "excludes certificate_file and key_file")
		p.Require(domainPattern.MatchString(t.ACME.Domain), "public_tls.acme.domain", "%q is not a lowercase DNS name such as ct.example.com", t.ACME.Domain)
		for i, domain := range t.ACME.AdditionalDomains {
			p.Require(domainPattern.MatchString(domain), fmt.Sprintf("public_tls.acme.additional_domains[%d]", i), "%q is not a lowercase DNS name", domain)
		}
		p.Require(strings.HasPrefix(t.ACME.DirectoryURL, "https://"), "public_tls.acme.directory_url", "must be an https URL")
	}
}

func (n *Node) validateSeeds(p *Problems) {
	var lockNames []topology.NodeName
	seen := map[topology.NodeName]bool{}
	for i, seed := range n.Seeds {
		field := fmt.Sprintf("seeds[%d]", i)
		p.checkName(field+".name", seed.Name)
		p.Require(!seen[seed.Name], field+".name", "%q is listed twice", seed.Name)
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
		p.Require(lockNames == nil && !hasLockRole, "external_lock", "excludes the lock role, on this node and in seeds")
		p.checkFiles("external_lock.tls", n.ExternalLock.TLS)
		return
	}
	p.Require(lockNames != nil, "seeds", "must list the nodes with the lock role, unless external_lock is set")
	p.Require(!hasLockRole || slices.Contains(lockNames, n.Name), "seeds", "must list this node, %q, with its lock role", n.Name)
}

func (n *Node) validateShards(p *Problems) {
	p.Require(len(n.Shards) > 0, "shards", "is empty")
	// A node publishes its inventories in one etcd transaction, which has at most this many operations.
	const maxShardCount = 128
	p.Require(len(n.Shards) <= maxShardCount, "shards", "has %d shards, expected at most %d", len(n.Shards), maxShardCount)
	for i, shard := range n.Shards {
		field := fmt.Sprintf("shards[%d]", i)
		p.Require(IsShardName(shard.Name), field+".name",
			`%q must be 1 to 63 lowercase letters, digits, hyphens or underscores, and not "health"`, shard.Name)
		p.requireValue(field+".origin", shard.Origin)
		// An earlier release has created such shards, which work without outside evidence.
		if n.OutsideEvidence.HasSources() {
			p.RequireSuccess(field+".origin", CheckCosignerName(shard.Origin))
		}
		p.requireValue(field+".public_key_file", shard.PublicKeyFile)
		p.Require((shard.PrivateKeyFile != "") == n.HoldsLogKeys(), field+".private_key_file",
			"is required by the submit and sequencer roles, and forbidden without them")
		p.Require(!shard.FreezeAt.Equal(invalidTime), field+".freeze_at", "must be a time such as 2027-07-01T00:00:00Z")
		p.Require(!shard.NotAfterStart.IsZero(), field+".not_after_start", "is required, together with not_after_limit; in a cluster file, only a name such as 2027h1 or 2027h2 implies both")
		p.Require(shard.NotAfterStart.IsZero() || shard.NotAfterStart.After(invalidTime), field+".not_after_start", "must be a time such as 2027-01-01T00:00:00Z")
		p.Require(shard.NotAfterLimit.After(invalidTime) && shard.NotAfterLimit.After(shard.NotAfterStart), field+".not_after_limit", "must be a time such as 2027-07-01T00:00:00Z, later than not_after_start")
		for _, earlier := range n.Shards[:i] {
			p.Require(earlier.Name != shard.Name, field+".name", "%q is listed twice", shard.Name)
			p.Require(earlier.Origin != shard.Origin, field+".origin", "%q is also the origin of shard %s", shard.Origin, earlier.Name)
		}
	}
}
