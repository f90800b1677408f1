// Package pki is the cluster's certificate authority. A certificate binds a
// key to a name and to roles, never to an address, so a node can move.
package pki

import (
	"crypto/x509"
	"fmt"
	"regexp"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// RoleOperator is the role of a person or tool that administers the cluster.
// No node has it.
const RoleOperator topology.Role = "operator"

var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// CheckName returns an error unless name is a lowercase DNS label.
func CheckName(name topology.NodeName) error {
	if !namePattern.MatchString(string(name)) {
		return fmt.Errorf("name %q must be 1 to 63 lowercase letters, digits or inner hyphens", name)
	}
	return nil
}

// NodeDNSName returns the TLS server name that only the named node can present.
// It is never resolved.
func NodeDNSName(name topology.NodeName) string { return string(name) + ".node.tilelog.invalid" }

// RoleDNSName returns the TLS server name that every holder of role can present.
// It is never resolved.
func RoleDNSName(role topology.Role) string { return string(role) + ".role.tilelog.invalid" }

// HolderName returns the name in a verified certificate.
func HolderName(certificate *x509.Certificate) topology.NodeName {
	return topology.NodeName(certificate.Subject.CommonName)
}

// HasRole reports whether a verified certificate grants role.
func HasRole(certificate *x509.Certificate, role topology.Role) bool {
	return slices.Contains(certificate.Subject.OrganizationalUnit, string(role))
}

// CheckHolder returns an error unless certificate is for name and grants all of roles.
func CheckHolder(certificate *x509.Certificate, name topology.NodeName, roles []topology.Role) error {
	if holder := HolderName(certificate); holder != name {
		return fmt.Errorf("the certificate is for node %q, expected %q", holder, name)
	}
	for _, role := range roles {
		if !HasRole(certificate, role) {
			return fmt.Errorf("the certificate does not grant the configured role %q", role)
		}
	}
	return nil
}
