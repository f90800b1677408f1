package setup

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/goccy/go-yaml"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence/mirror"
	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/frontend/publictls"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

// CheckFile checks a cluster file or a node's configuration, and the files that it
// names. It changes no file and uses no network. Warnings go to output.
func CheckFile(path string, output io.Writer) error {
	content, err := config.ReadTextFile(path)
	if err != nil {
		return err
	}
	var header struct {
		URL   *string     `json:"url"`
		Nodes *[]struct{} `json:"nodes"`
	}
	if yaml.Unmarshal(content, &header) != nil || header.URL != nil || header.Nodes != nil {
		_, err := LoadPlan(path, nil, output)
		return err
	}
	node, err := config.Load(path)
	if err != nil {
		return err
	}
	var p config.Problems
	for _, path := range node.ListPaths() {
		if info, err := os.Stat(*path.Value); err == nil && path.IsSecret {
			p.Require(info.Mode()&0o007 == 0, path.Field, "%s has mode %04o, which gives every user access; expected 0600", *path.Value, info.Mode().Perm())
		}
	}
	p.RequireSuccess("cluster_tls", checkClusterCertificate(node))
	var keys config.Keys
	for i, shard := range node.Shards {
		// Only the service may have the identity.
		if err := keys.AddShard(shard); errors.Is(err, config.ErrNoIdentity) {
			fmt.Fprintf(output, "warning: not checked: %v\n", err)
		} else {
			p.RequireSuccess(fmt.Sprintf("shards[%d]", i), err)
		}
	}
	checkSharedFiles(&p, node.Shared)
	return p.Locate(path, content)
}

func checkClusterCertificate(node *config.Node) error {
	credentials, err := peer.LoadCredentials(node.ClusterTLS)
	if err != nil {
		return err
	}
	if _, err := credentials.Certificate().Verify(x509.VerifyOptions{Roots: credentials.ClientTLSConfig("").RootCAs}); err != nil {
		return err
	}
	return pki.CheckHolder(credentials.Certificate(), node.Name, node.Roles)
}

// checkSharedFiles loads each group of files as a node does. It skips a group with an empty path.
func checkSharedFiles(p *config.Problems, shared config.Shared) {
	for _, path := range shared.ListPaths() {
		if _, err := os.ReadFile(*path.Value); err != nil {
			p.RequireSuccess(path.Field, err)
			*path.Value = ""
		}
	}
	isComplete := func(paths ...string) bool { return len(paths) > 0 && !slices.Contains(paths, "") }
	if isComplete(shared.RootsFiles...) {
		_, err := roots.Load(roots.Files{Roots: shared.RootsFiles})
		p.RequireSuccess("roots_files", err)
		if err == nil && isComplete(shared.BlockedKeysFiles...) {
			_, err := roots.Load(roots.Files{Roots: shared.RootsFiles, BlockedKeys: shared.BlockedKeysFiles})
			p.RequireSuccess("blocked_keys_files", err)
		}
	}
	if files := shared.PublicTLS; isComplete(files.CertificateFile, files.KeyFile) {
		p.RequireSuccess("public_tls", publictls.CheckFiles(files.CertificateFile, files.KeyFile))
	}
	if files := shared.ExternalLock.TLS; isComplete(files.CAFile, files.CertificateFile, files.KeyFile) {
		credentials, err := peer.LoadCredentials(files)
		if err == nil {
			err = publictls.CheckValidity(credentials.Certificate())
		}
		p.RequireSuccess("external_lock.tls", err)
	}
	checkOutsideEvidence(p, shared.OutsideEvidence)
}

// checkOutsideEvidence finds the keys and credentials with which a sequencer node would not start.
func checkOutsideEvidence(p *config.Problems, sources config.OutsideEvidence) {
	for i, source := range sources.Witnesses {
		_, err := witness.NewClient(source)
		p.RequireSuccess(fmt.Sprintf("outside_evidence.witnesses[%d].verifier_key", i), err)
	}
	if sources.Mirror.CredentialsFile != "" {
		_, err := mirror.OpenBucket(sources.Mirror)
		p.RequireSuccess("outside_evidence.mirror", err)
	}
}
