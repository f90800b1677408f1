package roots

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"

	"navarretrust.example/tilelog/internal/frontend/chain/certificate"
)

const (
	blockCertificate = "CERTIFICATE"
	blockPublicKey   = "PUBLIC KEY"

	// algorithmOIDPrefix encodes 1.2.840, which is in the DER of every RSA or ECDSA key, and is invalid UTF-8.
	algorithmOIDPrefix = "\x2a\x86\x48"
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

func parseRootBlock(blockType string, der []byte) ([]byte, error) {
	if blockType != blockCertificate {
		return nil, fmt.Errorf("PEM block is %q, expected %q", blockType, blockCertificate)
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

func readPEMFiles[T any](paths []string, parseBlock func(blockType string, der []byte) (T, error)) ([]T, error) {
	return readFiles(paths, func(content []byte) ([]T, error) { return parsePEM(content, parseBlock) })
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

// pemPattern matches a complete block, or else the marker of a damaged one,
// which encoding/pem would skip silently.
var pemPattern = regexp.MustCompile(`-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END [A-Z0-9 ]+-----|---(?:BEGIN|END)`)

var errNoBlock = errors.New(`no PEM block found, expected a line such as "-----BEGIN CERTIFICATE-----"`)

// decodeASCII deletes NUL bytes. That decodes ASCII text in UTF-16, also where only a part of the file has that encoding.
func decodeASCII(content []byte) []byte { return bytes.ReplaceAll(content, []byte{0}, nil) }

func parsePEM[T any](content []byte, parseBlock func(blockType string, der []byte) (T, error)) ([]T, error) {
	if before, _, hasDER := bytes.Cut(content, []byte(algorithmOIDPrefix)); hasDER {
		return nil, fmt.Errorf("line %d: binary DER content, expected PEM; convert a certificate with `openssl x509 -inform der`", 1+bytes.Count(before, []byte("\n")))
	}
	text := decodeASCII(content)
	var values []T
	var errs []error
	for _, match := range pemPattern.FindAllSubmatchIndex(text, -1) {
		addError := func(err error) {
			errs = append(errs, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:match[0]], []byte("\n")), err))
		}
		if match[2] < 0 {
			addError(errors.New("PEM block is truncated or has a damaged BEGIN or END line"))
			continue
		}
		body := bytes.ToValidUTF8(text[match[4]:match[5]], nil) // A UTF-16 no-break space leaves one invalid byte.
		der, err := base64.StdEncoding.AppendDecode(nil, bytes.Join(bytes.Fields(body), nil))
		if err != nil {
			addError(err)
			continue
		}
		value, err := parseBlock(string(text[match[2]:match[3]]), der)
		if err != nil {
			addError(err)
			continue
		}
		values = append(values, value)
	}
	if len(errs) > 0 {
		return nil, errors.Join(errs...)
	}
	if len(values) == 0 {
		return nil, errNoBlock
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
