package cluster

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// maxRecordBytes bounds a value that RestrictWrite permits. Every node keeps a copy of it.
const maxRecordBytes = 16 << 10

// TrustedRoles are those of the nodes that may drain, remove and restore others. Such a node
// stores the lock or has the log keys, so it could stop the log anyway.
var TrustedRoles = []topology.Role{topology.RoleLock, topology.RoleSequencer, topology.RoleSubmit}

// RestrictWrite returns the value to store when a node without TrustedRoles writes value to key. Such a node may
// register with the roles of its certificate, and report that another is silent. readStored returns the value that the write replaces.
func RestrictWrite(writer *x509.Certificate, key string, value []byte, readStored func() ([]byte, error)) ([]byte, error) {
	if !strings.HasPrefix(key, tablePrefix) {
		return nil, errors.New("the key is not in the membership table")
	}
	if len(value) > maxRecordBytes {
		return nil, fmt.Errorf("the value has %d bytes, expected at most %d", len(value), maxRecordBytes)
	}
	if key == sequenceKey {
		return value, nil
	}
	next, err := decodeRecord(key, value)
	if err != nil {
		return nil, err
	}
	if next.Name == pki.HolderName(writer) {
		return value, pki.CheckHolder(writer, next.Name, next.Roles)
	}
	if !next.Suspected && next.State != topology.StateDown {
		return nil, errors.New("the record of another node may only become suspected or down")
	}
	storedValue, err := readStored()
	if err != nil {
		return nil, err
	}
	// The other fields are not compared, because the writer may know of a drain that a restored lock lacks.
	reported, err := decodeRecord(key, storedValue)
	if err != nil {
		return nil, err
	}
	if reported.Suspected = next.Suspected; next.State == topology.StateDown {
		reported.State = topology.StateDown
		reported.DownSince = next.DownSince
	}
	return json.Marshal(reported)
}
