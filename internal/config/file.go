package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/goccy/go-yaml"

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

// DecodeFile decodes a versioned YAML file strictly, and returns its content.
func DecodeFile[T any](path string, destination *T) ([]byte, error) {
	content, err := ReadTextFile(path)
	if err != nil {
		return nil, err
	}
	// The version is checked first, because a newer format may have unknown fields.
	var header struct {
		Version int `json:"version"`
	}
	if yaml.Unmarshal(content, &header) == nil && header.Version > Version {
		return nil, fmt.Errorf("%s: configuration format version %d is newer than the supported version %d", path, header.Version, Version)
	}
	if err := yaml.UnmarshalWithOptions(content, destination, yaml.Strict(), yaml.CustomUnmarshaler(decodeTime), yaml.CustomUnmarshaler(decodePrefix)); err != nil {
		message := formatDecodeError(path, content, err)
		if before, _, isFound := bytes.Cut(content, []byte("\u00a0")); isFound {
			message += fmt.Sprintf("; line %d has a no-break space (U+00A0)", bytes.Count(before, []byte("\n"))+1)
		}
		return nil, errors.New(message)
	}
	return content, nil
}

// invalidTime stands for text that is not a time, which the YAML library would
// silently decode as the zero time. Validation reports it with its line.
var invalidTime = time.Time{}.Add(time.Second)

func decodeTime(destination *time.Time, text []byte) error {
	if parsed, err := time.Parse("2006-01-02 15:04:05Z07:00", string(bytes.TrimSpace(text))); err == nil {
		*destination = parsed // The YAML library lacks this form.
	} else if yaml.Unmarshal(text, destination) != nil || destination.IsZero() {
		*destination = invalidTime
	}
	return nil
}

// decodePrefix also accepts a single address. Other text gives an invalid prefix,
// which validation reports with its line.
func decodePrefix(destination *netip.Prefix, encoded []byte) error {
	var text string
	_ = yaml.Unmarshal(encoded, &text)
	*destination, _ = netip.ParsePrefix(text)
	if address, err := netip.ParseAddr(text); err == nil {
		*destination = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())
	}
	return nil
}

// Save atomically writes the configuration to path.
func (n *Node) Save(path string) error {
	content, err := yaml.Marshal(n)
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

// ReadTextFile reads a file without its byte order mark, and with LF as the line end.
func ReadTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return lineEndPattern.ReplaceAll(bytes.TrimPrefix(content, []byte("\ufeff")), []byte("\n")), err
}

// ReadCheckpointFile reads a signed note, and undoes the changes to white space that
// editors and terminals make. The caller must verify the result.
func ReadCheckpointFile(path string) ([]byte, error) {
	content, err := ReadTextFile(path)
	return append(trailingSpacePattern.ReplaceAll(bytes.TrimSpace(content), nil), '\n'), err
}
