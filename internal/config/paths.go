package config

import (
	"fmt"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// Path is a field that names a file.
type Path struct {
	Field string
	Value *string
	// IsSecret means that other users must not be able to read the file.
	IsSecret bool
}

func listTLSPaths(field string, files *pki.Files) []Path {
	return []Path{
		{field + ".ca_file", &files.CAFile, false},
		{field + ".certificate_file", &files.CertificateFile, false},
		{field + ".key_file", &files.KeyFile, true},
	}
}

func dropEmptyPaths(paths []Path) []Path {
	return slices.DeleteFunc(paths, func(path Path) bool { return *path.Value == "" })
}

// ListPaths returns the fields that are set and name a file.
func (s *Shared) ListPaths() []Path {
	paths := append(listTLSPaths("external_lock.tls", &s.ExternalLock.TLS),
		Path{"public_tls.certificate_file", &s.PublicTLS.CertificateFile, false},
		Path{"public_tls.key_file", &s.PublicTLS.KeyFile, true},
		Path{"outside_evidence.mirror.credentials_file", &s.OutsideEvidence.Mirror.CredentialsFile, true},
	)
	for i := range s.RootsFiles {
		paths = append(paths, Path{fmt.Sprintf("roots_files[%d]", i), &s.RootsFiles[i], false})
	}
	for i := range s.BlockedKeysFiles {
		paths = append(paths, Path{fmt.Sprintf("blocked_keys_files[%d]", i), &s.BlockedKeysFiles[i], false})
	}
	return dropEmptyPaths(paths)
}

// ListPaths returns the fields that are set and name a file.
func (n *Node) ListPaths() []Path {
	paths := append(n.Shared.ListPaths(), listTLSPaths("cluster_tls", &n.ClusterTLS)...)
	for i := range n.Shards {
		paths = append(paths,
			Path{fmt.Sprintf("shards[%d].public_key_file", i), &n.Shards[i].PublicKeyFile, false},
			Path{fmt.Sprintf("shards[%d].private_key_file", i), &n.Shards[i].PrivateKeyFile, true},
		)
	}
	return dropEmptyPaths(paths)
}

// SelectShared returns n.Shared without the files that the node's roles do not
// use. Changing a path in the result does not change n.
func (n *Node) SelectShared() Shared {
	shared := n.Shared
	shared.RootsFiles, shared.BlockedKeysFiles = nil, nil
	if n.HasRole(topology.RoleSubmit) {
		shared.RootsFiles, shared.BlockedKeysFiles = slices.Clone(n.RootsFiles), slices.Clone(n.BlockedKeysFiles)
	}
	if !UsesMirror(n.HasRole) {
		shared.OutsideEvidence.Mirror = Mirror{}
	}
	if !n.ServesPublic() {
		shared.PublicTLS = PublicTLS{}
	}
	return shared
}

// ResolvePath returns path relative to directory, unless it is empty or absolute.
func ResolvePath(directory, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

func (n *Node) resolvePaths(directory string) {
	n.DataDirectory = ResolvePath(directory, n.DataDirectory)
	for _, path := range n.ListPaths() {
		*path.Value = ResolvePath(directory, *path.Value)
	}
}
