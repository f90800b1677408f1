package roots

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/pemfile"
)

// Files lists the paths of PEM files. Descriptive text between blocks is ignored.
type Files struct {
	// Roots hold at least one CERTIFICATE block each.
	Roots []string
	// BlockedKeys hold at least one key each: a PUBLIC KEY block, a CERTIFICATE block, or
	// a line with a key's hash. A chain that contains one of these keys is rejected.
	BlockedKeys []string
}

// Load reads files. Any unusable file or block is an error that names it.
func Load(files Files) (*Set, error) {
	certificates, blockedKeys, err := files.read()
	if err != nil {
		return nil, err
	}
	published := records{}
	published.addCertificates(certificatePrefix, certificates)
	published.setNodeItems("", encodeItems(certificates, blockedKeys, 0))
	return published.buildSet()
}

func (f Files) read() (certificates [][]byte, blockedKeys []certificate.KeyHash, err error) {
	if certificates, err = readPEMFiles(f.Roots, parseRootBlock); err != nil {
		return nil, nil, fmt.Errorf("read roots: %w", err)
	}
	if blockedKeys, err = readFiles(f.BlockedKeys, parseBlockedKeys); err != nil {
		return nil, nil, fmt.Errorf("read blocked keys: %w", err)
	}
	if count := len(encodeItems(certificates, blockedKeys, 0)) / itemLength; count > maxItemCount {
		return nil, nil, fmt.Errorf("the files have %d distinct roots and blocked keys, expected at most %d", count, maxItemCount)
	}
	return certificates, blockedKeys, nil
}

func parseRootBlock(block pemfile.Block) ([]byte, error) {
	der := block.DER
	if block.Label != pemfile.LabelCertificate {
		return nil, fmt.Errorf("PEM block is %q, expected %q", block.Label, pemfile.LabelCertificate)
	}
	if len(der) > maxRecordBytes {
		return nil, fmt.Errorf("root certificate has %d bytes, expected at most %d", len(der), maxRecordBytes)
	}
	root, err := parseRoot(der)
	if err != nil {
		return nil, err
	}
	if err := root.CheckSignatureScheme(); err != nil {
		return nil, fmt.Errorf("root %s: %w", certificate.FormatName(root.Subject), err)
	}
	return der, nil
}

func readPEMFiles[T any](paths []string, parseBlock func(pemfile.Block) (T, error)) ([]T, error) {
	return readFiles(paths, func(content []byte) ([]T, error) { return pemfile.Parse(content, parseBlock) })
}

func readFiles[T any](paths []string, parseFile func(content []byte) ([]T, error)) ([]T, error) {
	var values []T
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		parsed, err := parseFile(content)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		values = append(values, parsed...)
	}
	return values, nil
}

// hashContents changes whenever the content of a file or its read error does.
func (f Files) hashContents() [sha256.Size]byte {
	var summary []byte
	for _, path := range slices.Concat(f.Roots, f.BlockedKeys) {
		content, err := os.ReadFile(path)
		summary = fmt.Appendf(summary, "%x %v\n", sha256.Sum256(content), err)
	}
	return sha256.Sum256(summary)
}
