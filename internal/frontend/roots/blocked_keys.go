package roots

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/pemfile"
)

const labelPublicKey = "PUBLIC KEY"

var (
	nonASCIIPattern = regexp.MustCompile(`[^ -~]`)
	// hashLinePattern also matches a list item, a pin of curl, and the output of sha256sum and `openssl dgst` for a pipe.
	// Their output for a file is excluded, because that may be the hash of PEM text or of a certificate.
	hashLinePattern = regexp.MustCompile(`^(?:- +)?["']?(?i:sha2?-?256(?::|//|\(stdin\)=) *)?` +
		`(?:((?:[[:xdigit:]]{2}:?){32})|([[:alnum:]+/]{43}=))["']?(?:,| +\*?-)?$`)
	// encodedValuePattern matches other hashes and damaged ones, but no line of `openssl x509 -text`.
	encodedValuePattern = regexp.MustCompile(`[[:xdigit:]]{30}|(?:[[:xdigit:]]{2}[: ]?){24}|[[:alnum:]+/_-]{40}=|^[[:xdigit:]]{16,}$|^[[:alnum:]+/][[:alnum:]+/_=-]{39,}$`)
)

// parseBlockedKeys ignores only text that cannot be meant as a key, so that no listed key stays accepted.
func parseBlockedKeys(content []byte) ([]certificate.KeyHash, error) {
	hashes, err := pemfile.Parse(content, parseBlockedKeyBlock)
	if err != nil && !errors.Is(err, pemfile.ErrNoBlock) {
		return nil, err
	}
	for index, text := range pemfile.ListOtherLines(content) {
		line, _, _ := strings.Cut(string(text), "#")
		line = strings.TrimSpace(nonASCIIPattern.ReplaceAllString(line, " "))
		if hash, isHash := parseKeyHash(line); isHash {
			hashes = append(hashes, hash)
		} else if encodedValuePattern.MatchString(line) {
			return nil, fmt.Errorf(`line %d: expected only the SHA-256 hash of a SubjectPublicKeyInfo, as 64 hexadecimal or 44 base64 characters; start a comment with "#"`, index+1)
		}
	}
	if len(hashes) == 0 {
		return nil, errors.New("no PEM block or SHA-256 key hash found")
	}
	return hashes, nil
}

func parseKeyHash(line string) (hash certificate.KeyHash, isHash bool) {
	match := hashLinePattern.FindStringSubmatch(line)
	if match == nil {
		return hash, false
	}
	decoded, err := hex.DecodeString(strings.ReplaceAll(match[1], ":", ""))
	if match[1] == "" {
		decoded, err = base64.StdEncoding.DecodeString(match[2])
	}
	copy(hash[:], decoded)
	return hash, err == nil
}

func parseBlockedKeyBlock(block pemfile.Block) (certificate.KeyHash, error) {
	switch block.Label {
	case labelPublicKey:
		_, err := x509.ParsePKIXPublicKey(block.DER)
		return sha256.Sum256(block.DER), err
	case pemfile.LabelCertificate:
		parsed, err := certificate.Parse(block.DER)
		if err != nil {
			return certificate.KeyHash{}, err
		}
		return parsed.ListKeyHashes()[0], nil
	}
	return certificate.KeyHash{}, fmt.Errorf("PEM block is %q, expected %q or %q", block.Label, labelPublicKey, pemfile.LabelCertificate)
}
