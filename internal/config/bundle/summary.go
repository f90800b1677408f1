package bundle

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/pemfile"
)

var (
	keyPathPattern      = regexp.MustCompile(`^log-keys/([^/.]+)\.(key|pub)\.pem$`)
	revisionLinePattern = regexp.MustCompile(`(?m)^revision: .*\n`)
)

// Summary describes a bundle, generated or installed, without its secrets.
type Summary struct {
	Revision Revision `json:"revision"`
	// Files maps each path to lines that describe its content to an operator.
	Files map[string]string `json:"files"`
	// LogIDs has the base64 log ID of each key, whether or not config.yaml lists its shard.
	LogIDs map[ct.ShardName]string `json:"log_ids"`
	// AuthorityPEM and CertificatePEM are the trusted cluster CAs and the node's certificate.
	AuthorityPEM   []byte `json:"authority_pem"`
	CertificatePEM []byte `json:"certificate_pem"`

	// The remaining fields are empty if config.yaml cannot be decoded.
	Node          topology.NodeName       `json:"node"`
	Origins       map[ct.ShardName]string `json:"origins"`
	RetiredLogIDs map[ct.ShardName]string `json:"retired_log_ids"`
}

// DecodeConfig returns the bundle's config.yaml, without its revision.
func (s Summary) DecodeConfig() (config.Node, error) {
	return config.DecodeNode([]byte(s.Files[configFile]))
}

// isBundlePath excludes the files that an operator keeps beside an installed bundle.
func isBundlePath(path string) bool {
	tls := pki.FilesIn("")
	return slices.Contains([]string{configFile, revisionFile, tls.CAFile, tls.CertificateFile, tls.KeyFile}, path) ||
		keyPathPattern.MatchString(path) || strings.HasPrefix(path, copiedFilesPrefix) && fs.ValidPath(path)
}

// ReadFiles returns the content of a bundle by path.
func ReadFiles(directory string) (map[string][]byte, error) {
	files := map[string][]byte{}
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && isBundlePath(path) {
			files[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", directory, err)
	}
	return files, nil
}

func describeFiles(directory string) (map[string]string, error) {
	files, err := ReadFiles(directory)
	descriptions := map[string]string{}
	for path, content := range files {
		switch match := keyPathPattern.FindStringSubmatch(path); {
		case path == revisionFile:
		case path == configFile:
			descriptions[path] = revisionLinePattern.ReplaceAllString(string(content), "")
		case match != nil && match[2] == "key" && !config.IsPrivateKeyIntact(filepath.Join(directory, path)):
			descriptions[path] = "damaged private key\n"
		case match != nil && match[2] == "key":
			descriptions[path] = "private key\n" // Its ciphertext differs in each run.
		default:
			descriptions[path] = fmt.Sprintf("SHA-256 %.16x\n", sha256.Sum256(content)) + describeCertificates(content)
		}
	}
	return descriptions, err
}

func describeCertificates(content []byte) string {
	var lines []string
	blocks, _ := pemfile.Decode(content) // The hash alone describes any other file.
	for _, block := range blocks {
		if block.Label != pemfile.LabelCertificate {
			continue
		}
		description := "certificate"
		if certificate, err := x509.ParseCertificate(block.DER); err == nil {
			description = fmt.Sprintf("certificate %q until %s", certificate.Subject, certificate.NotAfter.Format(time.DateOnly))
		}
		lines = append(lines, fmt.Sprintf("%s, fingerprint %.8x\n", description, sha256.Sum256(block.DER)))
	}
	return strings.Join(lines, "")
}

func formatLogID(publicKeyDER []byte) string {
	id := sha256.Sum256(publicKeyDER)
	return base64.StdEncoding.EncodeToString(id[:])
}

// readLogID prefers the private key, which is the file that cannot be replaced.
func readLogID(directory Directory, shard ct.ShardName) (string, error) {
	var publicKey *ecdsa.PublicKey
	privateKey, err := config.ReadPrivateKey(directory.PrivateKeyFile(shard))
	if err == nil {
		publicKey = &privateKey.PublicKey
	} else if publicKey, err = config.ReadPublicKey(directory.PublicKeyFile(shard)); err != nil {
		return "", fmt.Errorf("cannot identify the key of shard %s: %w", shard, err)
	}
	der, err := x509.MarshalPKIXPublicKey(publicKey)
	return formatLogID(der), err
}

// Summarize describes the bundle in directory, which may be empty or incomplete.
func Summarize(directory string) (Summary, error) {
	summary := Summary{LogIDs: map[ct.ShardName]string{}, Origins: map[ct.ShardName]string{}, RetiredLogIDs: map[ct.ShardName]string{}}
	revisions, err := readRevisions(filepath.Join(directory, revisionFile))
	if err != nil {
		return Summary{}, err
	} else if len(revisions) > 0 {
		summary.Revision = revisions[0]
	}
	if summary.Files, err = describeFiles(directory); err != nil {
		return Summary{}, err
	}
	for path := range summary.Files {
		if match := keyPathPattern.FindStringSubmatch(path); match != nil {
			shard := ct.ShardName(match[1])
			if summary.LogIDs[shard], err = readLogID(Directory(directory), shard); err != nil {
				return Summary{}, err
			}
		}
	}
	// describeFiles has read these, unless they are absent.
	summary.AuthorityPEM, _ = os.ReadFile(pki.FilesIn(directory).CAFile)
	summary.CertificatePEM, _ = os.ReadFile(pki.FilesIn(directory).CertificateFile)
	// An installation must be able to replace a damaged config.yaml.
	var node config.Node
	if _, err := config.DecodeFile(filepath.Join(directory, configFile), &node); err == nil {
		summary.Node = node.Name
		for _, shard := range node.Shards {
			summary.Origins[shard.Name] = shard.Origin
		}
		for _, shard := range node.RetiredShards {
			summary.RetiredLogIDs[shard.Name] = formatLogID(shard.PublicKey)
		}
	}
	return summary, nil
}
