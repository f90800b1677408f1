package bundle

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"navarretrust.example/tilelog/internal/base/dirlock"
	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/pemfile"
)

// stagingDirectory, within the installed bundle, holds the next one while it is checked.
const stagingDirectory = ".staged"

// Installation replaces the bundle on a host.
type Installation struct {
	// Replaced is the revision with which the operator has compared the new bundle.
	Replaced Revision          `json:"replaced"`
	Files    map[string][]byte `json:"files"`
	// IsDisconnected is the argument of CheckSuccessor.
	IsDisconnected bool `json:"is_disconnected,omitempty"`
}

// CheckSuccessor returns an error if installing next would destroy a log key, or
// disconnect the node from those that still have the installed revision. isDisconnected
// says that the node is down in a running cluster that accepts next's CA.
func (s Summary) CheckSuccessor(next Summary, isDisconnected bool) error {
	if s.Node != "" && s.Node != next.Node {
		return fmt.Errorf("the host has the bundle of node %s, expected that of %s", s.Node, next.Node)
	}
	for _, shard := range slices.Sorted(maps.Keys(s.LogIDs)) {
		if id := next.LogIDs[shard]; id != "" && id != s.LogIDs[shard] {
			return fmt.Errorf("%s has log ID %s on the host and %s in the bundle; a log key is never replaced, because it may be the last copy",
				privateKeyPath(shard), s.LogIDs[shard], id)
		}
	}
	if !isDisconnected && (!s.trustsCertificateOf(next) || !next.trustsCertificateOf(s)) {
		return errors.New("the host and the bundle do not trust each other's cluster CA; the directory is outdated, or a step of a CA rotation was not applied")
	}
	return nil
}

// trustsCertificateOf is true if a file is missing or damaged, or the certificate has
// expired, because an installation repairs that.
func (s Summary) trustsCertificateOf(holder Summary) bool {
	authorities, authorityErr := pemfile.ParsePool(s.AuthorityPEM)
	chain, chainErr := pemfile.ParseCertificates(holder.CertificatePEM)
	if authorityErr != nil || chainErr != nil {
		return true
	}
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: authorities})
	return !errors.As(err, new(x509.UnknownAuthorityError))
}

// ListDeletions returns the files that installing next deletes, each private key before its
// public key. A key goes only if next has its log ID: then the shard is retired, or the
// node no longer signs.
func (s Summary) ListDeletions(next Summary) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Files)), func(path string) bool {
		if match := keyPathPattern.FindStringSubmatch(path); match != nil {
			if shard := ct.ShardName(match[1]); s.LogIDs[shard] != cmp.Or(next.LogIDs[shard], next.RetiredLogIDs[shard]) {
				return true
			}
		}
		return next.Files[path] != ""
	})
}

// Install replaces the bundle in directory, if checkConfig accepts the new one. The files
// get the directory's owner. After an interruption, it can be repeated.
func (i Installation) Install(directory string, checkConfig func(path string) error) error {
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	lock, err := dirlock.Acquire(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	installed, err := Summarize(directory)
	if err != nil {
		return err
	}
	if installed.Revision != i.Replaced {
		return fmt.Errorf("another installation has replaced revision %d by revision %d", i.Replaced.Number, installed.Revision.Number)
	}
	staging := filepath.Join(directory, stagingDirectory)
	defer os.RemoveAll(staging)
	next, err := i.stageFiles(staging)
	if err != nil {
		return err
	}
	if err := cmp.Or(installed.CheckSuccessor(next, i.IsDisconnected), checkConfig(filepath.Join(staging, configFile))); err != nil {
		return err
	}
	for _, path := range slices.SortedFunc(maps.Keys(i.Files), func(a, b string) int { return cmp.Or(getInstallRank(a)-getInstallRank(b), cmp.Compare(a, b)) }) {
		if err := moveStagedFile(directory, path, info.Sys().(*syscall.Stat_t)); err != nil {
			return err
		}
	}
	for _, path := range installed.ListDeletions(next) {
		path = filepath.Join(directory, path)
		if err := cmp.Or(os.Remove(path), durable.SyncDirectory(vfs.Default, filepath.Dir(path))); err != nil {
			return err
		}
	}
	return nil
}

// getInstallRank orders the files so that at any time the revision covers every file, each
// private key can be identified, and the files that config.yaml names exist.
func getInstallRank(path string) int {
	switch {
	case path == revisionFile:
		return 0
	case strings.HasSuffix(path, ".pub.pem"):
		return 1
	case path == configFile:
		return 3
	default:
		return 2
	}
}

func (i Installation) stageFiles(staging string) (Summary, error) {
	if err := os.RemoveAll(staging); err != nil {
		return Summary{}, err
	}
	for path, content := range i.Files {
		if !isBundlePath(path) {
			return Summary{}, fmt.Errorf("%q is not a path in a bundle", path)
		}
		if err := durable.WritePrivateFile(filepath.Join(staging, path), content); err != nil {
			return Summary{}, err
		}
	}
	return Summarize(staging)
}

// moveStagedFile sets the owner first, so that a running node can read the file at all times.
func moveStagedFile(directory, path string, owner *syscall.Stat_t) error {
	source, destination := filepath.Join(directory, stagingDirectory, path), filepath.Join(directory, path)
	err := cmp.Or(os.Lchown(source, int(owner.Uid), int(owner.Gid)), durable.CreateDirectory(filepath.Dir(destination)))
	for parent := filepath.Dir(path); parent != "." && err == nil; parent = filepath.Dir(parent) {
		err = os.Lchown(filepath.Join(directory, parent), int(owner.Uid), int(owner.Gid))
	}
	if err != nil {
		return err
	}
	return cmp.Or(os.Rename(source, destination), durable.SyncDirectory(vfs.Default, filepath.Dir(destination)))
}
