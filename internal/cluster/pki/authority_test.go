package pki

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRenewKeepsOnlyMatchingCertificate(t *testing.T) {
	authorityDirectory, holderDirectory := t.TempDir(), t.TempDir()
	authority, otherAuthority := testutil.Must(CreateAuthority(authorityDirectory)), testutil.Must(CreateAuthority(t.TempDir()))
	_, err := CreateAuthority(authorityDirectory)
	require.ErrorIs(t, err, os.ErrExist)

	var current *x509.Certificate
	isReplaced := func(issuer *Authority, name topology.NodeName, roles ...topology.Role) bool {
		files, previous := testutil.Must(issuer.Renew(holderDirectory, name, roles...)), current
		current = testutil.Must(tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)).Leaf
		require.NoError(t, CheckHolder(current, name, roles))
		require.NoError(t, current.CheckSignatureFrom(issuer.keyPair.Leaf))
		return !current.Equal(previous)
	}
	require.True(t, isReplaced(authority, "n1", topology.RoleRead, topology.RoleSequencer))
	require.False(t, isReplaced(testutil.Must(OpenAuthority(authorityDirectory)), "n1", topology.RoleSequencer, topology.RoleRead))
	require.True(t, isReplaced(authority, "n1", topology.RoleRead), "a role was removed")
	require.True(t, isReplaced(authority, "n2", topology.RoleRead), "the name changed")
	require.True(t, isReplaced(otherAuthority, "n2", topology.RoleRead), "the CA changed")

	require.Error(t, CheckHolder(current, "n1", nil))
	require.Error(t, CheckHolder(current, "n2", []topology.Role{topology.RoleSequencer}))
	require.NoError(t, current.VerifyHostname(NodeDNSName("n2")))
	require.Error(t, current.VerifyHostname(RoleDNSName(topology.RoleLock)))
}
