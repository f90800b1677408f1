// Package config defines, reads and validates a node's configuration file.
package config

import (
	"net/netip"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Version is the newest configuration format that this build reads.
const Version = 1

// Node is the configuration of one node. docs/configuration.md describes each field.
type Node struct {
	Name          topology.NodeName `json:"name"`
	Host          string            `json:"host"`
	Zone          string            `json:"zone,omitempty"`
	Roles         []topology.Role   `json:"roles"`
	DataDirectory string            `json:"data_directory"`
	Listen        Listen            `json:"listen"`
	Advertise     Advertise         `json:"advertise,omitzero"`
	ClusterTLS    pki.Files         `json:"cluster_tls"`
	// Seeds lists at least every node with the lock role.
	Seeds  []Seed `json:"seeds"`
	Shared `json:",inline"`
	// AgeRecipient is the key for which the node's log keys are encrypted. IdentityVariable locates its identity.
	AgeRecipient  AgeRecipient   `json:"age_recipient,omitempty"`
	Shards        []Shard        `json:"shards"`
	RetiredShards []RetiredShard `json:"retired_shards,omitempty"`
	// Version is required and written last, so that a truncated file is invalid.
	Version int `json:"version"`
}

// Shared holds the settings that are the same on every node. A cluster file has
// them at its top level too. ListPaths must name each field that is a file path.
type Shared struct {
	Revision     Revision     `json:"revision,omitempty"`
	ExternalLock ExternalLock `json:"external_lock,omitzero"`
	// WriteSetSize is 2f+1, where f is the number of host failures to tolerate.
	WriteSetSize int `json:"write_set_size"`

	RootsFiles       []string       `json:"roots_files,omitempty"`
	BlockedKeysFiles []string       `json:"blocked_keys_files,omitempty"`
	TrustedProxies   []netip.Prefix `json:"trusted_proxies,omitempty"`
	// CCADBURL is off by default; see roots.Options.
	CCADBURL           string `json:"ccadb_url,omitempty"`
	CCADBApplicantsURL string `json:"ccadb_applicants_url,omitempty"`
	// BulkReadBytesPerSecond caps downloads of old tiles. Zero sets no cap.
	BulkReadBytesPerSecond int `json:"bulk_read_bytes_per_second,omitempty"`

	ClientLimits    ClientLimits    `json:"client_limits,omitzero"`
	PublicTLS       PublicTLS       `json:"public_tls,omitzero"`
	OutsideEvidence OutsideEvidence `json:"outside_evidence,omitzero"`
	OldDataTiles    OldDataTiles    `json:"old_data_tiles,omitzero"`
	Metadata        Metadata        `json:"metadata,omitzero"`
}

// Revision orders versions of a cluster's configuration.
type Revision uint64

// PublicTLS makes the public listener speak HTTPS, with either the files or ACME.
type PublicTLS struct {
	CertificateFile string `json:"certificate_file,omitempty"`
	KeyFile         string `json:"key_file,omitempty"`
	ACME            ACME   `json:"acme,omitzero"`
}

// ACME obtains one certificate, which all nodes share. Setting it accepts the CA's terms of service.
type ACME struct {
	Domain       string `json:"domain"`
	DirectoryURL string `json:"directory_url"`
	Email        string `json:"email,omitempty"`
	// AdditionalDomains are further names in the certificate, for shards with their own host names.
	AdditionalDomains []string `json:"additional_domains,omitempty"`
}

// IsZero reports whether the public listener speaks plain HTTP.
func (t PublicTLS) IsZero() bool {
	return t.CertificateFile == "" && t.KeyFile == "" && t.ACME.IsZero()
}

// IsZero reports whether no field is set.
func (a ACME) IsZero() bool {
	return a.Domain == "" && a.DirectoryURL == "" && a.Email == "" && len(a.AdditionalDomains) == 0
}

// ListDomains returns every name in the certificate.
func (a ACME) ListDomains() []string { return append([]string{a.Domain}, a.AdditionalDomains...) }

// Listen holds the host:port of each listener.
type Listen struct {
	Public string `json:"public,omitempty"`
	Admin  string `json:"admin"`
	Peer   string `json:"peer"`
	// Lock carries Raft traffic between embedded etcd members.
	Lock string `json:"lock,omitempty"`
}

// Advertise holds the addresses at which other nodes reach this node's
// listeners. Each defaults to the listener's own.
type Advertise struct {
	Peer string `json:"peer,omitempty"`
	Lock string `json:"lock,omitempty"`
}

// Seed is a node that is known before the membership table has been read.
type Seed struct {
	Name topology.NodeName `json:"name"`
	// Address is the node's advertised peer address.
	Address string          `json:"address"`
	Host    string          `json:"host"`
	Zone    string          `json:"zone,omitempty"`
	Roles   []topology.Role `json:"roles"`
}

// ExternalLock locates an etcd cluster that replaces the embedded one.
type ExternalLock struct {
	Endpoints []string `json:"endpoints"`
	// TLS defaults to the node's ClusterTLS.
	TLS pki.Files `json:"tls,omitzero"`
}

// Shard is one log. It accepts leaves with NotAfter in [NotAfterStart, NotAfterLimit).
type Shard struct {
	Name          ct.ShardName `json:"name"`
	Origin        string       `json:"origin"`
	PublicKeyFile string       `json:"public_key_file,omitempty"`
	// PrivateKeyFile is set exactly on the nodes for which HoldsLogKeys is true.
	PrivateKeyFile    string    `json:"private_key_file,omitempty"`
	NotAfterStart     time.Time `json:"not_after_start"`
	NotAfterLimit     time.Time `json:"not_after_limit"`
	RejectExpired     bool      `json:"reject_expired,omitempty"`
	RequireServerAuth bool      `json:"require_server_auth,omitempty"`
	// MonitoringURL is the shard's whole monitoring prefix. It overrides Metadata.MonitoringURL.
	MonitoringURL string `json:"monitoring_url,omitempty"`
	// FriendlyName replaces the default friendly_name of the shard's metadata.
	FriendlyName string `json:"friendly_name,omitempty"`
	// FreezeAt is the log time from which the shard is permanently frozen. Zero means never.
	FreezeAt time.Time `json:"freeze_at,omitzero"`
}

// AllRoles returns every role that a node can have.
func AllRoles() []topology.Role {
	return append(DataRoles(), topology.RoleLock)
}

// DataRoles returns every role but the lock role.
func DataRoles() []topology.Role {
	return []topology.Role{topology.RoleSubmit, topology.RoleSequencer, topology.RoleStorage, topology.RoleRead}
}

// HasRole reports whether the node runs role.
func (n *Node) HasRole(role topology.Role) bool { return slices.Contains(n.Roles, role) }

// HoldsLogKeys reports whether one of the node's roles signs.
func (n *Node) HoldsLogKeys() bool {
	return n.HasRole(topology.RoleSubmit) || n.HasRole(topology.RoleSequencer)
}

// ServesPublic reports whether one of the node's roles needs the public listener.
func (n *Node) ServesPublic() bool {
	return n.HasRole(topology.RoleSubmit) || n.HasRole(topology.RoleRead)
}

// AsSeed returns the entry by which other nodes find this one.
func (n *Node) AsSeed() Seed {
	return Seed{Name: n.Name, Address: n.Advertise.Peer, Host: n.Host, Zone: n.Zone, Roles: n.Roles}
}

// AsNode returns the seed's row in a membership table that has not been read yet.
func (s Seed) AsNode() topology.Node {
	return topology.Node{Name: s.Name, Address: s.Address, Host: s.Host, Zone: s.Zone, Roles: s.Roles, State: topology.StateRecovering}
}

// SeedNodes returns the seeds as rows of a membership table.
func (n *Node) SeedNodes() []topology.Node {
	var nodes []topology.Node
	for _, seed := range n.Seeds {
		nodes = append(nodes, seed.AsNode())
	}
	return nodes
}

// ShardNames returns the names of the shards, in order.
func (n *Node) ShardNames() []ct.ShardName {
	var names []ct.ShardName
	for _, shard := range n.Shards {
		names = append(names, shard.Name)
	}
	return names
}
