package config

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"navarretrust.example/tilelog/internal/base/durable"
)

// Load reads the file at path, applies defaults, resolves relative paths
// against the file's directory, and reports every invalid field with its line.
func Load(path string) (*Node, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	node := new(Node)
	content, err := DecodeFile(path, node)
	if err != nil {
		return nil, err
	}
	node.ApplyDefaults()
	node.resolvePaths(filepath.Dir(path))
	if err := node.Validate().Locate(path, content); err != nil {
		return nil, err
	}
	return node, nil
}

// Save atomically writes the configuration to path.
func (n *Node) Save(path string) error {
	content, err := Encode(n)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}

// ApplyDefaults sets the optional fields that are empty.
func (n *Node) ApplyDefaults() {
	defaultRoles := AllRoles
	if len(n.ExternalLock.Endpoints) > 0 {
		defaultRoles = DataRoles
		n.ExternalLock.TLS = cmp.Or(n.ExternalLock.TLS, n.ClusterTLS)
	}
	if n.Roles == nil {
		n.Roles = defaultRoles()
	}
	for i := range n.Seeds {
		if n.Seeds[i].Roles == nil {
			n.Seeds[i].Roles = defaultRoles()
		}
	}
	n.Listen.Admin = cmp.Or(n.Listen.Admin, "127.0.0.1:8401")
	n.Advertise.Peer = cmp.Or(n.Advertise.Peer, n.Listen.Peer)
	n.Advertise.Lock = cmp.Or(n.Advertise.Lock, n.Listen.Lock)
	n.WriteSetSize = cmp.Or(n.WriteSetSize, 3)
}

var (
	lineEndPattern       = regexp.MustCompile(`\r\n?`)
	trailingSpacePattern = regexp.MustCompile(`(?m)[ \t]+$`)
)

// ReadTextFile reads a file as UTF-8, or in the encoding of its byte order mark, with LF as the line end.
func ReadTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return normalizeText(content), err
}

func normalizeText(content []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content) // The decoders replace invalid input, and do not fail.
	return lineEndPattern.ReplaceAll(text, []byte("\n"))
}

// ReadCheckpointFile reads a signed note, and undoes the changes to white space that
// editors and terminals make. The caller must verify the result.
func ReadCheckpointFile(path string) ([]byte, error) {
	content, err := ReadTextFile(path)
	return append(trailingSpacePattern.ReplaceAll(bytes.TrimSpace(content), nil), '\n'), err
}
